# membership-8: A witness that is cloned with its memory can give the other site the grant

**Status:** Open. The nodes cannot tell this from a history in which they must serve.

## How it showed
In the simulator, site B was cut off from everyone after a snapshot of the witness, and site A served alone. A copy of the witness was resumed from the snapshot, and
reached only site B. Both sites committed.

## Cause
No process starts, so the copy has the original's claim and incarnation. It notices only if a peer has had an answer from the original since the snapshot, and has not restarted.

## Fix
None. The copy and site B have the same memory and disks, and get the same packets, as if the only witness had been frozen while site A died. Site B must serve then.
A new claim for each grant would not help, because nothing passes between the two sides. Only the hypervisor knows.

## Tests
`witness_is_cloned_with_its_memory_during_a_cut` is expected to fail. No real virtual machine was tried.

## Cost
None.
