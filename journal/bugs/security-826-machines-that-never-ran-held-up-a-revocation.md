# security-826: Machines that never ran kept a revocation from succeeding

**Status:** Fixed from rules 8 ([security-888](security-888-old-nodes-obeyed-a-revoked-operator.md)).

**Found by:** The model that wrote [decision 720](../decisions/720-one-operator-revokes-only-a-spare-node.md), which left it.

## How it showed
One operator added eight machines over HTTP, and started none. From then on `certs revoke` exited with 1, also for that operator's own key, and so did `limits set`. Both changes were in force.

## Cause
The commands wanted a majority of all machines.

## Fix
A majority of the witness and the machines with a replica is enough too. A missing machine is left out of a caller's revocation only if a status lists it without a replica, and no node that answered has met it.
Such machines may run after all, behind a cut. So a node that is out of touch now needs both majorities before it acts for an operator, or the witness and two machines of one site that have a replica. The command still waits its 4 s.

A first version also left out the machines that a status did not list, which three tests with scripted nodes caught.

The revocation of a node's key still waits for every machine that is not named with `--stopped`. One that has just been installed could be deceived by that key.

## Tests
`machines_that_an_operator_adds_and_never_starts_do_not_hold_up_its_revocation` runs real processes, and failed without the fix. So did `machines_without_a_replica_do_not_vouch_for_an_operator`.
On a lab with 56 such machines, and all six true ones told to leave, a revocation took 9 s. The ledger served throughout, and after a power loss.

## Cost
If some machines have no replica, a node that is out of touch refuses operators in a few more cases.
