# clients-813: After a restore, a repeated unblock lifted a newer block

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `4702c5b8`.

**How it showed.** A restore lost a block, a script's `unblock --revision 1`, and a second block. The member blocked again. The script was repeated, lifted that block, and a debit settled.

**Cause.** Revisions go back with the ledger, so the new block was revision 1 too.

**Fix.** A revision means something only together with its ledger. Once there has been a loss, `unblock --revision` needs `--ledger`, and is refused if a loss has come since that ledger.
A program's late copy names its ledger in `Meridian-Ledger` already, and step 2 of the manual now has it discard stored revisions. The ledger cannot skip the lost ones, since it does not know how many there were.

**Test.** `a_repeated_unblock_does_not_lift_a_block_that_has_its_revision_after_a_restore` fails on `4702c5b8`.

**The rest of the fix.** A program that sent no `Meridian-Ledger` still lifted the block, since a node cannot tell its repeat from a new request. The header is now compulsory for an unblock, and the clients take the ledger as an argument
([decision 1100](../decisions/1100-a-lift-names-its-ledger.md)). `a_program_that_repeats_a_lost_unblock_lifts_no_newer_block_or_suspension` fails on `aa855f65`.

**Cost.** On such a ledger, scripts must add the option.
