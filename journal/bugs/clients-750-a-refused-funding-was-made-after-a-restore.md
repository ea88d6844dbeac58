# clients-750: After a restore, `accounts fund` made a funding that it had refused for good

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `c7655730`.

**How it showed.** A funding was refused, and made under a new ID. After a restore, the same two commands made both.

**Cause.** That of [clients-156](clients-156-the-same-file-pays-a-lost-decline.md), whose fix missed this command.

**Fix.** `fund` and `withdraw` note each refusal, and send nothing if the ledger has lost it. For any other ID that may be older than the loss, they ask for
[the user's word](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md).

**Tests.** `a_funding_whose_refusal_is_lost_is_not_made_and_a_kept_refusal_is_replayed` and `a_funding_whose_lost_refusal_was_reported_elsewhere_is_not_made`.

**Cost.** After a loss, an operator's script needs `--reconciled` once for a new funding.

**A conflict too.** A later tester found that a funding which had got `conflict` passed for the answered one with its ID. A run's digest now has the change itself: `a_funding_whose_conflict_is_lost_does_not_pass_for_the_one_that_had_its_id`.
