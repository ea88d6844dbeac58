# clients-923: Step 3 used up the payment that followed a return or a partial post

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps).

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A payment was returned, or a hold was posted in part, and a second payment made up for it. A restore lost the second. The payer took the first for replaced, found it settled, and used up the second's ID. The payee was never paid.

**Cause.** The step did not say that a payment which had settled is no failed attempt.

**Fix.** It does, and leaves both payments for step 4.
Its first wording caused [clients-950](clients-950-step-3-spared-a-transfer-that-was-given-up.md).

**Test.** `a_hold_that_was_posted_in_part_and_the_payment_of_its_rest_are_both_resent`.

**Cost.** None.
