# clients-2071: A payment's own terms are ignored

**Status:** Fixed.

**Found by:** A model that compared the code with the standards that it relies on.

**How it showed.** A pacs.008 settled at once although its `IntrBkSttlmDt` was 30 days ahead, its `RjctTm` had passed, or its `SttlmMtd` was `COVE`.

**Cause.** The reader read none of them.

**Fix.** A future date or `FrTm`, and any method but `CLRG`, get `unsupported_term`, in a return too. `RjctTm`, `TillTm` and `CLSTm` become the deadline. `CtrlSum` must be the amount. A repeat of a message that release 9 has paid still gets its status.

**Test.** `a_term_is_honoured_or_refused`, and `check_terms` in `testing/e2e/test_iso20022_matching.py`, which fails on release 9.

**Cost.** A hub that sends `INDA` or `INGA` must send `CLRG`. The gateway does not know its bank's zone unless `CreDtTm` has an offset other than UTC, and then takes any date that has begun somewhere.
