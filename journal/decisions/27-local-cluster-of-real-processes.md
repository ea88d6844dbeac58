# 27 The lab runs real processes, with a block of ports, pidfds and a watchdog

**Status:** Current. [42](42-batch-on-a-300-microsecond-interval.md) reduces the relay's threads again, and [79](../reports/79-first-code-clean-up.md) stops two new labs from drawing the same ports.

- A lab is a cluster of seven real processes on one machine, whose faults are all injected from outside the nodes.
- It takes a random block of ports outside the kernel's ephemeral range, and signals its processes only through pidfds.
- A watchdog process takes the lab down when its owner exits, even after `kill -9`.

A lab is seven real processes that must outlive the command that started them, be found again by the next command, and
never harm anything else on the machine. Nodes know nothing of it: every fault comes from outside.

## Ports
Addresses must survive a restart, and several labs must run at once.

| Option | Trouble |
|---|---|
| Let the kernel pick | While a node is dead, any outgoing connection may take its port. A drill opens hundreds. |
| A register of ports in a shared folder | Something left behind, and stale after a crash |
| A loopback address for each lab | Scripts expect `127.0.0.1` |
| **A random block of 16, outside the kernel's range** | A lab that is down holds nothing |

Linux's default range leaves about 1,670 blocks. So while a lab is down, each new lab has that small a chance of taking its
block, and `up` then names the port. The relay needs 42 addresses, one for each ordered pair. It takes no more ports: all
of 127/8 is loopback, so the address names the caller and the port names the callee.

## Processes
A number in a file may belong to a stranger by the time it is read. We open a pidfd, then compare the starting time and the
boot, and signal only through the pidfd. The same handle says when the last thread has gone, and with it the locks.

A signal handler cannot clean up after `kill -9`, and the kernel's parent-death signal removes no folder. So a *keeper*
process reads a pipe from the lab's owner, and takes the lab down when it closes. Ctrl-C, a panic, a failed `up` and a
normal end all take that one path.

## The relay
Entry 08 chose two blocking threads for each direction. One is enough: it waits for the next bytes or the next deadline,
whichever is first. Round trips of 200 bytes, 2,000 of each, on a machine that was busy (load 57 on 32 cores):

| | Median, µs | p99, µs |
|---|---|---|
| No relay | 20 | 94 |
| Within a site | 38 | 114 |
| Across the link, nominally 2,000 | 2,139 | 6,696 |

That is 60 µs late each way. The p99 is unexplained; we take it to be the busy machine. At 40,000 transfers a second the
relay used 2.7 cores, which no figure of the cluster's cost includes.

The experiment's relay leaked through a cut: it dialled the far end at once, so a caller learnt whether that node was
alive. Now a call waits until both directions are open.

## What it cannot do
A killed process's unsynced writes survive, so `power-loss` here is a crash of every process. Only the simulator and real
machines drop them. And all seven share one disk. We ran five small drills side by side to save time, and their median went
from 18 ms to between 93 and 154, so the tests take turns.
