# operations-101: The advice after a restore could pay twice

**Status:** Fixed.

**Found by:** [A model's review](../reports/164-review-of-the-fixes-to-recovery.md).

## How it showed
`meridian restore` and the operations guide told the members to resend everything since the backup. That includes a declined transfer that they had replaced, as in [operations-95](operations-95-the-runbook-could-pay-twice.md).

## Fix
Both point to the steps for a change of ledger, which use such IDs up first.

## Tests
Only words changed. The example in docs/ledger-change.md runs those steps after a restore.
