# 120 The audit of the commit in epochs

**Status:** A report on `dbf7b8c`, by a reviewing model who wrote none of that commit. [testing/audit.md](../../testing/audit.md) lists every promise with its rule, and says what is open.

- No rule was broken, with three or six machines in a site, on one machine or on separate ones with true power losses. Nothing in the system had to be fixed.
- The checker has seven new rules, for batches, for settlement times, and for a power loss after which one machine stays down. It caught all 128 planted errors.
- A frozen leader can give a settlement time that is earlier than the transfer's request. That broke no promise, and the promises now say so.

## What the checker could not see

We compared the checker with the promises, the table of faults, the integration guide and the design pages. The authors had already added four rules on
settlement times, and one on a short ordered payroll. We read those, and kept them. These gaps remained:

| A system would have passed if it | The new rule | Planted errors |
|---|---|---|
| Reordered a batch other than a ring or a short payroll | Random ordered batches must have the outcomes of a sequential model | 2 |
| Posted ordered transfers in another order, with the same outcomes | Each account's postings follow the batch's order | 1 |
| Let the second of two requests for an ID win | The first gets the ID, and the second gets `conflict` | 1 |
| Took 1,000 rounds for a payroll | An answer that decides 1,000 debits shows at most 100 settlement times | 1 |
| Gave every transfer the same time | A time is at most 300 ms after the answer, and 5 s before the request | 2 |
| Changed the time in a restored posting or replay | The time is that of the original cluster | 2 |
| Waited for a machine that stays down after a power loss | A new transfer settles, and a balance is read, before that machine returns | 2 |

The order of a batch is encoded in its transfer IDs. We first thought of recording each call's place in its batch, but after a recovery the members resend
transfers one by one, and that place would be lost. We counted settlement times to measure a payroll's rounds, because a limit on its latency would depend on the machine.

The new part `outages` injects the power losses in a lab. We also ran it against the two-phase commit at `7078005`, which waits for the absent machine, and the rule failed as it should.

**Changes to existing rules.** The reviewing model made these, so they need a second reader.

| Change | Why |
|---|---|
| An `overflow` must count every acknowledged debit. Before, it had to count only those that a feed had shown | The promise has become stronger. It has a planted error, and the traffic now sends a huge credit as soon as a debit has made room for it |
| A time must be in UTC with milliseconds. Before, any RFC 3339 text passed | That is the promise. It has a planted error |
| P5 selects the periods that name a site, instead of those that name no drained node | There is now a third kind of period. The rule covers the same cuts |

## The runs on `dbf7b8c`

Each run was made once, on the release build. Each lab had a virtual machine with eight cores to itself, and used seed 120. The traffic lasted 180 s, or 240 s in `disasters`.

| Run | Calls, with three machines a site | With six | Rules broken |
|---|---|---|---|
| `accidents` | 1,373,402 | 670,161 | None |
| `upkeep`, with one recovery | 1,277,036 | 704,020 | None |
| `disks` | 1,249,302 | 879,174 | None |
| `outages`, with 16 and 21 periods in which service was required | 1,237,685 | 714,794 | None |
| `disasters`, with 7 and 6 recoveries | 618,948 | 452,605 | None |
| `attack` | Not recorded | Not run | None |
| Separate machines, 480 s | 2,328,313 | 1,826,906 | None |

The checker caught all 92 errors that `plant` put in the record of `upkeep`, and all 36 in that of `disasters`. It compared 448,550 ordered transfers with the
model. None of 434 full payrolls had more than 12 settlement times, and none in a lab had more than 3.

**On separate machines,** a power loss discarded every write that had not been fsynced. With three machines a site, each had four cores, and `meridian bench` added
19,199,168 transfers at 40,000 a second. With six, each had two cores, and it added 4,795,573 at 10,000 a second. Both histories passed `meridian check`. The witness had an
added delay of 8 ms. The network ran through software tunnels, so the times below say little about a data center. Both clusters had these faults, in this order:

