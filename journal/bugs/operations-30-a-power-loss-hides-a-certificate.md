# operations-30: A power loss at the admin host could lose the record of a certificate that had been handed over

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
On the faulty disk, `certs issue --member 7` succeeded, and the power was cut. `issued/` then had no copy of the certificate. That directory is how a revocation by name finds a holder's certificates.

## Cause
The copy was written without an fsync, like the holder's own files. Those can be issued again, but the copy cannot.

## Fix
The copy is synced before the holder's files are written.

## Tests
`test_a_certificate_that_was_issued_just_before_a_power_loss_can_be_found_to_revoke_it`, in `testing/faultdisk`, found no copy.

## Cost
Three fsyncs for each certificate.

## Review
A second model read the change. Both ways of issuing sync the copy and `issued/` first. If the call had to create `issued/`, the directory above was synced only when the cluster file was saved. That covered every command that succeeded, but an interrupted one could leave
the holder's files without a record. That directory is now synced first too. `test_the_first_record_of_a_certificate_is_durable_before_the_holders_files_are_written` found no copy without that.
A third model read that change, and saw both tests pass.
