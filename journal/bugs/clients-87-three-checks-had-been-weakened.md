# clients-87: Three checks had been weakened

**Status:** Fixed. They are the tests' faults, and the stricter checks have found none in the product.

**Found by:** Models that read the changes to the tests.

| What was lost | Now | Test |
|---|---|---|
| The load generator took a response without a body or a length for a broken connection, and retried | It is a wrong answer, and so is a gRPC reply that the generator's own client cannot read | `a_response_without_a_body_is_a_wrong_answer_and_not_a_broken_connection`, and the same for a length |
| No run under load used the Rust client's stream | Every eighth bank does, in each benchmark and drill over gRPC. An option would have left the drills without it | All of those |
| The checker took `approval_required` for an unknown outcome | Only an operator's grave act may get it, only while the rule can be on, and that attempt must have no effect. The checker still does not know which acts were approved | `only_an_operators_grave_act_under_the_two_person_rule_needs_an_approval_and_it_does_nothing` |
