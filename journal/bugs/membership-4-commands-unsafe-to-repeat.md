# membership-4: `machines add`, `replace` and `remove` were not safe to run again

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
An `add` that was repeated while the new machine restarted revoked the certificate that it had installed. A repeated `replace` replaced the new machine too.
A `remove` that was repeated after the cluster file had been refreshed failed, and left the certificate valid.

## Cause
The commands took "not up at this moment" for "not installed yet", and knew a machine only through the cluster file.

## Fix
Issuing a new machine's first certificate leaves a record in `issued/`, with the certificates to revoke and the machine that it replaced. A later run finds the
record, repeats the same change, and revokes only those. `remove` revokes the certificates of a name that neither the file nor the cluster has any more.

Checking only that the certificate's file exists was not enough: a replacement inherits its predecessor's file.

## Tests
`a_change_that_is_run_again_finishes_its_work_and_undoes_nothing` failed on the earlier program with "a4 is locked out". Its later steps were not seen to fail
separately. In the reproduction, a4 keeps its certificate and a1's is revoked.

## Cost
A second replacement at one address has the same arguments as a repetition, so it needs `--again`. The Rust client's `machines::replace` has that argument too.

## Review
A second model read the three commands for an interruption at each step, and for records that a restore might carry into a new ledger, and found nothing. Nothing new was run.
