# security-635: One operator could still stop a healthy ledger, and a confirmation used up the allowance

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs and by reading. The model that fixed it found the last two rows.

| How it showed | Cause | Fix |
|---|---|---|
| Under the two-person rule, one key evicted site B, and revoked the witness and a1 with `--force`. Only new certificates ended the outage | The witness never counted, and nobody asked whether the ledger could serve | [Decision 720](../decisions/720-one-operator-revokes-only-a-spare-node.md) |
| Amid a rotation, one key revoked every node's new certificate | Only the certificates of open links counted | So does the one that a node shows when it is dialled |
| An operator who had only confirmed another's revocations could revoke no operator for a day | They bear the second operator's stamp | The policy lists them as `confirmed` |
| Once a dead node's key was revoked, no running node's could be | It counted as the one data node | One revoked data node that has stopped does not count |
| A second operator whose host knew a later generation was refused too | The first one's range did not cover it | Two revocations by name agree, until the first has been made |
| With the rule off, a machine without a replica answered `second_operator_required` | It could not know the rule | It asks the ledger |
| The audit log could say "has confirmed" of a revocation that was then refused | The note came before the last check | It is made with the change |
| Any number of running machines could be revoked at a node that saw them as down, if each had once replaced another | They passed for the machines that were replaced | One counts while it shows that certificate |
| A revocation that left a majority, but no wide quorum, needed no `--force` | The check was older than wide quorums | It demands both |

## Tests
These failed without the fix. All but the last run real processes. No test covers the early note.

- `one_operator_cannot_stop_the_ledger_with_an_eviction_and_revocations`
- `one_operator_cannot_revoke_the_new_certificates_of_a_rotation_one_by_one`
- `neither_a_confirmation_nor_a_dead_nodes_revocation_keeps_an_operator_from_revoking_a_key`
- `two_operators_agree_on_a_revocation_by_name_although_their_hosts_know_other_generations`
- `a_machine_without_a_replica_demands_a_second_operator_only_under_the_rule`
- `one_operator_cannot_revoke_replacements_that_only_seem_to_be_down`
- `a_majority_that_is_no_wide_quorum_does_not_make_a_revocation_safe`

## Cost
A stolen key of a node that the ledger cannot spare needs two operators, and so does the witness's while one site serves alone. A node's revocation waits for every node's answer, for up to 1.5 s.
A restore or a backup keeps no `confirmed`, and nodes of the release before ignore it.
