# clients-156: After a restore, `meridian batch` paid a row that it had reported as never to be paid

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
A row was declined, and the bank added it again under a new ID. A restore lost both answers. The command said to repeat it with the new cluster file, and then paid both rows, with exit status 0.

## Cause
The advice left out step 3 of the manual, and nothing but the bank's memory knew of the decline.

## Fix
`batch` and `transfer` note declines and conflicts next to the cluster file, and send nothing while the ledger has lost one of those that they are given
([decision 352](../decisions/352-the-commands-remember-what-they-called-unpaid.md)). The advice names the steps.

At first a new cluster file in a new directory lost those notes. They now have a copy in the user's state directory, under the fingerprint of the cluster's authority,
which a recovery and a restore keep. The ledger ID would not do, since it changes, and one file for all clusters would let a test cluster's declines stop real payments.

We first held that no fix is possible for a decline that was reported on another machine, since nothing has a trace of it, and the same command also resends a lost transfer that must be paid.
That shows only that the command cannot decide. It can ask: after a loss, an ID that the ledger does not know needs the user's word, unless this machine can show that it is harmless
([decision 740](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md)).

## Tests
`a_decline_that_a_restore_has_lost_is_not_paid_by_the_same_file_or_command`, and `a_lost_decline_is_not_paid_from_another_directory`, which paid the row without the copy.
`a_lost_decline_that_was_reported_elsewhere_is_not_paid` was expected to fail, and passes. `after_a_loss_an_unknown_id_needs_its_members_word_once_for_each_ledger` covers the rest of that rule.

## Cost
About 200 bytes for each unpaid row in each run. A run that has one fsyncs both files and the directories above them. Both commands read those files whole.
After a loss, a script that pays stops until it is given `--reconciled` once. Every run adds 70 bytes to `answered-runs.txt` in the state directory, which may be deleted.
