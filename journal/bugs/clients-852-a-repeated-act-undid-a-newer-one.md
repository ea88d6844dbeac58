# clients-852: After a restore, an operator's repeated command undid a newer restriction

**Status:** Partly fixed. The commands refuse the repeat. A program that sends no `Meridian-Ledger` is not stopped, for the reason in [operations-135](operations-135-a-resent-payment-reaches-another-bank.md).

**Found by:** The model that fixed [clients-813](clients-813-a-revision-was-used-again.md), by reading.

**How it showed.** A restore lost a block and a script's `accounts unblock --id`. An operator blocked the account again. The script was repeated, and lifted that block.

**Cause.** The ID was lost with its act, and the command took the new ledger's ID from the cluster file that the restore had rewritten. `members reinstate`, `accounts set-limit` and `members set-quota` share that code.

**Fix.** The rule for revisions now covers these IDs: after a loss they need `--ledger`, and are refused if a loss has come since that ledger. A block or a suspension needs nothing, and nor does an ID that the command has just made.

**Test.** `an_operators_repeated_command_does_not_undo_a_newer_restriction_after_a_restore`.
`an_operators_program_that_names_no_ledger_lifts_no_newer_block_after_a_restore` is expected to fail, and so is its twin for a suspension.

**Cost.** On such a ledger, scripts must add the option, even to replay an act that was kept.
