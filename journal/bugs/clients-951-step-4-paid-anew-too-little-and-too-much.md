# clients-951: Step 4 did not pay an expired hold anew, and let a returned payment be paid twice

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps). The wrong sentence came with [clients-925](clients-925-a-return-of-a-lost-post-was-not-used-up.md).

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A restore lost a hold's post, and the hold expired during the outage. Its resend answered `held`, so the step forbade a new payment: 0 for an invoice of 500.
In another run a payment had been returned and made again. Its resend was declined, so the step allowed a third payment: 1,000.

**Cause.** The step went by the resend's answer alone.

**Fix.** It also goes by the lookup's `state`, and pays only what is still owed.

**Tests.** `a_hold_that_ends_before_its_lost_post_is_resent_is_paid_anew` and `a_returned_payment_whose_resend_is_declined_is_not_paid_anew_beside_its_successor`.

**Cost.** One lookup for each resent hold.
