# promises-145: A recovery that withheld requests undid settled transfers, and erased declines

**Status:** Fixed, by taking the withholding out. No release had it.

**Found by:** A model that tested 051ff278 from outside.

## How it showed
A site and the witness were destroyed while both sites served. The operator answered the recovery's questions truthfully.

- A declined post was withheld, so its hold was open again. The payer's next transfer, which had been answered `settled`, was declined for good.
- A bank had no answer and gave its transfer up. Its payee had spent the money, and that `settled` became a decline too.
- A decline that both sites had was erased, and a late copy of the request settled.
- A request that was reported as withheld had been settled by an earlier copy.

## Cause
[Decision 345](../decisions/345-the-senders-decide-what-a-recovery-cannot.md) removed a request on its sender's word, with no evidence that the lost site had replaced its entry. If it had not, that rewrote committed history.

## Fix
A recovery executes every entry that it keeps, as in 45a28ac3. `--answers` and `--keep-unanswered` are gone.

## Tests
The simulator again demands the same archive whenever every commit has survived. It also demands the same decisions in every epoch that has survived, even if later ones are lost.
`recovery_without_the_witness_keeps_a_decline_that_both_sites_had` and `recovery_without_the_witness_keeps_a_settlement_that_both_sites_had` are its scripts.

## Cost
[promises-4](promises-4-recovery-pays-a-declined-transfer.md) was open again where the witness is lost too, until [decision 400](../decisions/400-no-outcome-contradicts-an-answer.md), which brought both options back.
