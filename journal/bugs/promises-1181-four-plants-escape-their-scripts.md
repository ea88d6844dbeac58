# promises-1181: Four planted bugs escape their scripts

**Status:** Fixed for these four, and for five more that were then found. Not every plant has been run since. It was a gap in the tests, and gave no wrong answer.

**Found by:** A model that reread the changed tests ([1180](../reports/1180-a-second-reading-of-tests-promises-and-limits.md)).

## How it showed
`cargo run -p meridian-plants -- --seeds 0 --only NAME` tries a plant with its script alone. Of 23 plants that were tried, these failed none of 20 runs:

| Plant | Script |
|---|---|
| `spare_stands_in_for_a_live_voter` | `learner_has_an_entry_that_a_live_voter_lacks` |
| `call_joins_a_round_that_has_had_its_ping` | `holder_is_cut_from_the_witness_as_a_transfer_arrives` |
| `census_leaves_one_voter_out` | `voter_restarts_on_a_bad_disk_before_the_third_has_heard_of_its_commit` |
| `new_leader_does_not_wait_for_the_witness` | `recovery_does_not_pay_a_transfer_that_was_declined_just_after_a_change_of_leader` |

`emptied_witness_has_rejoined_without_a_position_when_two_voters_lose_their_disks` also fails at seed 7 without its plant. The ledger waits as it should, but the status is not the one that the script expects.

## Cause
In all four a site serves alone. It now [commits only with the witness](../decisions/1021-a-lone-site-commits-only-with-the-witness.md), which makes up for each bug.

## Fix
A plant can be `unwitnessed`, and its script then runs without that rule, as `bare` does for the wide quorums. No plant was dropped, because the defences behind the rule are still there.
We then ran the 95 plants that name a script and no test, with `--seeds 0`, which showed five more escapes. All 95 are now caught.
**Not run:** the 84 plants that name a `cargo test`, the 8 that only random runs must catch, the share that chance catches, and the branches. So the whole suite is not known to pass.

| Plant | Change | Runs of 20 that now catch it |
|---|---|---|
| `spare_stands_in_for_a_live_voter` | `unwitnessed` | 20 |
| `call_joins_a_round_that_has_had_its_ping` | `unwitnessed` | 20 |
| `new_leader_does_not_wait_for_the_witness` | `unwitnessed` | 20 |
| `census_leaves_one_voter_out` | `unwitnessed` was not enough, since the witness's position still kept the voter waiting. In that mode the script now keeps the entry from the witness too | 13 |
| `claims_of_data_nodes_are_not_passed_on` | `unwitnessed` | 20 |
| `grant_is_released_when_one_group_has_closed_it` | `link_is_cut` had caught it by chance. It now names `grant_is_held_until_its_closing_reaches_the_other_site` | 18 |
| `changes_of_voters_overlap` | It no longer makes a replica panic, and 40 random runs missed it. The new script `leader_logs_one_change_of_voters_at_a_time` checks the rule itself, and shows no lost transfer | 20 |
| `recovery_leaves_commits_that_follow_a_gap` | `unwitnessed` | 20 |
| `newer_machines_vouch_for_each_others_messages` | A receiver also chooses an older machine as its second source, so the rule is kept in two files. The plant now removes both | 20 |

`emptied_witness_has_rejoined_without_a_position_when_two_voters_lose_their_disks` passed seeds 0 to 19 without a change. Its failure was not explained, and later changes have redrawn its runs.
