# operations-146: A recovery listed a member's block as an unblock

**Status:** Fixed. No release had it.

**Found by:** A model that tested a build after 7ae7a44b from outside.

## How it showed
A member sent a block without a revision just before a site and the witness were lost. The recovery's list said "unblock account 3".

## Cause
The gateway first logs a block with revision 0, to learn the present one. The list calls each even revision an unblock.

## Fix
That command changes nothing, so it is not listed.

## Tests
`asking_for_a_blocks_revision_is_no_request_to_unblock`.

## Cost
None.
