# clients-2080: Silent relays turn a right acceptance into `wrong_original`

**Status:** Fixed. It was never released.

**Found by:** A model that tested the new resolver and reader from outside.

**How it showed.** A payment had a UETR, and the `TxId` of an earlier one without a UETR. While the relays were frozen its acceptance got 400, which a hub does not repeat.

**Cause.** The resolver compared the `TxId` with the empty labels of a message that was out of reach.

**Fix.** Such a refusal is a 503 until the relays answer.

**Test.** `check_that_silent_relays_refuse_nothing` in `testing/e2e/test_iso20022_matching.py`.

**Cost.** None.
