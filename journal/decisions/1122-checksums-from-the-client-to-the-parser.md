# 1122 Checksums from the client to the parser

**Status:** Current.

## The problem
Check values began after the parser, and ended before the encoder ([ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md)). In between, a request's plain bytes can wait in a buffer for as long as backpressure lasts.
With a proxy that flips one bit there, a transfer of 5 moved 7, and every replica would have agreed.

## The options
| Option | Result |
|---|---|
| A check value over each call's fields, carried into the log | Would cover the parser too. But every kind of call and reply would need a definition in three languages, and a new field could be forgotten |
| A checksum of the parsed message, encoded again | The Rust library drops unknown fields, so a newer client would fail for ever. It also doubles the work |
| A field that the receiver checks only if it finds it | A flipped length can swallow the field, and an old node's message can end in the same bytes by chance |
| **A CRC-32 of each message's bytes, in a last field, agreed by a header** | Chosen. It is in the standard libraries of Python and Java, and old nodes and programs ignore it |

The node compares after it has parsed, so the bytes were right when it read them. What stays uncovered is the step from the parsed call to its check value, in which the thread never waits.
A mismatch ends the stream, which every client already takes for no answer. It does not stop the node, because the bad memory may be the client's.

Only the two streaming methods have checksums, since our clients use no other. Any HTTP request may have one.

## Cost
Instructions that a node spends for each transfer on decoding the call and encoding its reply, by callgrind over 100,000 transfers, with the libraries of the dev profile:

| Transfers in a message | Without | With | More |
|---|---|---|---|
| 1 | 2,404 | 2,740 | 336 |
| 10 | 1,854 | 1,941 | 88 |
| 1,000 | 1,742 | 1,799 | 58 |

Each message is six bytes longer. The clients' own cost was not measured.
