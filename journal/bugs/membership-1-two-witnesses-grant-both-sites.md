# membership-1: With a cloned or reinstalled witness beside the old one, both sites got the grant

**Status:** Fixed for a witness that starts. One that is cloned with its memory makes no new claim: see membership-8.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A reached the clone, and site B the original. When the link was cut, both settled transfers, and spent the same money.

## Cause
A node that heard of another incarnation of the witness doubted its own only until the next round trip. It assumed that one of the two was dead.

## Fix
Each start of the witness makes a claim that has an order, and every packet and every disk carries the greatest (`replication/src/claim.rs`). A node counts
only the witness with that claim. Of two running witnesses, one exits after they have outbid each other 16 times.

A first attempt counted the witness as down once two nodes had disagreed about it for 390 ms. It left two gaps: those 390 ms, and a site that had restarted
and first reached the original during the cut. Claims close both. Data nodes now have claims too, and all claims travel in the heartbeats: see membership-5.

**One second witness cannot be fenced.** After a disaster recovery, a site that was given up may restart and reach only a copy of the witness that still has
the old cluster file. To all of them that is the same as a history with no recovery, in which the other site is dead and the witness has restarted on an earlier
or empty disk. They must serve in that one. So the simulator's `note_second_witness` stays. It lifts the fence only once a node of the old ledger has reached that witness, and only until they
are all down again.
Since [decision 146](../decisions/146-silence-is-no-answer.md) they wait if that witness has restarted too: see `site_that_was_given_up_does_not_resume_with_a_second_witness`.

## Tests
Random runs now clone the witness. These scripts failed without `Rule::OneWitness` in at least 7 of 8 seeds, with two leaders or two different commits:
`each_site_reaches_another_witness_when_the_link_is_cut`, `link_is_cut_just_after_the_witness_is_cloned`,
`site_that_has_restarted_first_meets_the_old_witness_during_a_cut` and `power_fails_in_both_sites_while_two_witnesses_run`.
`one_of_two_witnesses_stops_and_the_other_serves` covers the exit. On real processes, with a copied disk and with an empty one, only one site settled.

`commit_on_a_forgotten_grant` now lets b3 hear the old witness before it meets its neighbours, who would tell it of the new claim. It still fails without its rule.

## Cost
Each packet is about 12 bytes longer, and the node's stored state has a new field. A data node listens to a restarted witness only after one fsync, so a
node with a hung disk does not answer its poll. Which of two witnesses survives is chance. Speed was not measured.

## Review
A second model restarted the witness in the simulator while one data node's disk hung, with and without the grant, and the ledger served. Running also showed
membership-8, and that the witness's key could make a claim that no later start outbids, so that the true witness exited until it was replaced. Such a claim is now
ignored: `the_witness_cannot_use_up_the_claims` failed before that.
