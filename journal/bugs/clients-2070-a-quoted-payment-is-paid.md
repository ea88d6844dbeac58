# clients-2070: A message that only quotes a payment is paid

**Status:** Fixed.

**Found by:** A model that compared the code with the standards that it relies on.

**How it showed.** A camt.027, a pacs.007 and a pacs.009 each quoted a pacs.008 in `SplmtryData`, and that was paid. A pacs.004 that quoted its own payment was refused.

**Cause.** The reader searched all descendants.

**Fix.** The outermost message decides, and nothing inside it or inside `SplmtryData` is searched. An `AppHdr` that names another type, or marks a copy, is refused.

**Test.** `bad_input_gets_its_reason_and_a_short_message` and `envelopes_prefixes_encodings_and_line_ends_change_nothing`.

**Cost.** None.
