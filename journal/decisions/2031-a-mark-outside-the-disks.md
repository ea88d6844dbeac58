# 2031: A mark outside the disks

**Status:** Current. It replaces the second for all followers in [1080](1080-a-feed-cursor-proves-a-loss.md).

Once a site and the witness have both restarted, the ledger resumes by itself only on the word of something that did not stop. Usually that is the *mark,* an object outside every node's disk, which says how far each group has committed.

## Problem
If every disk goes back to an earlier copy, the nodes see exactly a power failure. Release 9 then served only feeds for one second, in the hope that a member's cursor would prove the loss in time.
Models that tested it paid the same money twice in [five different ways](../bugs/replication-2032-rolled-back-disks-paid-twice.md), and each was a way of losing that race. Faster clients would only have improved the odds.

No default can be both safe and unattended if nothing outside remembers. But something can be made to remember.

## Options
Only the kept options were built. The others were rejected by reasoning, so they have no numbers.

| Question | Option | Result |
|---|---|---|
| Where the rule is | Where the ledger waits for its standby, after the election | Rejected. By then the old disks have elected leaders and logged epochs, so mounting the right ones gives two histories. It also misses a site that goes back with the witness while the other site runs on |
| | **In the poll of restart recovery** | Kept. Nothing is written while the ledger waits. A witness that has rejoined is then a word by itself, because it can rejoin only after the sites have had one |
| What the mark holds | The ends of the archives | Rejected. A copy that is taken during a stop has the same archives until the first transfer, so the mark could not be raised past it before that is answered |
| | **Each group's last commit, with its term's fingerprint** | Kept. The first commit of a new term is past any such copy. The fingerprint tells the histories apart even after a wrong vouch |
| Where it is kept | In the stores of old history, by default | Rejected. Those may lock their objects, and would keep every one of several versions a second for years |
| | In stores that a new key of the cluster file names | Rejected. Release 9 refuses such a file, so the mark could not be set up before an upgrade, and the key would bar the way back |
| | **In stores that `mark.json` names** | Kept |
| How the witness hears of it | From the stores | Rejected. It has no key |
| | **From a field of the replicas' statuses that only the witness used** | Kept. No format changes, so the rule holds before the switch to version 10 |
| A store that was down before the stop | Judge its mark by how far the logs are past it | Rejected. An idle ledger logs little, so no number of entries stands for a time |
| | **Each node notes on its own disk which stores have not taken the mark for five seconds** | Kept. Every copy of the disk from that time has the note |

## Wrong guesses
We first meant the standby and a named follower to be only further waits, and never a word, because that is simpler. But a cluster that has either, and no mark, would then have needed a vouch where release 9 needed none.
So the poll goes on if every data node refuses calls until it has heard from one of them.

We first let any replica's reading of the mark count. A site that has run on may have read it up to a second before the other site's last commit, so a machine of the restarted site must have read it.

We first counted a store as behind once writes to it had timed out for five seconds. On a busy disk such writes still arrive, and a full stop would then have needed a vouch. A store is now judged by what is read from it.

## What it costs
- A cluster without a mark, a standby or a named follower needs two operators after a site and the witness have both restarted. The first start on the disks of release 9 is exempt.
- Each data node reads each store once a second, and writes it once a second while the ledger commits.
- A resuming ledger waits for one read and one write of the stores, and at most a second for each request to one that hangs. It no longer waits a second for followers.
- `meridian recover` warns of a loss if a lone site is lost and the witness has restarted since, although its disk is probably the newest. The members' payments are then paused until their blocks are confirmed.

## What escapes
- A copy from the last second before the stop. The nodes raise the mark in turns, so it is usually a sixth of that.
- A mark that goes back together with the disks.
- Without a mark: a witness that ran on but was cut off, or a standby that is given up during the wait.
- [A copy from just before every store fails](../bugs/replication-2036-copies-from-before-an-outage-of-the-marks-store.md), if the stores stay down until the full stop.

## Tests
The scripts in `testing/sim/src/scripts/marks.rs`, and `crates/meridian/tests/processes/marks.rs`. Half of the simulator's random runs have a true mark, which must never keep a sound ledger waiting.
The other half, and the older scripts, have one that forgets everything, since a true one would hide the absence of the other defences.
