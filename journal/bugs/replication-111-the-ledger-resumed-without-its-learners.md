# replication-111: After a full stop the ledger resumed without a learner that had the last copy of a transfer

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside. The manual admitted it as part of fault A.

## How it showed
The voters and the witness started on earlier disks after a power loss, while the learners stayed down with an acknowledged transfer. The same money was spent again.

## Cause
A poll waited only for the voters and the witness.

## Fix
Once the restarted voters are a quorum, the poll waits for every learner too: see [decision 340](../decisions/340-after-a-full-stop-wait-for-whoever-may-know-more.md).

## Tests
`quorum_goes_back_while_the_learners_are_down` loses the transfer without `Rule::WaitForLearners`. `power_fails_and_a_learner_is_given_up` and `power_fails_and_a_learner_returns_empty` run the ways out.
`voter_restarts_in_each_site_while_a_learner_is_down` checks that fewer restarts cause no wait. The first reproduction gets `retry`.

## Cost
After a power loss, any data node that stays down stops the ledger until it is started, empty if need be, or is given up. That includes a machine that was dead before, or that a recovery gave up and nobody has installed again.
