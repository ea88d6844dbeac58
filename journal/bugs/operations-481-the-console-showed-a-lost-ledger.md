# operations-481: The console showed a lost ledger as current, and did not follow the machines

**Status:** Fixed.

**Found by:** A model acting as a tester, in a browser against a lab.

## How it showed
After a restore, a running console said "No node answers. The cluster is down". Restarted on the same port, it gave the open tab a live, green page with the lost ledger's audit entries, and without the new ones.
A replaced machine could not be chosen as the viewpoint. A new test also showed a revoked certificate being told that the cluster was down.

## Cause
The page remembered audit entries and cut-offs by their numbers, which a later ledger uses again. The proxy took every refusal for silence, and read the machines' addresses only at its start.

## Fix
The page loads itself anew when the ledger ID of its views changes, so no cache can be forgotten. The proxy passes on a data node's word that the ledger is replaced or the certificate revoked. The first hides any old machine that still answers.
It takes new addresses from the data nodes' statuses, and never from the witness's.

## Test
`test_a_tab_that_outlives_its_ledger_says_so_and_then_forgets_it`, `test_a_machine_that_is_replaced_can_be_chosen` and `test_a_viewer_sees_the_console_until_the_certificate_is_revoked`. Each failed without the fix.

## Cost
The proxy parses each node's status at every refresh.
