# 109 Test the executors against a naive ledger, and check a checkpoint's accounts against running sums

**Status:** Current. It extends [92](92-planted-bugs-test-the-tests.md) to the commit in epochs.

- Random runs of real executors must give exactly the answers of a naive ledger. They found no wrong answer, and corrupting every message found two bugs.
- A checkpoint whose accounts do not match the partition's running sums is neither stored nor loaded. The check adds about 2% to loading one.
- We planted 37 new bugs, and each is caught. A hundred random simulator runs catch 21 of them, and the rest need a scenario or a script.

## The problem

The simulator compares every replica with reference executors ([106](106-simulate-epochs-against-reference-executors.md)), so it shares any bug in the
three passes unless that bug breaks a promise that its checker can see. The passes also run on every replica from the same log, so a panic in
them would stop the whole ledger, and again at each restart.

## How the passes are tested

| Option | Why, or why not |
|---|---|
| Scenarios alone | They name each rule, but try only the orders that their author thought of. We keep them as well |
| Check the promises on a random history | It accepts any outcome that the promises allow, so it cannot see a credit that is postponed without need |
| **Compare each answer with a naive ledger** | Chosen. It has all accounts and all IDs in one map each, and uses none of the product's arithmetic |

The tests are in `crates/core/ledger/tests/scenarios`, and take a few seconds together. A random run has one to four partitions with three replicas
each, and six accounts near their limits or near an overflow. Commands are delayed and duplicated, logs skip epochs, and messages are lost,
repeated and taken from any replica. Replicas restart from their own incremental checkpoints or from each other's. At the end, each log is
replayed alone. The test fails unless its 300 seeds reach every kind of decline, refusal and undecided request.

The naive ledger has no archive, so it is told where each dedup window starts. It still remembers every ID, so a window that forgets one too early
shows as a difference, and the window's length is checked separately.

Another 300 seeds send commands that no gateway would: to the wrong log, with one account on both sides, or with an invented lookup. Three more
tests change each byte of every message, receipt and entry of a short history. They found both bugs:

| Bug | Fix |
|---|---|
| A corrupt share of a cut-off overflowed the admin partition's sum, and caused a panic | The sum wraps around, and the checksums of the messages report the corruption |
| A corrupt stable epoch in the admin partition's votes was believed. The replica dropped the messages that it had sent, took every later epoch as stable, and never halted | A stable epoch that is not earlier than the current one is a `Divergence` |

A corrupt stable epoch that is only a little too high is still believed, until the replica halts at that epoch's receipt.

## A corrupt account in a checkpoint

The digest covers only the accounts that an epoch touches. A review pointed out what follows. A bit flips in a dormant account, the node writes it
into a checkpoint with valid checksums, and a second replica fetches that checkpoint. When the account is next used, the two confirm each
other's result, and the healthy replicas halt.

| Option | Why, or why not |
|---|---|
| Hash all accounts into the digest at each checkpoint | Replicas take their checkpoints at different epochs, and the event loop would have to wait for the hash |
| Compare the balances with the members' positions, which the partition already keeps | It costs a transfer nothing, but misses a corrupt limit, status, owner or link into the archive |
| Keep an additive checksum of whole rows | It covers every field, but not the positions, from which cut-offs are made |
| **The positions for the balances, and an additive checksum for the other fields** | Chosen. A posting updates the checksum with eight multiplications |

The thread that writes a checkpoint already visits every row, so it makes the comparison. If that fails, the node stops and keeps its previous
checkpoint, and a restart cures it. A start and a state transfer compare again, and treat a mismatch as a damaged file.

With five million accounts, on a busy machine, the comparison took 11 to 24 ms in five runs. Decoding and indexing the same image took 740 to 1,190 ms.

Two errors in balances that cancel out pass the check, and `meridian verify` finds those. The rest of a checkpoint has no such check: the dedup
window, the indexes of the feeds, the suspended members and the audit log.

## The plants

We planted the wrong variants that the design's models had used, and those that the review had described. The counts are of 100 random simulator runs, from
seed 0, taken before the leaders were placed on one machine. "Random test" is the comparison with the naive ledger, which can see only plants in the ledger crate.

| Bug | Simulator runs that fail | Random test | Also caught by |
|---|---|---|---|
| Two requests for one ID are both new | 65 | Yes | A scenario |
| An old lookup is trusted | 8 | Yes | A scenario |
| Room is not shared; is shared in log order; a postponed credit is declined | 0; 0; 0 | Yes | Scenarios |
| The second pass ignores chains | 0, as the simulator sent none yet | Yes | A scenario |
| An answer does not wait for every log | 27 | Yes | A scenario |
| A silent log is skipped | 83 | Yes | A scenario |
| Admin operations come before credits | 8 | Yes | A scenario |
| An unfinished admin operation is repeated | 6 | Yes | A scenario |
| A lookup claims the whole archive; leaves a gap before the dedup window | 0; 0 | | Unit tests |
| The dedup window follows the node's archive; is not in the checkpoint | 100; 36 | Yes | |
| A read has no barrier; joins one that has been sent | 100; 13 | | |
| A barrier of an earlier process counts | 2 | | A unit test |
| A read runs one epoch early | 0 | | A script |
| An uncommitted epoch is trusted | 74 | | |
| A new leader counts from its last committed entry; omits receipts | 80; 99 | | |
| Two entries share an epoch | 100 | | |
| An idle leader logs no empty entry | 100 | | |
| An idle leader answers with the next epoch; unstable epochs start new ones | Not run | | Scripts |
| Commands are admitted without bound | 29 | | A script |
| Sent messages are dropped at the partition's own receipt | 16 | Yes | A scenario |
| A checkpoint is written at once; at the partition's own receipt | 74; 47 | | |
| Unstable records are archived | 100 | | |
| Unstable records stop execution | 0 | | A script |
| A restored ledger waits for old receipts | 0 | No | A scenario |
| An unconfirmed receipt is logged; an outvoted leader carries on | 0; 0 | | Scripts |
| Receipts are not compared; traffic is not added up; a checkpoint's accounts are not checked | 0; 0; 0 | No | Scenarios |

Random runs corrupt no memory and run no restored ledger, which explains the last three rows. The random test caught each of its 13 within five seeds.
The counts for dropped messages are of an earlier form of that plant, which acted only when a stable epoch was announced.
For the plants about barriers, about unstable records in the archive and about unbounded admission, most or all of the failures are broken invariants, and not broken promises.

Three of the models' variants have no counterpart. The dedup window may rotate within an epoch, because it does so only after all votes.
A lookup's bound is an offset that comes with its answer, so it can neither stand still in a quiet archive nor come from another archive.

## What we got wrong

- We expected the simulator to catch a read that runs one epoch early, since that is a plain stale read. No run of 100 did. The replica must be exactly one epoch behind while its barrier commits.
- The first script for the archive's backpressure failed without any plant. The simulated disk reported its progress at random, so a small bound was never lifted. It now also reports at regular distances, as the real one does.
- One plant looped for ever within a single step, and two made random runs take gigabytes. The first was rewritten, and the others get no random runs.
