# ledger-704: A witness that was suspended with both its clocks stops holds

**Status:** Open. The fixes of [ledger-636](ledger-636-a-lone-sites-clocks-drift.md) and [ledger-192](ledger-192-wrong-clocks-decide-holds-and-deadlines.md) caused it. They stay, because those were wrong answers, and this is a wait.

**Found by:** The model that made those fixes, and a model acting as a tester, on real processes.

**How it showed.** The witness was suspended for 3 s while both sites were down, or twice for 0.8 s while one served alone. Holds then got `retry`, and times were that much early, although one wrong clock must delay nothing.
Stopping the witness did not help. Correcting its clock ends the wait.

**Cause.** The data nodes doubt a time that has moved against both of the witness's clocks ([decision 700](../decisions/700-the-witnesss-monotonic-clock.md)).

**Why it stays.** Two sites that have restarted 3 s ahead give exactly the same readings. So does a lone site whose clocks have raced ahead by 3 s between two of the witness's answers. Serving would then decline timely payments.
A lone site could tell the cases apart if it assumed a limit to its clocks' rate, since a sudden jump leaves a gap between its own readings. The promises assume none, and we did not trade a wait for a possible wrong answer.
An objection outlasts the witness for the same reason: its death does not make the sites right.

**Test.** `a_witness_that_was_suspended_with_both_its_clocks_delays_no_lone_site` is expected to fail.
