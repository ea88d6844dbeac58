# security-50: `certs revoke --superseded` succeeds and leaves the old certificate valid, if the last rotation was at another admin host

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of the operator's tools, on real processes.

## How it showed
Member 7's certificate was rotated at one admin host, and later at another. `--superseded` at the first exited with 0, and the superseded key then settled a transfer, in 2 of 2 runs. At the second host, the command revoked it.
It did the same before [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) was fixed.

## Cause
The command took the certificate in this host's files for the newest, and revoked those from before it.

## Fix
The operator names each certificate to keep, with `--keep`. `certs rotate` prints the whole command. Without `--keep`, or if it does not name this host's newest certificate, the command refuses and revokes nothing.
Otherwise it does exactly what it did before. The rotation can be finished at the host that began it, or made anew, or the old certificates can be revoked with `--serial`.

No fix can leave the command as it was. Certificates are issued offline, so the first host and the nodes hold the same in two histories: with the other host's rotation, which the member has not used yet, and without it.
In the second the command had to keep the certificate, so it did in the first. We also considered revoking up to any number that the operator gives, but a mistyped one would revoke the certificate in use, for good.

An operator who names a superseded certificate at the host that issued it is still obeyed, and the command says which one it has kept.

## Tests
`a_rotation_is_not_reported_as_finished_at_an_admin_host_that_has_missed_it` failed without the fix. It replaces the expected failure, and also runs the command that a rotation prints.
Every test and audit that finishes a rotation now passes `--keep`, and demands what it did before.

## Cost
The interface has changed. A script that uses `--superseded` alone exits with 2 until it adds `--keep`, for which `certs rotate --json` has the new field `serial`.

## Review
A testing model who did not write the fix read it, and ran the case that first showed the bug on real processes. The first host refused without `--keep`, with the other host's serial number, with both numbers, and with `--force`,
and revoked nothing. The second host's command then shut out both earlier keys, and the newest still settled a transfer. The commands that a rotation prints worked for a member, a signing request, an operator, a data node and the witness.
One serial number given twice for two holders was refused. The testing model found no bug that the fix brought.

The command said that a holder keeps the named certificate even if another host had revoked it. It now checks that before it revokes, and again in the nodes' answers.
`the_end_of_a_rotation_does_not_report_a_certificate_as_kept_that_another_host_has_revoked` failed without the second check.

The changed tests, `attack` and `upkeep` pass and demand what they did before. No script or guide still gives the command without `--keep`.
