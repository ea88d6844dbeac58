# clients-2075: A return that came too early cannot be corrected

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** A pacs.004 got `not_settled`. Once the payment had settled, a new message with the same `RtrId` got 409.

**Cause.** Its text had been stored at the relays before the ledger refused it, and their first text wins.

**Fix.** The gateway refuses such a return before it stores anything.

**Test.** `check_questions_about_returns` in `testing/e2e/test_iso20022_matching.py`.

**Cost.** None.
