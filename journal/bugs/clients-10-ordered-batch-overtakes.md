# clients-10: A later row of an ordered batch fell into an earlier cut-off

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed

In an ordered batch, 600 transfers went back and forth between two accounts, and row 601 used two others. Row 601 settled 2.5 s before row 600, and in the cut-off before it.

## Cause

`Schedule::new` ordered only the transfers that share an ID or an account. That gives the right outcomes, but not the right times.

## Fix

Each step of an ordered batch waits for the one before it, and only the last step's chain can be extended. A payroll from one account is still one round.

A batch with many debit accounts now takes a round for each, and may not finish within the time in which it may start transfers. Resending the unanswered
transfers always makes progress, and our clients do that. A batch that is resent whole could spend all its time on replays, so at its first replay the node
looks up the remaining IDs, and starts the decided steps at once. They can have no effect, so their order does not matter.

## Tests

- `a_transfer_waits_even_for_an_earlier_one_with_which_it_shares_nothing` and `what_depends_on_a_retry_is_not_started` fail without the fix. Both had demanded the old behaviour.
- `a_resent_batch_passes_over_its_decided_part_in_a_few_rounds` takes 12 rounds, and took 210. `the_new_transfers_between_decided_ones_keep_their_order` guards the lookups.
- On processes, row 601 now settles 4 ms after row 600, in the same cut-off.

## Cost

An ordered batch takes one round, about 4 ms in the lab, for each change of the debit account, where unrelated transfers used to run together.
The lookups count against the member's limit on reads. If they are refused, the replays run one after another.

## Review
A second model read the schedule for a way to overtake, with repeated IDs, partly admitted chains and refused lookups, and found none. In a lab, 280 ordered
batches that changed the debit account at every row all settled.
