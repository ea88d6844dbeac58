# operations-133: A damaged manifest or certificate counted as absent

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
With the newest manifest damaged, a rehearsal took the next backup in the real directory, and the real cluster was refused from then on. By reading, one damaged file in `issued/` kept all that directory's
certificates out of a backup, and out of a restore's revocations. One damaged replica that was asked four times passed for another history.

## Cause
Errors became `None` or an empty list. Misses were counted by attempt.

## Fix
`take` judges by the newest manifest that it can read, and refuses a rehearsal if there are only damaged ones. It lists every certificate that it can read, and reports the other files. `restore` fails on such a file
before it writes anything. Another history needs misses at two nodes, and a turn for every other.

## Tests
`a_damaged_manifest_does_not_let_a_rehearsal_into_the_real_backups`, `one_damaged_copy_of_a_certificate_keeps_no_other_out_of_a_backup_and_is_reported` and
`one_damaged_replica_does_not_pass_for_another_history_however_often_it_is_asked`, which tests the rule alone.

## Cost
None in service.
