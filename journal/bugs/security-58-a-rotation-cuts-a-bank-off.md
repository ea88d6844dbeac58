# security-58: The end of a rotation cuts off a bank that uses its old certificate

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
`certs revoke --member 7 --superseded` succeeded while the old certificate was connected.

## Cause
Only nodes' certificates were checked for use.

## Fix
The command asks the nodes, and refuses without `--force`: [decision 149](../decisions/149-node-certificates-last-a-year.md).

## Tests
`a_rotation_is_not_finished_while_the_bank_uses_its_old_certificate`, and `rotateAMember` in the Go checker.

## Cost
A bank that has only replaced its files must reconnect, or the operator forces it to.
