# liveness-650: Scripts that ran with bare majorities hid five waits

**Status:** Open. They are costs of [wide quorums](../decisions/530-wide-quorums.md), and each guards a transfer.

**Found by:** A reviewing model saw that 76 scripts never ran with the quorums that we ship. The simulator then showed the waits.

## The waits
| Faults | Expected failure |
|---|---|
| A lone site is cut from the witness, and loses its leader. This no longer waits, because [the other site takes over](../decisions/1020-a-handover-is-an-election.md) | `lone_site_that_is_cut_from_the_witness_loses_its_leader` |
| A lone site's third machine restarts while the witness is down | `lone_site_gets_a_machine_back_while_the_witness_is_down` |
| A site dies just after a learner of the other has got a dead machine's vote | `site_dies_just_after_a_learner_of_the_other_has_got_a_vote` |
| A reverted leader leaves two uncommitted branches on three replicas each. With every fault healed, the status asks an operator to choose | `two_uncommitted_branches_of_a_reverted_leader_need_no_operator` |
| A cut leaves a learner of the witness's side on the other side | `cut_leaves_a_learner_of_the_witnesss_side_on_the_other` |

Seeds 6 and 12 of `reverted_machine_is_on_both_sides_of_any_cut`, and of its variant with an excused learner, also end in two branches with `--production-roles`. The tests run only seeds 0 to 5.

## Why they must stay
In each row, the second set must be able to commit, and shares one machine with those that wait. Let it settle a transfer, and revert that machine with its memory. Those that wait then see just what they see in the harmless case.

| Those that wait | The other set | It must commit because |
|---|---|---|
| a2 and a3 of a lone site, without the witness | a1, a2 and the witness | A lone site outlasts the death of a3 |
| b1, b3 and the witness, before b2 is excused | Site A, b1 and b2 | The ledger outlasts b3 and the witness |
| a1, a2 and the witness, with a3 across the cut | a1, a3 and site B | The ledger outlasts a2 and the witness |

We weighed these smaller ways out, and built none:
- **Excuse a lone site's dead machine.** a2 and a3 would then need no witness. But a1 could no longer return from a cut and stand in for a2, so it trades one wait for another. It would also help only while the whole other site is in contact.
- **Let the restarted a1 poll only a2 and a3.** It may have an old disk. With a2 reverted, only the witness knows of the transfer, and it costs little to start one.
- **Excuse b2 before b3 has its vote.** Until then, an excuse would leave no quorum without the witness. So the witness's death would stop the ledger instead. The vote moves after 430 ms, and the excuse two entries later.
- **Choose a branch that no wide quorum has.** Let a2, a3 and b2 have the forgotten one. Had b1 been reverted with the leader, that branch could be committed, and the logs would be the same. The operator's way announces a possible loss, and an election would hide it.

## The ways out, on a lab
| Wait | The status waits for | Way out | Served after |
|---|---|---|---|
| Cut from the witness, and a1 dead | *a1, witness to come back* | Repair the link | 0.3 s |
| a1 restarts without the witness | *witness to report* | Start a witness, which was empty | 0.3 s |
| b2 is cut off, and site A dies 0.2 s later | *a1, a2, b2 to come back* | Repair the link | 0.2 s |
| The same, but b2 has crashed | The same, and once b2 runs, *a1, a2, a3 to report* | Start both | 0.3 s |
| A learner across the cut | The other side *to come back* | Repair the link | 0.2 s |

Every outcome and balance was checked afterwards. A lab cannot revert a process, so the way out of two branches was not run there.

## The check of safety
`scripts_for_bare_majorities_are_safe_with_wide_quorums` runs those scripts in seed 0, with each placement of the roles. The one that ends in two branches runs in its expected failure, which a broken invariant would break too.
None of the 128 runs broke an invariant or a promise.

At first a script ended when a transfer did not settle on a bare majority, so most never got to their faults. It now goes on, and from there only the checks of every run judge it, and not its own.
If it waits or misses its situation, the faults are healed and the final checks follow. Three scripts meet a wait in a check of their own, and are listed with its text.

**Its limits:** only 8 runs follow their script exactly, and 57 end early. A transfer that does not settle delays the next fault by eight seconds, which changes what a revert tests.

Each of the 76 was later run unchanged with wide quorums. Three pass in six seeds, and now always use them. The other 73 miss their situation, or meet one of the waits.
