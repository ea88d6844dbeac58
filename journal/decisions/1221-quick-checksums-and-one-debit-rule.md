# 1221 Requests are hashed a word at a time, placed once, and decided by one rule

**Status:** Current. It follows [1220](1220-flat-tables-for-holds.md), whose harness gave the figures.

## Hashing

A step is hashed eleven times on its way through the passes: five times in its entry, and three times in each of its two messages. Those hashes took a fifth of the time, because the stored
checksum takes an ID a byte at a time, encodes each number first, and is one long chain of multiplications.

| Option | Verdict |
|---|---|
| A quick check value beside the stored checksum, as in the first prototype | It would still compute the slow one for each message, for the digest |
| **Rules 9 digest the quick one** | Chosen. Splitting runs an epoch ahead of the rules, but the digest is made as the epoch ends. So earlier rules compute the old checksum there, once |
| Two chains that only rotate and add | Not tried here. It saves a multiplication for each word, but the digest would miss some exchanges of two votes |
| Comparing less often | Refused. Each comparison stops a wrong result from leaving the replica |

Each request now has a chain of its own, so the processor overlaps several. A reference is always five words, so its length causes no branch. A hold in memory has the quick check value too, and a checkpoint converts it.
`messages/checksums.rs` pins the values that logs and other nodes depend on.

A wrong guess: our first test demanded that no two messages which each differ from a third in one bit share a checksum. Neither the old checksum nor the new one promises that. A flip of a word's highest bit can equal one of bit 28 in the next word.

## Placing and finding

Each step was placed four times with SipHash, and its accounts were searched for up to three times. It now has a route and row numbers, as a plain transfer has. A row number is only a guess until its row shows the right ID.
Three checks replace what the repeated placing happened to catch. The verdicts must number the votes, the control total places the ID again, and an unknown account must belong to the partition that says so.

## One rule for a debit

`decide_debit` replaces three functions. It takes the least and the most that the payer has, which are equal unless the transfer is in an ordered batch, and the votes on the credits.
We kept the two request types. A step's request is four times the size of a transfer's, and a step costs twice as much.

`Books::broken_invariant` tests what the modules state, and the simulator calls it after each epoch.

## What each change gained

Each pair ran side by side, built as the release is. Every answer and archive is as before, and so is every digest under rules 8.

| Change | A hold and its post, µs | A plain transfer, µs |
|---|---|---|
| Hashing | 12.6 → 9.4 | 2.39 → 2.07 |
| Routes, row numbers, lists sized in advance, and the one rule | 9.2 → 7.9 | 1.97 → 2.03 |
