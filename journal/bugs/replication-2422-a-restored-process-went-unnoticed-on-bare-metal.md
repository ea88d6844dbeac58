# replication-2422: On bare metal, a process that was restored from a checkpoint went unnoticed

**Status:** Fixed.

**Found by:** A model, by reading [decision 1062](../decisions/1062-a-freeze-is-no-crash-where-no-revert-is-possible.md). The simulator then showed it.

**How it showed.** Two processes went back to checkpoints that were some seconds old, and helped to elect a leader without an acknowledged transfer. A restored witness gave the grant to the second site too.

**Cause.** To end three waits after freezes, 1062 had switched the check of lost time off on bare metal and beside a generation counter. But a process can be copied without its machine, and a hibernation image can be resumed twice.

**Fix.** The check runs everywhere again. What 1062 needed is narrower: on those machines a freeze is excused if the process's own monotonic clock has measured it. A copy's clock goes on from the checkpoint, so its peers still show the loss.
A restore can also leave the clock running, which looks like a freeze. But it has to create the process's pipes anew. So the event loop watches the inode and the time of one pipe, and exits if they change.

| Option | Verdict |
|---|---|
| Undo 1062 | Every freeze beside a dead part would need a vouch again |
| Read the process's start time and the boot's ID from `/proc` | The unit hides the second, and both cost more than one `fstat` |
| Only watch the pipe | It misses hibernation, a sandbox that restores its own kernel, and a hypervisor that hides itself |

**Tests.** `two_processes_on_bare_metal_are_restored_from_checkpoints` and `witness_on_bare_metal_is_restored_from_a_checkpoint_during_a_cut` fail without the check. `frozen_node_on_bare_metal_does_not_begin_again` and 1062's scripts guard the excuse.
`a_process_whose_pipe_has_been_created_anew_starts_again` replaces the pipe itself. We tried CRIU 3.17 on a lab, but it does not run on our kernel, so no real restore was tried.

**Cost.** One system call every 10 ms. If a hypervisor pauses a machine together with its monotonic clock, that counts as a restart again, even beside a generation counter.
