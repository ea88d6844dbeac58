# security-49: `certs revoke --superseded` shut out four nodes without `--force`, if another admin host had issued their certificates

**Status:** Fixed.

**Found by:** A testing model who reviewed the fixes of the operator's tools, on real processes.

## How it showed
The certificates of site B and the witness were rotated at one admin host. The next rotation was begun at another, which could not reach those nodes. Before the new files were installed, `--superseded` revoked the
certificates that they were using, and the sites lost each other, in 2 of 2 runs. With a complete `issued/`, the command refused. Before [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) was fixed, it did no harm.

## Cause
A node that does not answer counted as using only the certificates in the local `issued/`, which were revoked already. The range also covered the one that it was using. The nodes make no check of their own for `--superseded`.

## Fix
Such a node also counts as shut out by any number that names it and is not revoked yet, which includes a range.

## Tests
`a_node_that_does_not_answer_counts_as_using_a_certificate_from_another_admin_host` failed without the fix. The testing model's script no longer shows the bug.

`a_revocation_that_would_stop_the_ledger_needs_force` failed once meanwhile, for a reason of its own. Its last step stops the ledger and then ran `certs list`, which the nodes answer for only half a second more.
It now reads their policies from their disks, and demands that one has all four revocations, where any one revocation used to do.

## Cost
None that we know of.

## Review
A testing model who did not write the fix read it and reran the script on real processes, which no longer shows the bug. The change can only add refusals, and `--force` overrides them.
The change to `a_revocation_that_would_stop_the_ledger_needs_force` is justified, and it is stricter: it demands four revocations on a disk, and still checks that there is none before.
