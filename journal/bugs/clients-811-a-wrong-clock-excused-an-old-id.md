# clients-811: If the restoring host's clock was behind, the commands paid a lost decline unasked

**Status:** Fixed.

**Found by:** A model acting as a tester of [decision 740](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md).

**How it showed.** The clock was over a day behind. A declined transfer with a UUIDv7 was lost, and the same command then paid it without `--reconciled`.

**Cause.** An ID that was stamped over a day after the ledger's ID counted as newer than the loss. That trusts two clocks.

**Fix.** The time in an ID counts for nothing. Only an ID that the command has just made is known to be new.

**Test.** `an_id_that_is_stamped_long_after_the_ledgers_needs_the_word_too` fails on `4702c5b8`.

**Cost.** On a ledger that has ever had a loss, every machine and certificate needs the word once, even that of a member that joins later.
