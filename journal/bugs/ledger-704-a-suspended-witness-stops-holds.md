# ledger-704: A witness that was suspended with both its clocks stops holds

**Status:** Open. The fixes of [ledger-636](ledger-636-a-lone-sites-clocks-drift.md) and [ledger-192](ledger-192-wrong-clocks-decide-holds-and-deadlines.md) caused it. They stay, because those were wrong answers, and this is a wait.

**Found by:** The model that made those fixes, and a model acting as a tester, on real processes.

**How it showed.** The witness was suspended for 3 s while both sites were down, or twice for 0.8 s while one served alone. Holds then got `retry`, and times were that much early, although one wrong clock must delay nothing.
Stopping the witness did not help. Correcting its clock ends the wait.

**Cause.** The data nodes doubt a time that has moved against both of the witness's clocks ([decision 700](../decisions/700-the-witnesss-monotonic-clock.md)).

**Why it stays.** Two sites that have restarted 3 s ahead give exactly the same readings. So does a lone site whose clocks have raced ahead by 3 s between two of the witness's answers. Serving would then decline timely payments.
An objection outlasts the witness for the same reason: its death does not make the sites right.

**The attempt.** [We built a limit to the clocks' rate](../experiments/stricter-clocks/README.md): a site that has run without a gap takes the witness for suspended if that has lost over half the time between two answers.
The expected failure then passed. But a lone site whose clocks raced for 0.75 s gave times 3,000 ms ahead with no doubt, which `a_lone_site_whose_clocks_race_without_a_gap_decides_no_deadline` shows.
The other 70 tests of the clocks passed. The promises assume no such limit, so this trades a wait for a wrong answer, and we left it out. It was not run on real processes.

**Tests.** `a_witness_that_was_suspended_with_both_its_clocks_delays_no_lone_site` and `a_witness_whose_clocks_both_drift_delays_no_lone_site` are expected to fail.
