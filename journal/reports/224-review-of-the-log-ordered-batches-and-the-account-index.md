# 224 A review of our own log, ordered batches in one epoch, the account index and the API's shortcuts

It was made by a model that wrote none of the code. It found no way to lose or double a transfer.

| Finding | Result |
|---|---|
| [An idle node kept the files of its compacted log](../bugs/storage-76-an-idle-node-kept-its-compacted-log.md) | Fixed |
| [A displaced row made an account seem unknown](../bugs/ledger-60-a-displaced-row-made-an-account-seem-unknown.md) | Fixed |
| [No check value covered how a transfer is logged](../bugs/ledger-61-no-check-value-covered-how-a-transfer-is-logged.md) | Fixed |
| The reserve of disk was said to hold the log at its longest, which is 3 GiB for an absent peer with six partitions | Only the comment changed. The log grows with new transfers, and those stop above the reserve |
| A salvage and a migration write a second log, which can be longer than the reserve | Left. They fail before they touch the first |
| A start reads every segment, so a log that is kept for an absent peer makes it slower | Left, and not measured |
| A bit that flips in a manifest between its own checksum and its sector's looks like a tear | Left. It must be the last write, and a power loss must also take back `last-write` |

## What held, by reading
- **The log.** A tear leaves an old sector and damage an invalid one, in a new file and in a reused one. Old sectors are blanked before the search, and a file's number only rises. Nothing is freed before the manifest that drops it is durable.
  A start, a recovery and a salvage share one reader, and a reading that a running node overtakes is repeated.
- **The migration.** Every state between two of its renames leads on to the same log. A damaged mark makes it admit a loss, and never hide one.
- **The archive.** What a failed fsync can have lost lies within the part that a start writes again.
- **Learners.** A write that is put off delays an acknowledgement, and never lets one pass it.
- **Ordered batches.** The lower quotes of all logs together cannot pass an account's funds, with holds, and with funds below zero. Statuses change only after the third pass. Nothing is logged or revealed before every owner is known.
  Payments never join another account's debits. Earlier rules leave such a batch undecided, and it then goes one by one.
- **Shared messages.** A bit that flips after a body's checksum changes the receiver's digest or breaks its receipt's seal. Entries and receipts of earlier formats keep their own readers.
- **The API.** Both shortcuts come after the checks of size, memory and ledger, and lead to calls that admission checks. Handshakes are tasks with a timeout, so a silent one holds up no other.

## What was run
All on one overloaded machine, with the fixes.

- A ledger of data format 16, with four machines in each site, was killed under load. Each node's migration was killed up to four times, in each of its three states. All 63,000 answers were then replayed alike, and nothing was set aside.
  These were kills, and not power losses.
- That ledger took 460,000 transfers in twelve ordered files, four at a time over the same 40 accounts, each from two clients at once. Meanwhile its rules were switched, a machine was killed, and all were killed three times.
  The two clients got the same answers, times never fell within a file, the balances were the sums of the answers, and `meridian verify` passed. This did not check P6, which the ledger's own scenarios and the simulator do.
- An account read through the shortcut and through the router got the same response, for its owner and for a stranger, in both versions of HTTP. Twenty silent or unfinished handshakes delayed no request.
- 100 seeds of the simulator, and the scripts about chains and corruption.

## Tests that were changed
- The index's five tests cover the two that they replace.
- The test of a log file's headers went with the headers. `tears.rs` takes the place of two tests of torn writes, and tries every subset of a write's sectors.
- The simulator's check of order now looks for a decision in every log, which it must.
- The faulty disk's audit had 120 s for all its transfers, and now has that for each 200,000. **That is a looser limit for long runs.** It still resends and checks every transfer, and the limit stood for no promise.

## Not read
Queued writes, which did not land. The pool that runs replays, and the body of the rewritten tests of the log, of which only the names and a few were read.
