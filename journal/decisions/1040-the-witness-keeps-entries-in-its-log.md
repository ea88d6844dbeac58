# 1040. The witness keeps a lone site's entries in its ordinary log, sealed

## The problem
A site that served alone and was then destroyed took its latest transfers with it. `meridian drill rolling-disaster` showed it on `aa855f65`'s replication: the other site never served, and 41,859 requests went unanswered.
So the witness now stores that site's entries. They are on the path of every commit, may add up to many gigabytes, must not be readable there, and must never cost the witness its life.

## Where they go

| Option | What came of it |
|---|---|
| Files of their own, beside the log | Not built. The position is in the log, so every batch would need two writes that a power loss can part, and the simulator a second kind of disk |
| **The log, in the same write as the position** | Chosen. One write covers every group, and tears and flipped bits are handled by code that was already tested |

The log as it was would not have done:

| As it was | Why that fails | Now |
|---|---|---|
| A start reads every segment, and loads the entries | 16 GiB take minutes on a small cloud disk (calculated), and the lone site waits meanwhile | It reads two segments. A read searches older ones, oldest first, as it needs them |
| Segments of 256 KiB | Thirty a second, each with a rename and two more fsyncs | A sixteenth of what is stored, from 2 to 32 MiB |
| Any write that finds no space stops the process | A full witness would stop a lone site | The write goes without its entries, and then takes a used segment. The two small files beside the log get their length at the start |

We first meant to index the old segments in the background after a start. That would compete with the commits' fsyncs for entries that are almost never read.

**A write during a grant still has two fsyncs in a row,** the log's and that of the manifest's second copy ([replication-115](../bugs/replication-115-half-a-sector-at-the-witness-needed-a-recovery.md)).
Running them side by side would save one, but a power loss could then damage both copies, or leave the copy ahead of the entries, and either makes the ledger wait.
Reporting the write before the second fsync would let a damaged end pass for a torn one.

## The cipher

| Option | What came of it |
|---|---|
| AES-GCM with a counter or a random nonce | A reverted or cloned leader repeats both, and one repeat gives the key for forgeries away. The core has no randomness either |
| **AES-256-GCM-SIV, with a hash of the entry's place as the nonce** | Chosen. The objects use it already. A repeat shows only that two texts are equal |

The key is derived from the placement key and the ledger ID, so no cluster needs a new file. The place is authenticated, so the witness cannot move an entry.
The Go checker's search of the witness's files would have passed without any cipher, because the log masks its records. The new test reads the entries through the log, and first finds its needles in a data node's.

## The status
The witness's report of its disk is only shown. If it counted as a data node's does, a false witness could stop all transfers.
