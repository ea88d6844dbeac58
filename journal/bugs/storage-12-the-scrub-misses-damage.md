# storage-12: The scrub skips checkpoints, and begins again after each start

**Status:** Open. No fix was tried, because neither fault loses data or gives a wrong answer by itself.

## How it showed
By reading `store/src/maintenance.rs`. Two tests now show it.

## Cause
The scrub reads only archives, and keeps its place only in memory. So a damaged checkpoint is found by the next start, and the next increments are written on top
of it until then. A node that restarts often never reaches its newer records. Damage is still never served, and `meridian verify` reads everything.

## Fix
None yet. The scrub could mark a damaged checkpoint so that the next one is a full one, and store its place, checking at a start that a record begins there.

## Tests
Expected to fail: `the_scrub_finds_a_damaged_checkpoint` and `the_scrub_goes_on_where_it_was_before_a_restart`.

## Cost
None.
