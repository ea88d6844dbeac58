# security-50: `certs revoke --superseded` succeeds and leaves the old certificate valid, if the last rotation was at another admin host

**Status:** Open.

**Found by:** A tester who reviewed the fixes of the operator's tools, on real processes.

## How it showed
Member 7's certificate was rotated at one admin host, and later at another. `--superseded` at the first exited with 0, and the superseded key then settled a transfer, in 2 of 2 runs. At the second host, the command revoked it.
It did the same before [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) was fixed.

## Cause
The command takes the certificate in this host's files for the newest, and revokes those from before it.

## Fix
None. Certificates are issued offline, so neither this host nor the nodes need have heard of the newer one. A range that ended at the present would revoke the one that the member is meant to use. Refusing when
nothing is left to revoke would also refuse a command that must be run again. The operator would have to name the certificate to keep, and we have not tried that change of the interface.
The first host and the nodes hold the same in two histories: with the other host's rotation, which the member has not used yet, and without it. In the second the command must keep the certificate, so it does in the first.
It now names the certificate that it keeps, which is no fix. Finish a rotation at the host where it was begun, or use `--serial`.

## Tests
`a_rotation_can_be_finished_at_another_admin_host` is expected to fail.

## Cost
None, since the bug is not fixed.

## Review
A reviewer ran the test, which fails with the expected message. There is no fix to review.
