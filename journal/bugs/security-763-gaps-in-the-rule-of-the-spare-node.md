# security-763: One operator could still revoke nodes that the ledger cannot spare

**Status:** Fixed.

**Found by:** A model acting as a tester of [decision 720](../decisions/720-one-operator-revokes-only-a-spare-node.md), on labs.

A node that did not know whom a revocation hits took it to hit nobody.

| How it showed | Cause | Fix |
|---|---|---|
| One key evicted a site, and revoked the witness while that restarted. The ledger stopped | A machine that had once replaced another passed for its predecessor whenever it was down | It does so only until it has linked, or the policy has the range that precedes its first certificate |
| Amid a rotation, one key revoked six new certificates at a node that was cut off for 1.5 s | That node knew only the old ones | A named node that does not answer counts as hit. If its known keys are revoked already, the ledger must still be able to serve without it |
| A replaced dead machine kept one operator from revoking the witness, against the manual | Its old key counts as a revoked node's until the replacement runs | The manual says so now. The refusal guards the ledger: one key could otherwise revoke a node, replace it, and then revoke the witness too |

## Tests
These run real processes, and failed without the fix:

- `one_operator_cannot_revoke_a_needed_replacement_while_it_restarts`
- `one_operator_cannot_revoke_the_new_certificates_of_nodes_that_do_not_answer`

`a_replacement_from_before_a_recovery_has_a_certificate_once_it_has_linked` covers the link, and
`one_operator_can_replace_dead_machines_and_a_replacement_that_never_ran` what must stay possible. No test covers the refusal for a silent node whose known keys are revoked.

## After a recovery or an upgrade
Found by reading. The range bears a mark made from the ledger's ID. A replacement from before a recovery, one made for a recovery, or one by a release without marks has no range that a node can recognize.
If it had been down ever since the asked node started, it still passed for its predecessor, and one operator could revoke it unchecked.

The exemption now needs evidence: this process has been linked to the predecessor, or no partition needs the machine. Any other counts as hit, so the ledger must be able to spare it.
Demanding the mark in the request would not have helped, since anyone can compute it.

`one_operator_cannot_revoke_needed_replacements_that_have_been_down_since_a_recovery` runs real processes, and failed without the fix.
On a lab, one operator still replaced all four machines that a recovery had lost.

## Cost
If a node has linked with its new certificate and then stops, the end of its rotation needs a second operator, or waits until it answers again.
So does the replacement of a machine that no running node has been linked to, while the witness or two data nodes are revoked or replaced, and not yet back. For the witness, one such node is enough.
