# security-64: A former ledger's file gives a certificate that is revoked from the start

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
A host had missed a recovery, and a later revocation of a member. `certs rotate` exited with 0, and said that no node could be asked, although all had answered. The certificate got 401.

## Cause
Every error of the survey counted as being offline, also the one that says that the ledger has changed.

## Fix
That error stops the command, and names `meridian machines refresh`.

## Tests
`no_certificate_is_issued_with_a_cluster_file_that_the_nodes_show_to_be_a_former_ledgers`.

## Cost
None.
