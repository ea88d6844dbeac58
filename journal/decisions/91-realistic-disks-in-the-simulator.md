# 91 The simulator models forked archives, returning disks and tiny bounds

**Status:** Current. It extends the simulator of [30](30-deterministic-simulation-of-real-nodes.md) and [31](../reports/31-simulator-against-removed-rules.md). [101](101-recovery-requires-a-witness.md) supersedes its 180 ms wait for a witness, and the limit that went with it.

- Each simulated node now has its own archive bytes, any disk that it ever had may return, nodes tick out of step, and the seed chooses 18 bounds.
- That found seven ways for the system to stop making progress, and one to lose commits when a whole site's disks go back in time. All are fixed, but a saturated partition can still keep a replica from catching up.
- It also showed that the promise was too wide. A majority of voters must not lose their disks together, even if every commit keeps a copy.

## The problem
The simulator found one of the audit's 28 bugs. A review of its coverage showed that the fakes were kinder than real machines:

| The simulator | What that hid |
|---|---|
| An archive was a length, and every lookup read the one true archive | A node with a forked history still gave true answers |
| A bad disk was empty or the last backup | Volumes that return, and archives left behind by a damaged checkpoint |
| All nodes started in one instant, so they ticked together | One partition's effect reaching a learner before another's cause |
| Queues and batches had production's sizes | Every branch for a full queue |
| Changes of machines went straight to the replicator, of all nodes, in a third of the seeds | Commands that are abandoned, or repeated with old arguments |

## The choices
**Archives.** We could have run the real store on a fake file system, but it has its own threads, so a seed would no longer decide a run.
The fake repeats its rules in about 130 lines instead. Like the real store, a fetch compares only the end of the confirmed bytes.
Clones share their bytes until one changes. 400 seeds took 35.0 s of CPU before, and 36.5 s with archives and volumes.
The audit still compares every batch with the true archive, and now every fetched copy too.

**Disks.** A machine keeps every volume that was swapped out, every snapshot, and its newly formatted disk. Its successor gets none of them,
as the real store would refuse them. The machine that was replaced may restart on any of its own.

**Bounds.** A run makes none, a fifth, half or all of the bounds tiny. None of them changes what an entry does. In 3,000 seeds there were
783,507 full entries, 577,633 large backlogs and 78,660 reads of a feed's index, and the tests now require each to be seen.

**Starts.** Nodes are founded one by one, and a node's first turn after a start or a pause comes up to one tick late, in scripts too.

**The operator.** Changes of machines, cuts and inspections are moves like any other. A change is a real call, made at one node or several,
and often given up after one round. A quarter of the changes, cuts and inspections repeat old arguments. The audit checks that a repeat never strikes a later
machine of the same name. Scripts still ask the replicator, because they need to tell one refusal from another.
As moves alone, these acts came up about half as often as before, so some seeds also have them between the faults.

## How many disks may be lost
The old limit was two disks, or one under a grant. `docs/failures.md` promised more: anything short of every copy of a commit. We tried
exactly that, and 10 of 12,000 seeds failed. In each, two voters and the witness had lost their disks together. Nine elected two leaders
in one term. In the tenth, a commit's last copy was on a spare, which no census asks.

| Option | Cost |
|---|---|
| The census also waits for the spares | A dead spare would block every start after a power failure, and a term that only the three knew is still reused |
| Add a random amount to the term after a census | Reuse becomes unlikely and not impossible, and a census during service would depose the leader |
| State the limit | None, and it is the limit of Raft itself |

We stated the limit. The simulator now loses, in each partition, any two members' disks or a whole site's. While a site may hold the
grant, it loses only one of that site's and the witness's, but may lose the other site's.

## A site whose disks go back to when it served alone
At first, a site that had ever held the grant never lost all three disks. That exception hid a defect: without it, 1 of 20,000 seeds was unsafe.
The site's disks went back to the time when it served alone, and the link was cut. Its census reached the witness but did not compare the
witness's log, so the site elected a leader that lacked later commits.

Comparing that log is not enough. Commits in both sites do not need the witness, so it may have been told of none of them. We wrote five scripts
(`sim/src/scripts/rollbacks.rs`), and four of them withhold those updates in about half of their runs. The table gives the failed runs out of 48.

| What else happens | Compare the log only | Also refuse a log whose site lacks the grant | Also move the witness's position at the release |
|---|---|---|---|
| Nothing | 28 | 0 | 0 |
| The witness restarts | 28 | 28 | 0 |
| The other site has the grant, and the witness restarts | 28 | 28 | 0 |
| The same site has just been given a later grant | 28 | 28 | 0 |

Our first fix was the middle column. The grant is poor evidence: a restarted witness announces none, its own may be from an old disk, and a later
grant to the same site looks like the old one. We chose the last column and deleted the check of the grant. As the witness releases a grant,
it copies a committed position at or after each group's `Close` from the heartbeats, in the same write. That costs no message and no wait, and the
census needs no second kind of evidence. We could have delayed the release until the leaders had told the witness of each `Close`, but that
would lengthen the time in which the other site cannot take over.

(This paragraph is superseded by [101](101-recovery-requires-a-witness.md), which deletes the wait and the limit.)
In the fifth script, the disks are from just after a recovery without the witness, so they say that there is no witness to wait for. It failed
in 48 of 48 runs. A node with such a disk now gives the witness 180 ms to make contact, and compares its log if it does. None of the 48 fails.
**If the site reaches neither the witness nor the other site, it still serves.** It sees exactly what it would see after a power failure in that
period, when it must serve. `docs/failures.md` states that limit, and the simulator spares the third disk of a site that has such volumes.

