# membership-8: A witness that is cloned with its memory can give the other site the grant

**Status:** Partly fixed. The copy is noticed if news of a later answer reaches it, or, since [decision 147](../decisions/147-a-process-that-has-lost-time-begins-again.md), if it has lost over a second.
The arguments below that nothing more can be done hold only for a copy that sees no lost time, and [whose hypervisor does not tell it](../decisions/407-ask-the-hypervisor-about-clones.md).

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, site B was cut off from everyone after a snapshot of the witness, and site A served alone. A copy of the witness was resumed from the snapshot, and
reached only site B. Both sites committed.

## Cause
No process starts, so the copy has the original's claim and incarnation.

## Fix
The first argument that nothing could be done covered too much. It assumed that site B learns nothing after the snapshot. But if only its links to the witness were cut
at first, site A's heartbeats showed that the witness was answering. Site B now passes that on to the copy, which begins restart recovery again: see replication-5.

**What cannot be fixed.** If site B is cut off from everyone from the snapshot on, it and the copy have the same memory and disks, and get the same packets, as if the
only witness had been frozen while site A died. Site B must serve then. A new claim for each grant would not help, because nothing passes between the two sides.
A witness that waited after any pause would break that promise, and a pause has no least length. Only the hypervisor knows.

Since [a grant can be handed over](../decisions/1020-a-handover-is-an-election.md), a copy from any moment of the grant may do the same, and a reverted witness may hand over without a destroyed holder's last entries. That was only read, and has no test.
Nor has it a fix. Let the heir have every entry at the snapshot, and hear nothing more from the witness until the revert. Both then see what they would if the holder had been destroyed at the snapshot, and the witness had paused. They must hand over then.

## Tests
`copy_of_the_witness_meets_a_site_that_has_heard_of_the_originals_answers` failed in 3 of 3 seeds without `Rule::PassOnAnswers`, with two different commits.
`witness_is_cloned_with_its_memory_during_a_cut` is the remaining case, and is expected to fail. No real virtual machine was tried.

## Cost
See replication-5.

## Review
A second model read how answers are passed on, and found no way for a restart or a replacement to make the witness begin again needlessly.
