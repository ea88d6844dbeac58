# operations-49: Fallbacks outlasted a grant that was closed but not released, and a recovery went back to them

**Status:** Fixed. The fix below left [operations-91](operations-91-one-grant-covers-two-outages.md) open, and the rule in [139](../decisions/139-a-fallback-is-kept-unless-it-is-known-to-be-needless.md) has replaced it.

**Found by:** The author of operations-43, by reading. The reviewing model of the first fix suspected the case of the hung log.

## How it showed
The author of [operations-43](operations-43-a-recovery-ends-an-outage-too-early.md) suspected it, and two scripts showed it. Site B caught up after an outage, and every partition committed
its `Close`. The witness died or was cut off before it could release the grant, and both sites went on to commit transfers. Site B then fell behind again, and site A was lost while B caught up.
Every disk of site B was intact, and yet the recovery went back to the first outage, and lost all that both sites had saved since. The verdict warned of a loss.

## Cause
A node deleted its fallbacks only when it heard of a release, or of a grant that began a new outage. There were two ways to get a new grant within the old outage. A recovery continues the outage
of any grant that is not released. And a witness that comes back renews the grant if it reaches only machines that do not hold every partition, because it cannot see every `Close`.
A fallback is never replaced within one outage, so the old ones stayed.

## The first fix, which has been removed
A data node takes the outage to be over once its own and its peers' statuses show that every partition has committed the `Close` of its grant. That is the evidence on which the witness
releases a grant. The node deletes its fallbacks, and makes new ones under the next grant, whatever outage that names.

A `Close` can also commit in one site, under a renewed grant. That does not mislead a node, because the heartbeat that reports it carries the renewed grant, whose number is higher.

We considered mending the recovery's plan instead, but that would have left the witness's renewal.

## What the first fix left open
A node that dies between the last `Close` and the next heartbeat keeps its old fallbacks. We first thought that this mattered only for a transfer which committed in that moment. That was wrong.

With six machines a site, those that hold the last partition see its `Close` and delete their fallbacks, while the others wait for a heartbeat. Suppose that the site dies then, and that the next grant continues the outage.
In the next catch-up, some partitions have fallbacks from before the first outage, and others only from before the second. If the serving site is lost during that catch-up, the recovery is refused because money would not add up,
although every disk of the surviving site is intact. Even what both sites saved before the first outage must then come from a backup.

By reading, the fix made this case worse, because every node used to keep its old fallbacks, and the recovery went back to those. But that needed no coincidence within one heartbeat.
The recovery cannot mend it, because the states that would fit together are gone. A node would have to learn, before it catches up, that its fallbacks are from before a grant which every partition has closed.

The first fix also caused a loss of its own, which its reviewing model suspected and a script has since shown. The last `Close` commits in site A alone, under a renewed grant. Site B's logs hang, and its nodes copy
every partition's checkpoint before they die, so they never store the renewal. At their next start they find every `Close` of their stored grant in their own checkpoints, and delete their fallbacks.
If site A is lost, the recovery is refused.

## Three attempts that failed
We tried three rules in `Replicator::fallbacks`, and kept none. In each, a node that sees in the statuses that every partition has committed the `Close` of grant N deletes the fallbacks from before it,
even if it already knows of a later grant. None relies on the witness's word. Each made the script of this bug pass in 8 of 8 runs, so **that script alone does not show that a fix is right**.

| Rule | Result |
|---|---|
| 1. Any data node's status counts, at any time | No script broke it, but it is unsafe by reading. A `Close` can commit in one site under the renewed grant, so it does not prove that the other site has caught up. And a node that hears the last status after it has replaced a checkpoint deletes the only fallback that fits |
| 2. The same, but only until one of the node's own logs has the `Open` of a later grant | No script broke it, but it is unsafe by reading. The first objection stands, and each node decides by whether a heartbeat or an append reaches it first. A site whose fallbacks were all of one age can end up with two |
| 3. As 2, and only statuses from the node's own site count, which does prove that the site has every `Close` | **It caused a new failure, and left the old one.** See below |

The new failure needs no lost heartbeat. Site B dies as soon as site A has logged the last partition's `Close`, and the grant is renewed. When site B returns, only the machines of that partition get entries, and then site A is lost.
Under rule 3 the recovery was refused in 1 of the 5 runs that finished, and the same seed passes without the rule. We take it that those machines got the `Open` first and kept their fallbacks, while the others deleted theirs, but did not trace it.
The old failure remained in 6 of 6 runs if the machines that had missed the news started three seconds before the others.

Rules 1 and 2 passed the runs of those two scripts that we let finish, two or three of each. They also passed 6 of 6 runs of two scripts that cut some of site B's machines off from one part of the cluster as they returned.
We did not check that these two reach the order of events that we fear. Three more scripts never got through their setup. We ran no random seeds with any of the rules.

We also considered two changes, and built neither.

- The witness could refuse to renew a grant until it hears from every partition. That narrows the window and costs availability, but the witness can still renew on a status from just before the last `Close`, which a node of site B has seen commit.
- A node that has seen every `Close` could raise `Grant::first` and pass that on. The news can then arrive in the middle of the next catch-up, with the same effect as in rule 1.

The common fault is that each node deletes on evidence that its neighbours may get later or never.

