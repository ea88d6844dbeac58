# storage-20: A damaged `recovery` file kept an intact survivor out of the next recovery

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
In the review of [storage-10](storage-10-small-files-have-no-checksum.md). No node reads that file, so its damage showed only in the next disaster. The command then refused the survivor, and advised a restart, which does not help.

## Cause
The plan of a finished recovery was treated like one that is half carried out, although it is seldom needed again.

## Fix
A directory that is not sealed reports a damaged plan, and is read all the same. The recovery goes on if another survivor has that plan, or if every partition has committed since it. The seal
then deletes the file. Otherwise the recovery refuses, because the plan may be the only record of a loss that no member has been told of. A sealed directory is refused as before.

## Tests
`a_damaged_plan_keeps_a_folder_from_being_read_only_while_it_is_sealed` fails without the fix. `a_damaged_plan_stops_a_recovery_only_if_nobody_else_has_it_and_its_ledger_has_not_served` checks the rule.
On real processes, `two_voters_that_stay_down_after_a_power_loss_can_be_given_up_twice_with_no_loss` now damages a survivor's plan before its second recovery.

## Cost
A survivor's report has one more field, so the command and the survivors must be of one release.

## Review
A second model saw the rule's test fail without the rule, and the process test fail without the store's change. In two labs a recovery was killed, and then a sealed survivor's plan was damaged, or every converted one's.
The command refused, and finished with the first verdict once an intact plan had been copied in. For the sealed survivor its message advised a restart, which cannot help. It now says to copy the plan, and `the_error_for_a_sealed_folders_damaged_plan_advises_no_restart` failed without that.
