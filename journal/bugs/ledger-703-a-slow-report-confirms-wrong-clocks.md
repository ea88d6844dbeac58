# ledger-703: One slow report confirmed a site's wrong clocks

**Status:** Fixed, but for the settlement times of a site that starts wrong and has heard no other location within 200 ms since. It was a wrong answer.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site A had started 0.9 or 1.5 s wrong, which alone gave right answers. After a short cut, or with one machine of site B behind a delay, the time followed site A. Timely payments were declined, and late ones settled.

**Cause.** A slow report stands for every time within its round trip. That it *may* agree was taken for agreement, which hid its site's prompt clocks and spared the question to the witness.

**Fix.** A slow report can only contradict. It confirms no clock and no small jump, and gives way to a prompt one. It overrules the witness only if it excludes the witness's time.
A site that has been contradicted has no time while slow reports would hide that.

**Tests.** `slow_reports_neither_confirm_a_sites_wrong_clocks_nor_hide_prompt_ones` and `slow_reports_do_not_choose_between_the_only_two_prompt_clocks` failed without the fix.
A random search of 6,000 sequences of faults then found the case in `a_slow_answer_of_the_witness_confirms_no_jump_back`.

**A site that has only ever had slow reports** can be wrong by up to their round trip. It now answers `retry` to each step whose deadline or expiry lies within that.
`a_site_that_has_heard_only_slow_reports_doubts_every_time_within_their_round_trip` shows it, and fails without that.

**Its holds** ended early by as much. They now end only once the earliest possible time has passed. Holds end up to their entry's time, so the leader logs that command in an entry of its own, with that time.
The epoch's time is the greatest of its entries', so no settlement time changes, and no new rules are needed. Before rules 5 an entry's time did not count. Those rules now [only replay](../decisions/1001-old-rules-only-replay.md), which `ledger_of_an_earlier_release_ends_no_hold_early` checks.
`a_fast_site_that_has_heard_only_slow_reports_ends_no_hold_and_no_deadline_early` fails without the fix. The script `site_that_starts_fast_beside_a_slow_witness_ends_no_hold_early` failed 36 of 36 runs under rules 3, for that reason.
On real processes, a lone site started 500 ms fast with a round trip of 350 ms to the witness. A hold ended 476 ms early before, and 47 and 39 ms late now.

**What remains, and why.** Its settlement times are still that wrong. Take a right site whose messages need 1.5 s each way, and a site that is 0.9 s fast, whose messages need 2.4 s out and 0.6 s back.
Each reads and receives the same. The first must use its own time, since right clocks must give a right one, and the second may be at most 200 ms ahead.
`a_site_that_starts_wrong_and_hears_only_slow_reports_gives_no_late_time` is expected to fail.

**Cost.** With wrong clocks in one site, a slow link and no prompt witness, the ledger waits. The status says for what.
While a site hears only slow reports, holds end up to a round trip late, and the status says so if that is over 1.1 s. A payment whose deadline is nearer than their round trip may be unable to settle. Beside a slow witness, that also hits a site whose clocks were once confirmed.
