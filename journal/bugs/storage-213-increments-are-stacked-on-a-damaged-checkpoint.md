# storage-213: A checkpoint that a fetch or `verify` had found damaged still got increments

**Status:** Fixed.

**Found by:** A model that read 45a28ac3.

## How it showed
By reading. No peer could fetch it until the scrub came by.

## Cause
Only the scrub marked a file as damaged.

## Fix
Every reader does, so the next checkpoint is a full one. It still comes only when one is due.

## Test
`no_increment_is_stacked_on_a_checkpoint_that_a_fetch_has_found_damaged`.

## Cost
None.
