# operations-2077: The central bank's file has an altered agent

**Status:** Fixed.

**Found by:** A model that tested the operator's tools.

**How it showed.** The directory gave a member the ID `1002AB12`, and `settlement report --csv` told the central bank to pay `1002AB12XXX`.

**Cause.** The directory kept only its key for lookups, which takes any eight characters with letters in the fifth and sixth place for a BIC.

**Fix.** The report has the agent as it was written. Only a name of 8 or 11 characters that begins with six letters is still given as a whole BIC, as the manual shows.

**Test.** `settlement_gives_a_member_id_as_it_was_written` in `directory.rs`.

**Cost.** None.
