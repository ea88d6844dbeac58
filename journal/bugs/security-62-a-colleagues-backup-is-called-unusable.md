# security-62: Another operator's sound backup "cannot be restored"

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
`backup check --as bob` on Alice's backup reported a defect, and named her only by a serial number.

## Cause
Only the caller's own certificate was tried.

## Fix
Any operator's certificate on the host is accepted if the running cluster has not revoked it. We did not accept it without that: the thief of a revoked key could forge a backup (security-7). The command then exits with 2, names the signer, and gives the `--signer` to add.

## Tests
`a_forged_backup_is_refused_and_no_later_backup_builds_on_it`

## Cost
A restore of a colleague's backup still needs `--signer`, since the old cluster has stopped.
