# ledger-703: One slow report confirmed a site's wrong clocks

**Status:** Fixed, unless a site starts wrong and has heard no other location within 200 ms since. It was a wrong answer.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A had started 0.9 or 1.5 s wrong, which alone gave right answers. After a short cut, or with one machine of site B behind a delay, the time followed site A. Timely payments were declined, and late ones settled.

**Cause.** A slow report stands for every time within its round trip. That it *may* agree was taken for agreement, which hid its site's prompt clocks and spared the question to the witness.

**Fix.** A slow report can only contradict. It confirms no clock and no small jump, and gives way to a prompt one. It overrules the witness only if it excludes the witness's time.
A site that has been contradicted has no time while slow reports would hide that.

**Tests.** `slow_reports_neither_confirm_a_sites_wrong_clocks_nor_hide_prompt_ones` and `slow_reports_do_not_choose_between_the_only_two_prompt_clocks` failed without the fix.
A random search of 6,000 sequences of faults then found the case in `a_slow_answer_of_the_witness_confirms_no_jump_back`.

**What remains, and why.** A site that has only ever had slow reports can be wrong by up to their round trip. A right site gets the same reports if the delay is in the other direction, and must serve.
`a_site_that_starts_wrong_and_hears_only_slow_reports_decides_no_deadline` is expected to fail.

**Cost.** With wrong clocks in one site, a slow link and no prompt witness, the ledger waits. The status says for what.
