# clients-950: Across two changes of ledger, step 3 spared a transfer that had been given up

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps). The fix of [clients-923](clients-923-step-3-dropped-a-rightful-second-payment.md) caused it, and no release has it.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A restore lost a settled transfer. Its resend was declined, and step 4 paid anew. A second restore came before step 5, and both were resent: 1,000 for an invoice of 500.
The same happened to a hold's settled replacement, which step 3 had used up after the first restore.

**Cause.** Step 3 spared every transfer that the books had as settled, but only step 5 corrects the books.

**Fix.** The step says only that a return or a partial post does not make a payment replaced. The member records that it has given a transfer up before it acts on that.

**Test.** `a_settled_transfer_that_was_paid_anew_after_one_change_is_used_up_after_the_next`.

**Cost.** One more write to the member's books for each such transfer.
