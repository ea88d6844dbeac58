# 334 A second reading of the changed tests, and of the core's tuning

Model-reviewed, by a model that wrote none of it. It covers the changes since `229cab29`, mostly by reading. It found no way to lose or double a transfer, or to read stale data.

## What it found

- [liveness-91](../bugs/liveness-91-waits-for-a-core-kept-a-member-on-one-thread.md), fixed. A weakened test had hidden it.
- [liveness-90](../bugs/liveness-90-several-slow-disks-hide-among-busy-nodes.md), open. It had left the list of known issues with a fix that covered only one disk.

## Tests that lost or changed lines

| Test | As strict? |
|---|---|
| The executor's backlog | **No.** It no longer required that one caller can use every thread. Restored |
| Handshakes | **Not quite.** Nothing checked that a success is kept for a later arrival. Restored |
| The removed comparison of routes with OpenAPI | **Not quite.** The generator compares both ways, but its free-form part could have added a path. That is now refused |
| The simulator's declines | Yes. It excuses only accounts that a successor ledger lacks, where the old check was wrong |
| `logs_are_short`, the checker's approvals, the load generator, the package's files | Stricter |
| The early read | Stricter. It keeps its five rounds, and adds five |
| The payroll | Yes. Exactly 999 calls must still arrive before any answer |
| Offloading | For the new rule, yes. It drops the wait for a whole image on purpose ([307](../decisions/307-a-deletion-needs-only-the-newest-checkpoint.md)), and a new test damages the increment |
| The faulty object store's listing | Yes. It still refuses more than one directory |
| The lab's size | Its figures are lower, and right: a hard link takes no room. Older figures cannot be compared with them |
| The simulated disk's reports | Yes. They now come every 1.5 MiB, and a real disk's every 1 MiB |
| The simulator's feeds | Yes. Half are live, under the same check |
| The black box's full disks | The old check was wrong about sidelined nodes. Such a node is asked later, and must now return while the disks are full |
| The black box's payments | Yes. Its one new excuse needs a recovery or a restore that touched that payment |
| Backups, duties and alerts | Stricter, as only a finished backup counts |
| Three plants, and tests that follow a changed signature | Yes |
| The backfill's setup (`531455d8` to `793e0abf`) | Yes. It has the same transfers and assertions, and `leave_gap` really cannot defer a run that ends where the archive does |

## The core

| Change | Result |
|---|---|
| `Gateway::nearest_changed` | It renews the time of the next retry, but the deadline counts from a call's arrival. Revoked calls end, and routes are followed, earlier in the same turn. A restarted read takes a new barrier, and an isolated node's replies are still held. A new test covers the barrier and the deadline |
| `wary_ticks` | It can refuse a burst that would have fitted, but only within 200 ms of that same queue having waited too long, and with over 256 calls waiting. The refusals do not renew it. A new test covers its end |
| Larger entries | No bound that we found assumes the size, since whole batches could always exceed it. Legs count in a step's weight. A turned dedup window leaves transfers undecided. On spread nodes, openings now need four entries' worth of backlog for a third queued epoch, which may slow an import |
| The election's retry | It changes only the timing. After two writes of a second each it adds 3 s, even if the disk has since recovered and is idle |
| Checkpoints' encoding | The same bytes: the encoder is tested against postcard, and a reference encodes as its value |
| Building in place, and the Bloom test | Equivalent. The masks are unchanged, and each is one bit |
| Distant peers' echoes | The witness shares every group, so its guard against granting to a dying site is unchanged for nodes that hold replicas |
| Huge pages | Only speed and memory depend on them. Accounts that a running node copies from a peer get them only if its execution is busy |

Each of the two new gateway tests failed once its bug was planted. We ran no cluster and none of the plants, and did not read the rest of the payments, the store or the API.
