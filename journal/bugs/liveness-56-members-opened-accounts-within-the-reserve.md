# liveness-56: Members could open accounts within the reserve of disk

**Status:** Fixed.

**Found by:** A model that reviewed the reserve, and listed every path to the log.

## How it showed

While the disks were down to their reserve, an operator's openings got `retry`, as the manual says of all new accounts. A member's own opening was logged. Only the members' quotas bounded what that took of the reserve.

## Fix

The gateway refuses every task that opens accounts, in one place. A member can still block an account, which must not wait for a disk.

## Tests

The script `full_disks_refuse_a_members_new_account`.

The work on payments refused the same call at about the same time, without a test.
