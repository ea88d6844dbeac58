# promises-403: A recovery beside a witness that had merely been down paid a declined transfer

**Status:** Fixed.

**Found by:** A model acting as a tester, on e716f058.

## How it showed
The witness and a3 were down. The leader a1 logged an invoice and died. The others elected a leader and declined the retry. A recovery without site B and a2 asked nobody, and the invoice settled.

## Cause
[Decision 400](../decisions/400-no-outcome-contradicts-an-answer.md) took an intact witness to know every leader. But a leader waits for the witness only if its own site is a quorum.

## Fix
A recovery that may lose something now asks the senders, unless the witness is intact, no quorum of both sites is lost, and the loss is that of a site's grant or a wrong result.

## Tests
`a_recovery_does_not_rely_on_a_witness_that_may_have_missed_a_leader`, and the tester's script on real processes.

## Cost
More recoveries wait for answers: any that loses three replicas in both sites.
