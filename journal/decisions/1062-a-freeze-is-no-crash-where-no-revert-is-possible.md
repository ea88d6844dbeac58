# 1062: A freeze is no crash where no revert is possible

**Status:** Current, as narrowed by [replication-2422](../bugs/replication-2422-a-restored-process-went-unnoticed-on-bare-metal.md): only a freeze that the process's own clock has measured is excused. It narrows [194](194-a-long-freeze-still-counts-as-a-crash.md).

A process that had lost a second went through restart recovery, in case its machine had been reverted. On bare metal, or with a generation counter, it now goes on as after a cut.
Other hosts behave as before, and [a vouch](1060-operators-vouch-for-the-disks.md) ends their waits.

## Problem
Three waits needed an operator although no process had ended: [replication-66](../bugs/replication-66-freezes-in-turn-make-a-lone-site-wait.md),
[replication-920](../bugs/replication-920-three-frozen-voters-wait-for-a-dead-learner.md) and [replication-956](../bugs/replication-956-a-site-dies-beside-a-frozen-witness.md). Their files show that a freeze looks like a revert.

## Why it failed before
[An earlier attempt](../experiments/lost-histories/README.md) lost transfers. A frozen witness had forgotten nothing, but it had missed what a lone site settled by contact with the other.
[A lone site now commits only with the witness](1021-a-lone-site-commits-only-with-the-witness.md), so there is nothing to miss.
`site_goes_back_to_before_a_witness_on_bare_metal_froze` lost a commit in 12 of 12 runs when we built this change without that one.

## Options
| Question | Option | Result |
|---|---|---|
| A virtual machine without a counter | Refuse to start | Not built. Most hypervisors have none, and nobody has tried ours on a real one |
| | **Count a freeze as a crash, as before** | Kept |
| Who decides | The cluster file | Not built. A wrong line would silently remove a defence, and machines move |
| | **Each process, as it starts** | Kept. A revert concerns only its own machine, so a cluster may mix both kinds |
| What shows bare metal | The absence of a known hypervisor's name | Not built. An unknown one would pass |
| | **An x86 processor without the flag `hypervisor`** | Kept. Other processors have no such flag, and count as virtual |

## What it costs
Lost time also caught a process that was restored from its own checkpoint, or under a hypervisor that hides itself. On bare metal only the reminders of its answers and the wide quorums now do.
Setting `MERIDIAN_VMCLOCK` brings the check back. Neither a bare machine nor a real counter was at hand: the tests use a file in the device's place, and the text of `/proc/cpuinfo`.

## Tests
The scripts of `lost_time.rs` that need `BareMetal`, and `with_a_generation_counter_a_freeze_needs_no_vouch` on real processes. A third of the random runs have only such machines, and a third have some.
