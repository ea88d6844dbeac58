# clients-2066: An acceptance or a return hits another bank's payment

**Status:** Fixed.

**Found by:** Two models that tested the gateways of release 9 from outside.

**How it showed.** Bank 7 sent `TxId` 1 for a customer of bank 9, which had its own `TxId` 1. The payee accepted or returned the first, and copied its `DbtrAgt`. Bank 9's payment settled, or bank 9 got the return.

**Cause.** The debtor's agent was taken for the payer.

**Fix.** [The resolver](../decisions/2060-one-resolver-finds-a-messages-payment.md) tries every member as the payer, and acts only if exactly one payment fits.

**Test.** `check_a_tx_id_that_is_used_twice` in `testing/e2e/test_iso20022_matching.py`, which fails on release 9.

**Cost.** A message with no UETR and no agent but the debtor's costs a lookup for each member.