## Fix
The machines no longer need to agree. The rule of the first fix is gone, and only a release makes a node delete its fallbacks. A fallback is named after the grant under which it was made, and a
replica makes one under each new grant, before it first replaces its checkpoint. The recovery takes a copy that it cannot use back one fallback at a time.

Consider the last moment at which the site had every commit. Its disks then added up. Anything that the other site commits alone afterwards needs a later grant, and a replica hears of that grant before it has a
checkpoint that depends on such a commit, as the fallbacks have always assumed. So each replica still has its checkpoint of that moment, with at least its log of that moment, as its present copy or as a fallback.
The plan gives up a copy only if it does not fit the longest logs that are left. While every replica is at that set or later, the set's own copies fit, so the plan never goes beyond it.

Three details follow from having several fallbacks.

- A conversion deletes the fallback that it puts back and the later ones. The older ones stay, because a second recovery may have fewer survivors.
- A recovery's grant is later than every fallback's. A node with a hung log can have a fallback of a grant that no survivor has stored.
- A replica that lost its log can have an empty fallback after a useful one. The plan tries the empty one last.

We did not make returning machines wait for each other. They would have to wait for dead machines too, and one that has deleted its fallbacks cannot get them back.

## Tests
Without any fix, the scripts `holder_is_lost_after_a_recovery_of_a_grant_that_was_closed_but_not_released` and `holder_is_lost_after_the_witness_has_renewed_a_closed_grant` each lost entries
that both sites had saved in 6 of 6 runs. The scripts below were run with the first fix, and then with this one. All but the last have six machines a site.

| Script | Refused with the first fix | Failed with this fix |
|---|---|---|
| `site_dies_before_it_hears_that_the_last_partition_has_closed_the_grant` | 3 of 4 | 0 of 12 |
| `machines_that_missed_the_last_close_return_before_the_others` | 4 of 4 | 0 of 12 |
| `only_the_machines_that_missed_the_last_close_get_entries` | 4 of 4 | 0 of 12 |
| `holder_is_lost_after_a_closed_grant_has_been_renewed_twice`, which needs the second of three fallbacks | 4 of 4 | 0 of 12 |
| `only_some_machines_get_entries_after_a_close_that_committed_in_one_site`, the case that broke rule 3 | 0 of 4 | 0 of 12 |
| `site_copies_checkpoints_while_its_logs_hang_and_then_restarts` | 3 of 4 | 0 of 12 |

A script in which only the machines that had heard the last `Close` got entries passed with both fixes, and was not kept. An earlier one killed the witness, and started it again once site B had died.
It showed nothing, because a witness that has restarted gave no grant while site B was down.

`each_renewal_adds_a_fallback_and_a_recovery_keeps_those_before_the_one_that_it_uses` tests the real files, and `a_copy_goes_back_to_the_newest_of_its_fallbacks_that_adds_up` and the two tests after it test the plan.
Three plants each break one of the rules, and their scripts caught them in 2 of 2 runs. The other scripts about fallbacks and recoveries passed, as did 200 random seeds, and 100 more with six machines a site.
Only two of those seeds put a fallback back. The 23 tests of recoveries on real processes passed, but none of them renews a grant on purpose.

## Cost
A site that is catching up stores up to one more checkpoint and log for each partition at each renewal or recovery, until the release. **Nothing limits their number,** because any of them may be the one that is needed.
A renewal usually needs a partition that has waited out the hold-down and logged its `Close`, and a fallback holds only what the node had written anyway. Evicting the site stops the renewals. A false witness can cause them at will.
The log's writes wait for the copy once under each grant, and a recovery reads every fallback. Fallbacks also stay while the witness is away after a catch-up. None of this was measured.

The stored plan names each fallback's grant, so the data directory's format is now 16. The peers' protocol is unchanged.

## Review
A second model read the first fix, and suspected the case of the hung log.

A testing model who did not write the fix read it, and ran it on real processes with six machines a site and two partitions. One partition stayed behind while the other's link failed, until each replica had four fallbacks.
The recovery took the third, which was the newest that fitted. It did so too when it was killed six times during the conversion, and a second recovery with fewer survivors took the first. Each time, every transfer from before
the verdict's time was kept, every balance followed from the kept transfers, and `verify` passed once site A was back. No run on real processes had the witness miss the last `Close`.

The testing model found one new bug, [operations-66](operations-66-a-fallback-keeps-epochs-that-were-given-up.md), which is fixed. The changed tests and simulator rules are as strict as before: they follow the new layout, the known issue's script
moved unchanged, and the plant that was removed belonged to the rule that was removed.

The testing model also measured the cost, with 5,000 accounts.

| The link | What each machine of site B kept |
|---|---|
| It fails three times while one partition cannot catch up | One more fallback each time, of 30 to 42 MB for a partition |
| It fails three more times after `evict b` | No more. All were deleted after `evict b --undo` |
| With three machines a site, it fails six times, each just as site B gets a vote | At most four fallbacks and 121 MB, of three grants. Releases deleted them |

A fallback is made only when a checkpoint is replaced, so the fallbacks cannot grow faster than the node writes its log and checkpoints. They grow only in the site that is behind, and the runbook's way out works. The testing model
therefore judged this a cost and not a bug. By reading, a recovery holds the entries of all of a machine's fallbacks in memory at once. That was not measured, and nothing was run at full size.