## What it found
| Seeds | What stopped | The fix |
|---|---|---|
| 16 of 3,000 | A learner fed from the leader's disk got one append's worth a tick, and never caught a log that grew faster. In production that is 25 MB/s in one partition | The leader reads the tick's whole ration |
| 2 of 6,400 | Each chase of a denied transfer put another message on a channel that delivered fewer than were added | Chases of one vote back off, to once in 32 looks |
| 2 of 17,600 | Callers' retries filled the lookup queue just before every chase, while the partition took no new work | Claims have extra room in that queue |

Each has a script that fails without its fix. Each needed a tiny bound, and none has been seen on real processes.

## What longer soaks found
A few seeds in 100,000 still ended stuck. To get more cases, we forced their bounds and the heaviest load on every seed for a while.
There were four causes. Each has a script that fails without its fix, and no bound or timeout of the random runs was changed.

**A channel moved only when its sender timed out.** A leader with a full backlog dropped a delivery, which voided every later one, and the sender
started again after 200 ms. With a backlog of 300 bytes, 9 of every 16 messages got in, or 36 a second. Callers' retries had put about 3,000 votes
on that channel, because each repeat of a declined debit votes again. Only `work_in_flight_max` limits that, and the run had production's 200,000.
A leader now always logs a channel's new messages. The sender's window bounds them, at 8,192 messages a channel in production.
We could have had the receiver ask for a resend, but that needs a new message and still sends everything twice.

**A learner got one window a tick, and a voter one in each round trip.** So the voters let the log grow faster than a learner could ever be fed.
What a tick could not send now follows as soon as an answer or a read from the disk allows. The ration for catching up still applies.

**A backlog that was full for a moment cost a replica its standing.** With a limit of 400 bytes, a healthy follower is often full between two replays.
Each such report restarted the time for which it must be level, so voters were swapped several times a second and leaders never returned. We deleted that
condition. A replica that stays full is sent nothing, so it soon fails the test that remains: it must have applied what was committed 1 to 2 failure timeouts ago.

**A leader dropped log that a level replica would need.** With 500 bytes retained, the log had moved on by the end of nearly every copy of a checkpoint.
For a peer that is up, a leader now also keeps what it committed in those same 1 to 2 failure timeouts. Production's 1 GiB is far more than that.
A limit remains: if every copy takes longer than the retained log lasts, the replica catches up only when the load falls. We did not slow the callers down
for it, because a spare's slow disk would then become an outage.

| Forced on the heaviest load | Before | After |
|---|---|---|
| 1,200 bytes in flight and a full backlog of 400 | 4 of 150 seeds stuck, with only the first two fixes | 1 of 900, which is described below |
| The same with 500 bytes retained: simulated time for 200 seeds | 2,065 s without the last fix | 1,076 to 1,096 s |

**The run that remains** also applies one entry at a time. Its callers resend after 25 ms, and its leader remembers only one debit and has production's backlog.
So repeats kept partition 0 at 1,300 entries a second, with 1,100 entries uncommitted. That was all that its voters could take, so a replica that
was behind had no speed to spare. Nothing slows the callers down for a replica that is catching up.
With all of that run's bounds forced, 2 of 100 seeds end stuck. **This is not fixed.** In one of them the leader had logged 171,000 entries that were not yet
committed, which is about 100 s of work for its voters, because its limit is 16 MiB however slowly they go. A cure must refuse new work by how long that queue is
in time. We have not tried one, because it would also drop work during a failover, and that needs measuring.

We also tried to ping at once when a backlog stops being full, and to call it full only after a whole tick. With either or both, 1 of those 100 seeds
still ended stuck, so we kept neither.
The first fix let the script for the chases pass without their back-off. That script now gets its slow channel from the sender's window, and fails without the back-off again.

## Our own mistakes
- One seed had a bound on bytes in flight that was below the offered load, so no learner could keep up. We raised the smallest value.
  With the old value, 1 of 4,000 seeds fails. In that run a partition had 7,700 things in flight, and was still working them off 100 s after the load
  had stopped, while the other partition's learners copied one checkpoint after another. With the new value and that run's other bounds, 800 seeds pass.
- Three seeds swapped a removed machine's disk under its running process, which was a bug in the new move.
- A rolling restart seemed to hold a transfer up for 100 ms. We guessed that its claim had been ignored because the search of the archive was too old,
  built a fix, and the seed still failed. In fact the probe had lost its ID to a transfer of the load, which was itself still waiting. The script already excused
  a probe that is told `conflict`, and now also excuses one whose ID is granted to another transfer. We dropped the fix. The delay that it cured is real, but needs
  more decisions between a search and its claim than a home remembers.
- A test pinned seed 74240, whose run changes with the schedule. The script `acknowledgement_from_an_earlier_membership_arrives_late` fails without that rule, so the test is gone.

## What a second reading, and the next soak, found

**A witness that died was forgotten.** (Superseded by [101](101-recovery-requires-a-witness.md).) A site whose disks say that there is no witness waits for one that makes contact. It stopped waiting
when that witness died, and then elected a leader from its old disks, in 24 of 24 scripted runs. It now waits for any witness that it has met
since it started. Random runs cannot find a defect of this kind, because the simulator never takes the third disk of a site that has any volume
from such a period. That exception is wider than the limit in [failures.md](../../docs/failures.md), and only two scripts cover the difference.

**A folder without entries is not always empty.** In one seed of 100,000, a recovery with an old cluster file read a folder that had just
begun to rejoin a newer ledger. The folder had no entry yet, but it had that ledger's commit dependencies, and the plan refused because of
them. Its grant could as well have hidden a risk. Such a folder now counts as belonging to the newer ledger.
