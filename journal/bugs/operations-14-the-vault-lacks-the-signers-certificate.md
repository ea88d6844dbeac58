# operations-14: The offline files of the deployment guide were not enough for a restore

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
With only a backup and the files that the guide copies to the vault, `restore` refused for want of the signer's certificate. Its message did not name the way out.

## Cause
The fix of security-7 made a restore need that certificate, and the guide was not changed.

## Fix
The guide copies the operators' certificates to the vault. The message and docs/operations.md name `--any-signer`.

## Tests
`what_the_deployment_guide_puts_in_the_vault_is_enough_for_a_restore` runs the guide's own commands on a lab, and restores from the vault. It fails without the guide's new line.

## Cost
None.
