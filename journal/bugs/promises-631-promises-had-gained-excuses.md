# promises-631: Five promises had gained excuses

**Status:** Partly fixed. The excuses are gone, and what is still missed is in the known issues.

**Found by:** A model, by reading the manual's history from `d1827beb` to `45a28ac3`.

| Promise | The excuse | Now |
|---|---|---|
| P1 to P7 | Faults A to E were called beyond the promises | They are known issues, and the promises make no exception |
| Each transfer takes under 20 ms | A stall of the host did not count, and a fresh machine's run was left out | Both count as misses |
| Both sites take traffic | The witness evicts a site whose commits take over 100 ms. Earlier an operator did, up to 500 ms | One stall no longer evicts. Lasting slowness does, because the manual also promises an end to it within 1.5 s. That no longer costs durability, because [the witness keeps the entries](../decisions/1020-a-handover-is-an-election.md) |
| An empty node catches up before it votes or answers | It has the whole state and log first, but copies the old history afterwards | Fixed: it votes only with the whole history ([replication-2423](replication-2423-an-emptied-node-voted-without-the-old-history.md)) |
| Consecutive releases work together, and one can be rolled back | A new format or protocol stops every node | Kept from release 9 on ([1510](../decisions/1510-one-version-in-the-log-and-on-each-disk.md)) |

## Tests
`site_that_slowness_has_left_alone_is_destroyed` demands that the other site takes over with every transfer. `wiped_node_copies_the_old_history_before_it_votes` covers the empty node.
For the last row, `./test.sh compat` has taken the place of two such tests.
`meridian bench` says when it has missed the 20 ms. It also [fails if p99 does](promises-780-a-slow-bench-passed.md).
