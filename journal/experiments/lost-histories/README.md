# Five fixes that failed

Each patch is of the commit that added it. All but the last have the test that shows why they were not kept.

| Patch | Idea | Result |
|---|---|---|
| `keep-unsampled-logs.patch`, for [promises-2](../../bugs/promises-2-a-node-with-lost-commits-waited-silently.md) | A leader does not confirm a former log if it has no sample of its last commit | The lost commit is kept. But a healthy node on an old disk is set apart too, and needs an operator |
| `keep-unpinned-logs.patch`, for the same | The same for a former or a stranded log, but only if no pin is near either. A replica that leaves its group always gets a pin | Both lost commits are kept, and a node that was merely down rejoins. But one on an old disk is still set apart, and so is one whose pin seven later absences have displaced |
| `elect-before-adopting.patch`, for [replication-20](../../bugs/replication-20-the-ledger-adopts-a-lost-topology.md) | A node without a leader adopts no topology in its first 1.2 s, so that one can be elected first | The nodes adopt the lost topology once that time is over |
| `join-spans.patch`, for [liveness-82](../../bugs/liveness-82-a-site-keeps-one-fallback-too-many.md) | A site counts as behind between two such findings, unless the node has heard that it kept up | The script keeps few fallbacks. But a node that missed that news drops the copy on which its neighbours rely |
| `trust-the-counter.patch`, for [replication-66](../../bugs/replication-66-freezes-in-turn-make-a-lone-site-wait.md) | A frozen witness with a generation counter does not wait for a silent site | The wait ends. But a site whose disks go back loses what it settled during the freeze |
