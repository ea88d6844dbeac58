# operations-2033: an install erased the machine's own settings

**Status:** Fixed.

**Found by:** A model that followed the manual as the operations team.

## How it showed
The data nodes' cluster files named a member in `awaited_followers`, and the witness's had a larger `witness_space_mib`. The yearly rotation of certificates replaced each file with the admin host's, and said nothing.
After a rollback of all disks the ledger did not wait for that member, and the same money was paid twice.

## Cause
`meridian install` wrote the bundle's cluster file over the machine's. It dropped an earlier `--listen` in the same way.

## Fix
It keeps each setting that may be edited by hand and that the bundle lacks. If the bundle has another value, that wins, and the command prints both.

## Test
`a_later_install_keeps_what_was_set_on_the_machine_and_names_what_it_changes`.

## Cost
A setting can no longer be removed from a machine by installing a bundle without it. It must be removed there by hand.
