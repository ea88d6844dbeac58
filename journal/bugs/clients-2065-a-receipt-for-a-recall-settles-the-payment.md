# clients-2065: A receipt for a recall settles the recalled payment

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** The payee acknowledged a camt.056 with a pacs.002 `ACTC`. The money moved, and its later `RJCT` was answered with `ACSC`.

**Cause.** `OrgnlMsgNmId` was only echoed.

**Fix.** A message that names another kind than a payment gets `wrong_original`. MT103 counts as a payment, and `NOTPROVIDED` says nothing.

**Test.** `check_loose_labels_beside_a_uetr` in `testing/e2e/test_iso20022_matching.py`, which fails on release 9, and `a_type_is_known_however_a_hub_spells_it`.

**Cost.** None.
