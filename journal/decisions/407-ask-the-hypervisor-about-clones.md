# 407: Ask the hypervisor whether the machine is a copy

**Status:** Current. No real hypervisor was tried.

## Problem
A process that is cloned or reverted with its memory, and loses no time, can lose a transfer or let both sites serve: see [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md),
[replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md) and [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md). For the witness, no protocol can prevent it.

## Options
| Option | Verdict |
|---|---|
| [Three of four voters](341-a-larger-quorum-does-not-stop-a-clone.md) | Built. It still loses a transfer |
| Two copies in each site | [Built since](530-wide-quorums.md). It cannot help against a cloned witness, and a site that takes over must hear from every replica that a commit may have used |
| The witness's position as a second holder | Built since, for a site whose learner is away. It cannot help against a cloned witness either, and every answer would wait for a round trip and an fsync there |
| The VM generation ID | Linux gives it only to its random number generator. Some kernels send an event, but only after the copy has begun to run |
| **The generation counter of the VMClock device** | Chosen. The hypervisor changes it before the copy runs, for a voter, a leader and the witness alike |

The event loop reads the counter between its inputs and its outputs. Whatever a copy sends after a check that passed follows from inputs that the original had too.
On a change the process exits with status 1. The next start makes a new claim and goes through restart recovery, which is the tested case of a cloned or old disk.
Live migration and pauses leave the counter alone.

## Test
`a_node_and_the_witness_stop_once_the_hypervisor_calls_their_machine_a_copy` runs real processes, with a file in the device's place. The systemd unit's three lines that admit the device were not run.

## Cost, and what is left
One system call in each iteration, on machines that have the device. Elsewhere nothing changes, and the fault's scripts are still expected to fail.
