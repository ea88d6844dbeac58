# promises-14: A script passed without reaching its situation

**Status:** Fixed. The fault was in the test, and the product did not change.

**Found by:** A run of all the plants, on `b0e286f4`. The fix of [replication-61](replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md) had brought it.

## How it showed
The plant `recovered_log_is_executed_at_once` escaped `recovery_does_not_execute_an_epoch_that_another_log_has_on_one_disk` in 20 of 20 runs.

## Cause
The script sends a transfer for about a second after a recovery. The surviving site now waits that long for the other to reach the witness, so it had no leader yet.

## Fix
The script first waits for a leader. It demands what it did before.

## Tests
The script now catches the plant in 20 of 20 runs, and passes without it.

## Cost
None.

## Review
A second reader found the script as strict as before, and compared traces from before and after replication-61. The same wait had taken all or part of the window of four more scripts:

- `read_after_a_lossy_recovery_shows_every_credit_that_it_has_acknowledged`
- `site_gets_back_its_old_disks_while_the_other_site_holds_the_grant`
- `ledger_that_lost_its_new_witness_before_it_served_can_be_recovered_again`
- `recovery_does_not_answer_from_an_entry_on_one_disk`

Each got the one line that the reader proposed, which waits for its situation or adds a demand, and then passed 40 of 40 runs. The reader searched the scripts that recover or restart, and did not read every one.
