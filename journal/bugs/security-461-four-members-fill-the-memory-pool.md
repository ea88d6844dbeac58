# security-461: Four members could make a node refuse every other for lack of memory

**Status:** Fixed.

**Found by:** A model that listed what the journal admits, in security-47.

## How it showed
In a unit test. Once members had overdrawn their budgets by over 1 GiB in all, one that held 1 MiB was refused, and its connections would have been closed.

## Cause
The reserve for the members' floors was only the last 256 MiB of one total, and an estimate that jumps goes straight through it.

## Fix
The reserve is counted by itself, and no member counts in it for more than 2 MiB. A member within its floor is refused only once that is full, which takes 128 members.

## Tests
`many_members_that_overdraw_at_once_get_no_modest_one_refused` failed without the fix. It was not run on real processes.

## Cost
One more atomic addition for each charge, which was not measured. While others are overdrawn, modest members can add up to 256 MiB.
