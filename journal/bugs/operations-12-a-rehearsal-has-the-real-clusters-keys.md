# operations-12: A rehearsal's machines got keys that were valid in the real cluster

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
After `restore --succeeds --rehearsal`, the real a1 accepted the key of the rehearsal's a2. The real `issued/` did not list that certificate, so `certs revoke --node` would
have missed it. By reading, a member whose client reached the rehearsal would also have taken its greater ledger ID for a restore.

## Cause
The fix of operations-2 added `--rehearsal`, which kept the old certificate authority as a real restore does.

## Fix
A rehearsal reads the old authority, which shows that its key is at hand, and then creates its own. The command no longer advises telling the members to resend.

## Tests
`a_rehearsal_has_no_certificate_that_the_real_cluster_or_its_members_accept` failed with "a1 takes the rehearsal's a2 for its peer".

## Cost
A member cannot practise with its real certificate.
