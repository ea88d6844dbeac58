# 406: Pin the place at which a replica was last heard

**Status:** Current.

## Problem
A checkpoint forgets terms and samples with age. A node that returned late was then called another history although it was sound, or let in although it held lost commits ([promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md)).

## Options
We argued about the first three, and built the last.

| Option | Verdict |
|---|---|
| Look the node's last IDs up in a peer's archive | Complete, but a new exchange between the stores, and a state transfer would then depend on object storage |
| Let a node in if its term is forgotten and its samples match | Passes the test, and little else. After 8,000 terms, at most one last commit in 16 still has a sample |
| Keep every replaced log aside | Fills the disk, and tells nobody |
| **Keep the terms and samples around the last commit that an absent replica reported** | Chosen. The peers already store that position |

A pin has the first 15 samples of each level from there on, and two terms on either side. It shows any loss of a third or more of what the node committed after that report, which is one heartbeat old.
A log keeps six pins, and drops first those that no peer's record names.

## Cost
Up to 3 KiB of samples and 1 KiB of terms in a checkpoint's header, by calculation. Without pins the bytes are those of format 20. The samples take twice the memory, at most 64 KiB a replica,
and each applied entry one more hash of 64 bytes. Speed was not measured.
