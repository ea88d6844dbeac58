# ledger-90: A funding was told of a conflict, and took effect

**Status:** Fixed. It was a wrong answer.

**Found by:** The simulator, at seeds 3300 and 4609 of `9e6ae786`.

**How it showed.** A funding had a transfer's ID, which rules 1 allow. It was sent just before `meridian upgrade`, and again just after. The second call got `conflict`, and the first then funded the account.
An operator who believed the conflict would fund it again.

**Cause.** The first call's gateway saw rules 1, and so reserved no ID. Nothing stopped its command from running later. The second call also could not see a funding that had run in the switch's epoch,
because the audit log is written one epoch later.

**Fix.** An unreserved funding is logged as the plain `AdminOp`, which no release has logged under rules 4. From those rules on it stays undecided, and its gateway begins again. A call that finds its operation under way reserves nothing either.
A model's review found two gaps, which are closed: withdrawals need the same rule, and the API accepted a switch to rules 2 or 3, which lack it.
A ledger that an earlier release switched to those may have met the bug then.

**Test.** `a_funding_that_has_reserved_no_id_takes_effect_only_until_the_switch`. The script `funding_that_the_switch_overtakes_begins_again_and_finds_its_id_used` covers the gateway's half.

**Earlier cases.** A `conflict` is not stored. What the bug left behind is a funding with a transfer's ID. `meridian verify` names each, and `a_funding_that_has_a_transfers_id_is_named` tests that.
Rules 1 allowed such a funding, so the verdict stays `sound`. It costs a reading of the audit log up to rules 4, and a lookup for each funding there.

**Why those have no fix.** The answer has been given and the money has moved, and a log must replay as it ran. `a_late_funding_with_a_transfers_id_replays_as_rules_3_made_it` holds it to that.
No new case can arise, since [old rules only replay](../decisions/1001-old-rules-only-replay.md). The gateway's half of the fix went with them, and `funding_that_the_earlier_release_left_in_the_log_gets_no_conflict` replaced its script.
