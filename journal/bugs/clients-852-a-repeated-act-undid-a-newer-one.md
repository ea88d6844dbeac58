# clients-852: After a restore, an operator's repeated command undid a newer restriction

**Status:** Fixed.

**Found by:** The model that fixed [clients-813](clients-813-a-revision-was-used-again.md), by reading.

**How it showed.** A restore lost a block and a script's `accounts unblock --id`. An operator blocked the account again. The script was repeated, and lifted that block.

**Cause.** The ID was lost with its act, and the command took the new ledger's ID from the cluster file that the restore had rewritten. `members reinstate`, `accounts set-limit` and `members set-quota` share that code.

**Fix.** The rule for revisions now covers these IDs: after a loss they need `--ledger`, and are refused if a loss has come since that ledger. A block or a suspension needs nothing, and nor does an ID that the command has just made.

**Test.** `an_operators_repeated_command_does_not_undo_a_newer_restriction_after_a_restore`.

**The rest of the fix.** A program that sent no `Meridian-Ledger` was not stopped, and the commands' own list of such acts lacked `approvals off` and `approvals approve`. One table now says which acts may lift a restriction, for the nodes and the commands
([decision 1100](../decisions/1100-a-lift-names-its-ledger.md)). `a_program_that_repeats_a_lost_unblock_lifts_no_newer_block_or_suspension` fails on `aa855f65`.

**Cost.** On such a ledger, scripts must add the option, even to replay an act that was kept.