| Fault | Time from the restart to the first new transfer, with three machines | With six |
|---|---|---|
| Everything loses power, and the leader a1 stays down | 1.2 s | 1.1 s |
| Everything loses power again. The disk of a1 never returns, and it later rejoins with an empty one | 1.5 s | 2.9 s |
| Everything loses power, and b1 stays down | 3.4 s | 2.7 s |
| Everything loses power, and the witness stays down | 2.2 s | 2.9 s |
| a1 loses power | | |
| The clock of a1 is set 30 minutes ahead, and everything loses power. The clock is then set back | | |
| Site A loses power | | |
| Site B loses power, and then site A while it serves alone | | |
| The witness loses power | | |

We restored two backups of the larger cluster. We restored none of the smaller one, because six copies of its ledger do not fit on the driver's disk.

## The earlier runs

| Commit | Runs | Calls | Rules broken |
|---|---|---|---|
| `9ecd066` | The same eleven runs in labs, with seed 120. All 127 errors that could then be planted were caught | 8,216,247 | None |
| `9ecd066` | The same two runs on separate machines | 4,540,951 | None |
| `441c3f8` | The eleven runs with seed 121, in which `outages` with three machines lasted 480 s, and `upkeep` again with seed 122 | 11,435,486 | None |

The rule on `overflow` was tightened after all of these but the last `upkeep`. The earlier rule counted the declines that the new one would reject, and there were none.

## What we saw

**A settlement time was 773 ms before its request was sent,** although every clock was right. The leader had been frozen for 1.1 s while two other machines
were down, and still led when it resumed. The time stood still at about 200 ms after the freeze began. By our reading of the code, the leader took the clock readings that had
queued in its sockets as fresh, and [held its own clock](../decisions/110-one-settlement-time-for-each-epoch.md#one-wrong-clock) to 200 ms after their median. The order of
times was right. We documented this and changed no code. A deadline that is judged by this time could be passed by that much.

**One wrong clock put a time 187 and 264 ms after its answer.** In the first pass the figures were 193 and 257 ms, and there the driver's clock was about 70 ms behind
the larger cluster's. We tried to synchronize the drivers for the last pass, but our script failed, so we do not know their skew in it.

**A restart replays the log, even under a light load.** In a lab at a few thousand transfers a second, the time from the restart to the first new transfer grew from under 1 s to
5.9 s in three minutes. In the run of 480 s it reached 8.0 s, and then fell to 2 s, presumably after a checkpoint. The documents give no limit for the replay.

## Two more passes, after later fixes

**At `9c8c42b`, which changed the heartbeats and the failure timeout, another reviewing model found a defect.** A `meridian recover` that had been killed could not be run again at once, because a child that it had just forked still held its lock.
That happened in 17 of 3,184 kills under load, for up to 12.5 ms, and earlier builds had it too. The command now waits up to 2 s for the lock. The other ten lab runs broke no rule. Nor did a run on separate machines, with seven
true power losses and 20,000 transfers a second.

**At `da0d629`, which has that fix, we repeated the eleven lab runs ourselves, with the same checker and seed.** Ten broke no rule, including the one that had failed. `outages` with three machines a site failed the rule that service
resumes, in the last of its 17 periods, and we did not run it again. That period began about 184 s into a run of 180 s, and the record has no read at all in it, so the rule could not have passed. The logs show that service resumed
5.3 s into the period, and the driver's own read of a balance then succeeded. So the driver is wrong to begin an outage that late. That is still to be fixed, and no reviewing model has checked this diagnosis.

## What we got wrong

- **The sequential model first demanded `unknown_account`** where the funds were lacking too, and flagged 132 declines in a trial run. No document says which of two true
  reasons a decline gets, so the model now accepts either.
- In the first pass, restoring a backup of the run at 40,000 a second filled the driver's disk. We removed the restore's incomplete calls, and checked the rest of that record.

## Not tested

- A disaster recovery on separate machines, and network faults between them. Those ran only in labs.
- A replica that computes a wrong result, and batches over gRPC. The first cannot be caused from outside, and the driver speaks only HTTP.
- The limits on outage times. The rule on resuming allows 90 s in a lab, and we allowed 25 s on separate machines.
- Several wrong clocks at once, and the three faults that together can [lose a transfer in a power loss](../../docs/failures.md#the-fault-model).
