# 79 The first clean-up of the code

**Status:** A report. It describes the code as it then was. [99](../decisions/99-simulator-is-a-separate-program.md) later made the simulator a separate program.

- The clean-up split the largest modules by subject, and left four things to decide.
- The simulator stayed in the one program for the time being, and so did its own type for a set of nodes.
- We replaced a test that could hardly fail, and stopped labs that start together from drawing the same ports.

Most of it needed no decision: the node, the replica, the partition and a run of load were each split by idea, with their functions moved
unchanged. These four did.

**The simulator is in the one program,** and with it the switch that removes a safety rule. We could have built two programs, or dropped
`meridian simulate` from a release. But then what is simulated is not the build that is deployed, and an operator could not replay a story
from [the list of failures](../../docs/failures.md). No file, flag or message reaches that switch in a real node, and a real node now asserts so as it starts.

**A test for the exit** that runs no clean-up ([60](60-second-audit.md)). Our first raced real draws from the TLS library's generator against an ordinary
exit, 20 times a run. With the fix removed it failed 0 runs of 10 on 16 cores, and 2 of 5 on two, so it guarded nothing. The test now plants a clean-up that
always aborts. It shows that none runs, and not that the library's is harmful.

**Labs founded together could draw the same ports,** since nothing listens on a block until the relay starts. Of 200 draws in a row, 9 were repeats.
A lock file would outlive a killed process, so the founder holds an abstract socket named for the block, which the kernel takes back.

**Two sets of nodes stay.** The simulator's `Nodes` repeats replication's `NodeSet`, but has constants for scripts and prints names. To wrap the one in
the other saves no lines, and the judge would count disks with the arithmetic that it judges.

We looked for hand-written code that a library has, and replaced none. Exact percentiles and the statement's CSV are a few lines each.
What is known of our dependencies' advisories and licences is in [security.md](../../docs/security.md#dependencies).
