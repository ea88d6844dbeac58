# clients-742: After a restore, `post` paid a lost decline, and `transfer` refused a settled payment

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `c7655730`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A post was declined, and the payer paid anew. After a restore the same commands paid both. So did a return that had got `conflict` | Only a return's declines were noted | Every final refusal of a post or a return is noted. A conflict holds only for its own terms | `a_refused_post_and_a_conflicting_return_that_a_restore_has_lost_are_not_paid` |
| A settled transfer was retried without its reference. After a restore, the original command was refused as never to be paid | A conflict's note has no reference, so it matched the ID's owner too | `transfer` looks for a payment with the same accounts and amount first. If there is one, the note has a digest of all the terms. We first wrote no note then, and a tester got that conflict paid | `a_retry_without_its_reference_does_not_get_a_settled_transfer_called_unpaid` |

A conflict with linked legs was left out at first, and still got the ID's owner refused. It now has that digest too: `a_conflict_with_linked_legs_is_not_paid_and_spares_the_owner_of_its_id`.

## Cost
A lookup for each conflict of `transfer`.
