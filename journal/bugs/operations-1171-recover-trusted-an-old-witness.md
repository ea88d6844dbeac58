# operations-1171: `recover` trusted a witness that the survivors showed to be old

**Status:** Fixed. What is left below was [closed later](replication-2032-rolled-back-disks-paid-twice.md), by distrusting a witness that has restarted.

**Found by:** A model's [reading of the handover](../reports/1170-a-check-of-the-handover.md), and then real processes.

## How it showed
Site A served alone. The witness's disk was copied, site B followed through it for 2 s more, and A served on for 2 s without B. Site A was destroyed, and the witness started on the copy.
The ledger rightly waited. `recover --lost a --yes` then said "No acknowledged transfer can be lost", and the new ledger lacked 101 of 252.

## Cause
A lone site's answers are at or below the witness's position, so logs that reach it seemed to have them all. Nothing checked that position against the survivors.

## Fix
The witness counts as lost if a survivor has a later grant, or a commit of lone voters beyond its position. The command then names the disk, and states the loss.
A witness that advances between the two readings of a dry run is exempt, because its position is taken from the first.

## What is left
A copy from after the other site's last pull shows no sign. With one from just before a handover, `recover --lost b` reported no loss and lacked 20 of 61 transfers.

**No command can see that.** Take two histories, in which a site serves alone and the other is down.

1. The power fails everywhere at T, and the lone site is destroyed.
2. The power fails at T, and the witness's disk is copied. The lone site and the witness serve on. The site is then destroyed, and the witness gets the copy.

The survivors' disks are the same in both. In the first, [the promises](../../docs/promises.md#when-a-site-is-lost) say that the recovery loses nothing, and the members need do nothing. So it says the same in the second.
To distrust every witness that has restarted would pause every member's payments after each such recovery. An operator who doubts the disk can give `--announce-loss`.

A member that has read a lost posting now [stops the new ledger](operations-47-a-recovery-trusted-the-outbid-copy-of-a-disk.md#a-cursor-contradicts-the-recovery). That was tested with every disk old, and not with the witness's alone.

## Test
`a_witness_that_a_survivor_shows_to_be_old_rules_out_no_loss` and `a_witness_that_advances_during_a_dry_run_is_not_taken_for_an_old_one`, in `crates/core/recovery/src/tests.rs`.

## Cost
None.
