# storage-242: Blocks, unblocks and proposals used up the reserve of disk

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside.

## How it showed
The disks were down to their reserve. A member blocked and unblocked an account in a loop, or an operator proposed and cancelled. The nodes then exited with full disks, and reads stopped.

## Cause
Three kinds of task tested the reserve. Every other command passed without anyone having chosen that.

## Fix
Every command of every call passes one test, by a match without a wildcard. A member's new unblock is refused, and operators' acts are rationed. Ten million blocks and unblocks then added
under 1 MB to the archive. See [decision 365](../decisions/365-every-command-passes-one-gate.md).

## Tests
`full_disks_take_a_members_block_and_its_replays_but_no_new_unblock_or_account`, `full_disks_ration_the_operators_acts_and_keep_room_for_a_block` and
`full_disks_take_only_a_few_large_proposals_but_every_cancellation`.

## Cost
On full disks a member cannot lift its block. Once a node's ration is spent, it refuses operators' acts too, and even the repeat of an open proposal.
