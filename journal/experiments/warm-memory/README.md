# A thread that touches free memory before the node needs it

It applies with `git apply`, and the process tests of workloads and certificates passed with it. In an import it moved 86% of the loops' page faults
to its own thread, but the import was no faster. It cost 250 to 400 MB for each node, and 4 to 6 µs a transfer.

Its effect on the slowest transfers remains to be measured on a quiet host. See [203](../../decisions/203-stalls-of-our-own-making.md).
