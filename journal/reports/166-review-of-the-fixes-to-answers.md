# 166 A review of the fixes to lookups, fundings, batches and clients

**Status:** Unfinished. A model that wrote none of the code began it, and left two failing tests without an account of what held.

| Finding | Result |
|---|---|
| [A payment above a file's header passed for a title](../bugs/clients-60-a-payment-passed-for-a-title.md) | Fixed |
| `recover` listed a funding's reservation among the doubtful transfers | Fixed |

These still need a confirmed review: the funding's reservation, the stop of an ordered batch, the clients' limit on copies, the tests that those changed, and that no caller can reach the draft of payments.
