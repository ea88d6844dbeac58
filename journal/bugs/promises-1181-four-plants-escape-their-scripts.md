# promises-1181: Four planted bugs escape their scripts

**Status:** Open. It is a gap in the tests, and no wrong answer is known.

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

## The likely cause
In all four a site serves alone. It now [commits only with the witness](../decisions/1021-a-lone-site-commits-only-with-the-witness.md), which probably makes up for each bug. That was not tried, and the plants were not run on the earlier release.

## What would fix it
Run each script with `--unwitnessed` for its plant, as `bare` does for the wide quorums. If a plant can do no harm even then, delete it together with the defence that it attacks. Then run all the plants.
