# 166 A review of the fixes to lookups, fundings, batches and clients

**Status:** Unfinished. A model that wrote none of the code began it, and left its findings without an account of what held.

| Finding | Result |
|---|---|
| [A payment above a file's header passed for a title](../bugs/clients-60-a-payment-passed-for-a-title.md) | Fixed |
| [`recover` listed a funding's reservation as doubtful](../bugs/ledger-40-a-reservation-is-listed-as-doubtful.md) | Fixed |
| [An outage delays the next large batch's failover](../bugs/clients-61-an-outage-delays-the-next-failover.md) | Open |
| A row gets `batch_stopped` even if an earlier request settled its ID | Only documented. The node could look those IDs up |
| A CSV row that omits an ignored column, and has an unquoted `2,500`, reads as 2 | Only documented. The reader could refuse a next cell of two or three digits |

These still need a confirmed review: the funding's reservation, the stop of an ordered batch, the clients' limit on copies, the tests that those changed, and that no caller can reach the draft of payments.
