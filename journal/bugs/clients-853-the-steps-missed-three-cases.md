# clients-853: The steps after a loss missed conflicts, lost unblocks and old holds

**Status:** Fixed, in [the manual](../../docs/ledger-change.md).

**Found by:** A model acting as a tester, by reading. Another model showed each case on a lab, with a payment of 500 and a restore.

| How it showed | Cause | Fix |
|---|---|---|
| A late copy of a transfer that had got `conflict` settled beside its replacement: 1,000 | That answer has no `time`, so step 3 never selected it | Every conflict is affected |
| A resent payment was declined for good: 0 | Its payee's unblock was lost, and step 2 named only blocks | The payee repeats it before the payers resend |
| A resent post settled beside its hold's replacement: 1,000 | The post's decline was lost, but the hold was too old to be affected for its payer | A hold is affected if its end is |

**Tests.** `a_late_copy_of_a_transfer_that_got_conflict_does_not_settle_beside_its_replacement`, `a_lost_unblock_does_not_decline_a_resent_payment` and `a_resent_post_whose_decline_was_lost_does_not_settle_beside_the_holds_replacement`.
Each takes the steps on real processes, and checks that the manual has the words that call for them.

**Cost.** Payers wait for the operator's word before they resend.
