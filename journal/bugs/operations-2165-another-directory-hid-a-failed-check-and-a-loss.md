# operations-2165: Another directory of backups hid a failed check, and a loss

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes, who tried to break the fixes of operations-2188 and operations-2189.

**How it showed.** Once another host had taken a backup elsewhere, a failed check of a directory's only backup reached no node. And after `take` had found a loss, the same host's next backup into a new directory exited with 0.

**Cause.** `check` took the ledger's last backup, into any directory, for a later one of this directory. `take` did not read the host's record of losses.

**Fix.** Another host's backup silences only a sound verdict. `take` reads that record.

**Still so.** A check that passes is not reported while another host has a later backup, so only a check of the ledger's latest backup ends the alert.

**Tests.** `a_failed_check_is_reported_although_another_host_has_taken_a_later_backup`, and `a_backup_announces_that_its_ledger_has_lost_what_an_earlier_one_has`.
