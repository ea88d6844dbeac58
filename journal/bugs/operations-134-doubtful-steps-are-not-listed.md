# operations-134: The list of doubtful transfers lacked every payment with a term, and was not synced

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A recovery settled a declined invoice that had a reference, and listed nothing. In another run, a power loss at the admin host left the list empty.

## Cause
`Command::request` returned four of the six commands that move money, and `Command::step` the other two. The list used the first alone. It was written without an fsync.

## Fix
Other crates see only `Command::payment`, which returns either kind. The list has steps, operators' changes and members' own changes, and is saved as the cluster file is.

## Tests
`a_recovery_that_is_told_not_to_wait_lists_the_declined_transfer_that_it_pays`. No test in the repository cuts the admin host's power.

## Cost
The file has more columns after `id` and `debit`.
