# 165 A model's review of upgrades and of certificates' generations

A model that wrote neither read both ([decisions 135](../decisions/135-the-log-alone-sets-the-rules.md) to 138, 148 and 149), and tried them on labs of real processes.
The new program was a dev build, on an overloaded machine, so no time here is a measurement.

## Upgrades
`d1827beb` made the data. No answer was lost or changed, and nothing was moved to `damaged/` in the two runs that looked.

| Run | Result |
|---|---|
| A replaced node and witness, an added machine, site B down, and then all killed. One node stayed on the old program. After the switch, one had an old disk and one was wiped | 434 answers were unchanged, until the switch added to the audit log. `upgrade` refused while the old node ran. The old program refused a migrated directory |
| 8,000 transfers a second from the old `bench`, a cut link, and all killed just after a machine was added. `migrate` was killed at several points, once at `16 to 17`. Then an old disk, a wipe, an incremental backup on the old one, and a restore | No violation in 1,038,861 transfers, and `verify` found it sound. `bench` still exited with 1: it fell behind in the outages, and could not read the switch's audit entry. docs/upgrading.md names that limit |
| The old `recover` was killed with every survivor sealed | `migrate` refused them. The old program finished, and 306 answers were unchanged after the migration |
| The same, with only some sealed | **Neither program could recover:** [storage-50](../bugs/storage-50-a-migration-strands-a-recovery.md), open |

The frozen answers have every account, transfer, change, cut-off and audit entry, and no page is cut short. The test compares every field, times included, but for `message` and `evicted`.
It follows each feed cursor to the end. It took any failure of the revoked member for a revocation, so we made it demand `certificate_revoked`.
All `frozen::` tests passed with the clock in 2052. Their certificates are not valid before 7 January 2027.

`drill upgrade` was changed to time the switch at the node after it had missed its limit, as decision 135 says. That is less strict than timing the command.
Our three switches took 116, 168 and 187 ms at the node, so a release build on a quiet machine has yet to show the 50 ms.

## Certificates
A revocation by name covered every certificate that we tried: another host's that no node had seen, those of `d1827beb`, and those from before a migration, a recovery and a restore.
Stored revocations survived all three. A restore takes back those made after its backup, as docs/security.md says, even if the host's `issued/` records them.

We fixed three bugs: [security-63](../bugs/security-63-a-rotation-leaves-an-old-certificate-valid.md), [security-64](../bugs/security-64-a-stale-file-gives-a-revoked-certificate.md) and
[security-65](../bugs/security-65-revoking-a-misspelt-name-succeeds.md).

For the runbook's step, all seven certificates expired in a running lab, three of them after an earlier rotation. `status` named the cause. The ledger was `normal` 8 s after `certs rotate`, with no restart.
A lab needs no `pack` or `install`, so we did not run those.

The shortened docs/security.md had lost three facts, which we put back: an operator's calls get `retry` while the log is behind, connections end when a certificate expires, and an unfinished
revocation of a node is in force at the others. docs/deployment.md had lost no step or limit.

## Changed tests
Each test that the certificates' commits changed is as strict as before, or follows a deliberate change: a restore gives valid certificates where it used to refuse, a colleague's backup is accepted
unless it is revoked, and a connected bank needs `--force`. The store's test of a rolling change of format went with that mechanism.
The frozen feed's last page is compared by its cut-off and not by its cursor's bytes, which may change as long as every old cursor works.
