# 199 Each gray failure has a drill, whose seed draws its size

**Status:** Current.

- Fourteen new drills judge themselves by `slow_ms`, the longest gap, elections and removals. The limits are in `testing/drill/src/targets.rs`.
- CI runs four of them at a light load. It asserts that the fault was felt and that no promise was broken, and never that anything was quick.

## The problem
A failure detector that is developed against one fault, of one size, gets thresholds that fit that fault. And the old figures hid gray failures:
a leader that is 20 ms away causes no gap at all, and makes every transfer late.

## The choices
| Question | Chosen | Rejected, and why |
|---|---|---|
| How long was service slow? | `slow_ms`: the tenths of a second in which over 5% of the due transfers took 20 ms or more, to the end of the run | Ending at the repair would hide a slow return |
| What is a removal? | A grant, or a node whose own status begins to send callers elsewhere | A counter in the detector would let the judged code keep the score. Polling each 100 ms can miss a shorter removal |
| How thin is a thin link? | 40 to 85% of what it carried just before | A fixed 170 Mbit/s is no fault once the protocol needs less, or at a lower rate |
| When does `flapping` end? | Soon after the last repair | Waiting for normal service would punish the long wait after many relapses that we ask for |
| What becomes of the transfers that full disks refuse? | They are sent after the run | Retried at once, they would fill the generator's window in four seconds. It would then send no reads, which are what the drill judges |

`rejoin` now has 60 s in place of 180, and `power-loss` has 6 s. `rolling-restart`, `replace-machine`, `rejoin` and a site that serves alone must have a
p99 under 20 ms in every second.

## What a busy machine shows
With a load average near 80 on 32 cores, a run without any fault had a p99 of 340 ms, so every drill's `slow_ms` was its whole length. Gaps and elections still told
the faults apart, at 3,000 transfers a second, before the nodes judged their own health:

| Drill | Drawn | Longest gap, ms | Elections |
|---|---|---|---|
| `slow-leader` | 35 ms | 81 | 0 |
| `slow-disk` | 157 ms | 82 | 12 |
| `thin-link` | 16 of 35 Mbit/s | 3,190 | 0 |
| `lossy-link` | 11% | 614 | 36 |
| `flapping`, for 25 s | Site B's syncs at 107 to 270 ms | 1,469 | 12, with 2 grants |

## At the contract's rate
On a quiet 32-core machine, with 300,000 accounts and three seeds each, before the nodes judged their own health and before an entry crossed the link only twice.
No promise was broken. Each fault lasted 3 s, and the disks were full for 8 s. The other drills were not run at this rate.

| Drill | Drawn | `slow_ms` | Longest gap, ms | Verdict |
|---|---|---|---|---|
| `disk-full` | 1.1 to 2.0 GB left | 0 | The 8 s | Passed. The reads' p99 was 11 to 12 ms |
| `mild-loss` | 0.7 to 1.0% | 200; 400; 400 | 5 to 8 | Passed |
| `link-traffic` | | | | Missed, with 203 to 207 Mbit/s |
| `slow-leader` | 26 to 47 ms | 3,100 each | 28 to 47 | Missed |
| `thin-link` | 112 to 164 Mbit/s | 3,700 each | 248 to 836 | Missed. With its repair, the run's mean rose to 304 to 343 Mbit/s |

`slow_ms` leaves out transfers that were put off, which is why `disk-full` has none.
