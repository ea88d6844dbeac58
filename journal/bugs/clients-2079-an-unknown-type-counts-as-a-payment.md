# clients-2079: A receipt for a recall settles the payment if its type is spelt otherwise

**Status:** Fixed. It was never released.

**Found by:** A model that tested the new resolver and reader from outside.

**How it showed.** An `ACTC` whose `OrgnlMsgNmId` was `FIToFIPmtCxlReq` or `MTn92` settled the recalled payment.

**Cause.** A name that the gateway did not know said nothing.

**Fix.** Under such a name, `OrgnlMsgId` must be the payment's.

**Test.** `check_loose_labels_beside_a_uetr` in `testing/e2e/test_iso20022_matching.py`.

**Cost.** A hub cannot give both a type of its own and another hop's `MsgId`.
