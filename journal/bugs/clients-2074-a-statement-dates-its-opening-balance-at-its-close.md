# clients-2074: A statement dates its opening balance at its close

**Status:** Fixed.

**Found by:** A model that compared the code with the standards that it relies on.

**How it showed.** `OPBD` and `CLBD` had different amounts and the same time.

**Cause.** Every balance had the closing cut-off's time.

**Fix.** `OPBD` has the time of the cut-off before, and a page's edge that of its entry.

**Test.** `test_an_event_and_a_statement_keep_their_meaning_across_a_restore` in `testing/e2e/test_iso20022_matching.py`.

**Cost.** One more read for each page.
