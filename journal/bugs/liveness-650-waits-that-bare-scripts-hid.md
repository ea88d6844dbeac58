# liveness-650: Scripts that ran with bare majorities hid five waits

**Status:** Open. They are costs of [wide quorums](../decisions/530-wide-quorums.md), and no fix was tried. None was run on real processes.

**Found by:** A reviewing model saw that 76 scripts never ran with the quorums that we ship. The simulator then showed the waits.

## The waits
| Faults | Expected failure |
|---|---|
| A lone site is cut from the witness, and loses its leader | `lone_site_that_is_cut_from_the_witness_loses_its_leader` |
| A lone site's third machine restarts while the witness is down | `lone_site_gets_a_machine_back_while_the_witness_is_down` |
| A site dies just after a learner of the other has got a dead machine's vote | `site_dies_just_after_a_learner_of_the_other_has_got_a_vote` |
| A reverted leader leaves two uncommitted branches on three replicas each. With every fault healed, the status asks an operator to choose | `two_uncommitted_branches_of_a_reverted_leader_need_no_operator` |
| A cut leaves a learner of the witness's side on the other side | None. `replay_of_a_recovery_after_a_move_gives_the_same_voters` shows it in its trace, with `--wide-quorums` |

## The check of safety
`scripts_for_bare_majorities_are_safe_with_wide_quorums` runs those scripts in seed 0, with each placement of the roles. The one that ends in two branches runs in its expected failure, which a broken invariant would break too.
None of the 128 runs broke an invariant or a promise.

At first a script ended when a transfer did not settle on a bare majority, so most never got to their faults. It now goes on, and from there only the checks of every run judge it, and not its own.
If it waits or misses its situation, the faults are healed and the final checks follow. Three scripts meet a wait in a check of their own, and are listed with its text.

**Its limits:** only 8 runs follow their script exactly, and 57 end early. A transfer that does not settle delays the next fault by eight seconds, which changes what a revert tests.
