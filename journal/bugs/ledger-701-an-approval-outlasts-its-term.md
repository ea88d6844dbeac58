# ledger-701: An approval outlasted its term while the ledger's time was early

**Status:** Fixed. It was a wrong answer.

**Found by:** A model, while it wrote [decision 550](../decisions/550-the-leader-judges-the-doubt.md).

**How it showed.** On a lab, the data nodes restarted with clocks that were ten minutes behind, and the status said that the time was in doubt. A funding was then made under an approval that had expired.

**Cause.** An approval expires by the ledger's time, which is the earliest that the clocks allow. Only a payment's deadline and a hold's expiry were compared with the doubt.

**Fix.** The leader takes an approval out of its mandate if it may have expired, so execution bars the commands as if they had none. The gateway then answers `retry`.
Once the clocks agree, the act is made or gets `approval_required`. No rule or format changed.

**A wrong guess.** We thought that an idle ledger judges a delayed command by its previous epoch's time. A script showed that it goes by the new epoch's.

**Test.** The script `approval_does_not_outlast_its_term_while_the_ledgers_time_is_early` failed 6 of 6 runs without the fix.

**Cost.** While the doubt is longer than an approval has left, its acts wait. Operators can correct the clocks, or cancel the proposal and make it again for longer. Acts that need no approval go on.
The reason given is `outcome_unknown`, because the call has been logged once without its approval. The status names the clocks.
