# 147: A process that has lost over a second begins again

## Problem
A machine that was reverted or cloned with its memory lost commits, if no news of its later answers reached it: [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md),
[replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md) and [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md). We had argued that a revert looks like a freeze, after which the nodes must serve.
But a long freeze may count as a crash, and a snapshot that somebody reverts to is seconds old at the least.

## Options
| Signal | Result |
|---|---|
| **A data peer has run a second longer since their last round trip began** | Kept. It arrives in the very packet that could do harm, and no delay of a packet can fake it |
| **The process's own monotonic clock jumps by a second** | Kept, but only if every node was in contact before. Otherwise a pause of the running machines beside a dead site would end in a wait for that site |
| The witness's running time | Ignored. A false witness could make every data node begin again |
| A step of the wall clock | Not built. It can come after the vote |
| Each new connection counts as a restart | Not built. It would stop the serving site whenever a link heals |
| The hypervisor's generation counter (VMCLOCK) | Not built. Few hypervisors have it, and we have none to try |

## What keeps it from becoming an outage
| Danger | Guard | Script |
|---|---|---|
| The timers' clock skips every stall over 30 ms, so an overloaded site would fall behind during a cut | A second clock, which skips only gaps of over a second | `short_stalls_during_a_cut_do_not_add_up` |
| A process exits after 16 fresh starts | These are not counted | `node_is_frozen_again_and_again` |
| One racing clock makes all the others begin again for ever | A clock that was ahead is ignored until it has kept in step for 10 s | `wrong_clock_keeps_no_node_from_rejoining` |
| All the survivors of a site's loss are paused | The condition on the own clock | `every_machine_is_frozen_while_another_is_dead` |

## What we had missed
- A new incarnation's number came from the timers' clock, which reads the same after any long pause. An original that woke from its snapshot, and a copy of it, would have chosen the same number. It comes from the caller's clock.
- The waits "just after a start" counted from the start of the process. They count from that of the incarnation.
- A reverted leader can log an entry before any packet arrives. Nothing is lost, but if the nodes with the other branch do not know it to be committed, the ledger waits for an operator to choose.
- A site and a witness that are frozen throughout a recovery mostly wait when they wake, where they used to serve. Two scripts needed a cut before the freeze to reach their situation again.

## Results
The six scripts with reverts of 1.1 to 3 s lose a commit in 48 of 48 runs with `--without lost_time`, and in none with the rule.

On real processes, with SIGSTOP, a debug build and an overloaded machine, one run each:

| Fault | Fresh starts | Until a transfer settled, after the last resume |
|---|---|---|
| The leader, for 2 s | 1 | 0.07 s |
| All seven, for 3 s | 6, since the leader still ignored its own clock | 0.24 s |
| The leader, 20 times for 1.1 s | 5 | 0.07 s |
| All the others for 3 s, with the witness or site B dead | 0 | 0.13 s and 0.15 s |
| With site B dead, the rest wake 1.5 s apart | 3 | 0.22 s |

The third row shows the price of the guard: a machine that keeps freezing ends up ignoring every clock, until it has run undisturbed for 10 s.
That guard [let a revert through](../bugs/replication-64-the-pause-for-a-snapshot-hid-the-revert.md), so a clock is believed five times in a row before it is ignored. The table is from before that.

## The seven older rules stay
`PassOnAnswers`, `RelayAnswers`, `StoreAnswers`, `RemindInElections`, `DisputeWitness`, `FreshAcknowledgements` and `FreshAppends` each still have scripts that fail without them, with the new rule in force.
They catch reverts within a second, and those whose peers have restarted.

## Cost, and what remains
Each packet has about 8 more bytes. A freeze of over a second counts as a crash, which matters beside a second fault: if a site freezes while the witness is dead, the ledger waits for a witness.
The rule misses a copy that runs within a second of its snapshot, and one that meets only data peers that were frozen, reverted or restarted too, or whose clocks it was ignoring. The five scripts with instant reverts still fail.
No real virtual machine was tried.
