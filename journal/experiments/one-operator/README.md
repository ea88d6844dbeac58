# Less power for one operator

Each patch makes one expected failure in `operators.rs` pass, on real processes. Neither is gated by the rules, as a real fix would have to be.

| Patch | It cures | Why it was not kept |
|---|---|---|
| `a-fourth-suspension-is-grave.patch` | [security-827](../../bugs/security-827-one-operator-suspends-every-member.md) | The same operator then blocked the other members' accounts. After its three suspensions, another operator could suspend nobody without a proposal, which a thief can cancel |
| `a-replacement-takes-two.patch` | [security-893](../../bugs/security-893-one-operator-replaces-an-absent-machine.md) | A later version of it is the fix. At the time: one operator can no longer replace a dead machine. It breaks `one_operator_can_replace_dead_machines_and_a_replacement_that_never_ran` and `a_second_operator_confirms_a_replacement_whose_revocation_was_refused` |
