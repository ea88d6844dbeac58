# operations-132: `restore` overlooked machines that had moved

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
The backup job's cluster file had missed the move of site B. `restore` looked at the old addresses, and succeeded while site B served.

## Cause
`take` recorded the file's addresses, and used the nodes' views only to order its requests.

## Fix
`take` follows the newest view before it copies, and again before it writes the manifest.

## Tests
`a_backup_records_where_the_machines_are_although_its_host_has_missed_a_move`.

## Cost
One more round of status requests. A move after the backup is still known only to a refreshed cluster file.
