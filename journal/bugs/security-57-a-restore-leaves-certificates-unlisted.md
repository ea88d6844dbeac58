# security-57: After a restore, certificates work that cannot be listed or revoked by name

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
After a restore from the vault, `certs revoke --operator bob` said that he had no such certificate, although it worked.

## Cause
Both commands read only `issued/`, which the vault lacks.

## Fix
A revocation by name needs no known certificate. A backup lists the certificates that its host and the nodes know of, a restore records them, and `certs list` asks the nodes too.

## Tests
`the_certificates_that_work_after_a_restore_can_be_listed_and_revoked`

## Cost
A misspelt member or operator is revoked with a remark, and not refused. An older backup lists nothing, so its certificates show only once they connect.
