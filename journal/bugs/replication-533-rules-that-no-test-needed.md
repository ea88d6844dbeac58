# replication-533: Some safety rules had no test that needed them alone

**Status:** Partly fixed. No rule was found to be wrong.

**Found by:** A reviewing model, in [report 123](../reports/123-review-of-the-tests-that-the-fixes-changed.md).

| Rule | Now |
|---|---|
| `Retire` | Its switch no longer removes anything else, and `replaced_node_starts_again_beside_its_successor` fails without it |
| `IncarnationOrder` | Data nodes order incarnations by their claims, which `RefuseClones` tests. The rule's own part is the echo at the witness. `a_late_heartbeat_does_not_take_the_witness_back_to_a_process_that_has_ended` needs just that |
| The comparison of a peer's name, and a backup's ignoring of the witness's policy | `a_nodes_key_answers_only_for_the_exact_spelling_of_its_name` and `a_backup_has_the_data_nodes_revocations_and_not_the_witnesss`. Each fails without its comparison |
| Eleven rules that [wide quorums](../decisions/530-wide-quorums.md) now hide | Their scripts show the harm only if those are removed too. Scripts with one more fault were not written |
