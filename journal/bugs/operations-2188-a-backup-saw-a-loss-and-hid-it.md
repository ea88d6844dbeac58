# operations-2188: A backup saw a loss, and hid it

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
All disks went back to before a backup. The next `backup take` found that the ledger did not continue that one, took a full backup, and exited with 0. A restore gave a `resend_since` after the lost payment.

## Cause
Another history is normal after a restore or a recovery. The command did not ask whether the ledger's ID had changed.

## Fix
Every full backup is compared with the directory's last backup of the same ledger ID, and every cut with the host's record. If the ledger has less, the manifest says `follows_a_loss`, the host records the loss, and the command exits with 1. Later backups of that ID inherit the mark.

The failure of the incremental copy would not do as proof. A damaged record on every node, or the remains of an interrupted run, cause it too, and `--full` never tries that copy.
The command does not stop the ledger, because the role `backup` must not be able to.

## Tests
`a_backup_announces_that_its_ledger_has_lost_what_an_earlier_one_has`, on real processes.

## Cost
A full backup reads its own files once more, as far as the last backup reached.
