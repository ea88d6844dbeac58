# clients-2064: A question about a return gets the payment's status

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** A pacs.004 got `RJCT AM04`, or never arrived. A pacs.028 that named it got `ACSC`, with the return's labels.

**Cause.** `OrgnlMsgNmId` was only echoed.

**Fix.** A question that names a pacs.004 is answered from that return's step, or with 404.

**Test.** `check_questions_about_returns` in `testing/e2e/test_iso20022_matching.py`, which fails on release 9.

**Cost.** None.
