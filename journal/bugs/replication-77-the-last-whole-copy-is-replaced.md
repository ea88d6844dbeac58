# replication-77: The last whole copy of the history can be replaced

**Status:** Fixed.

**Found by:** A model that read the code.

## How it shows

Site A serves alone with two machines that lack the old history, and all the others are down. `machines replace` then gives up site B's machines, which may have the last copies.

## Cause

A serving leader used to prove that a dead machine had no last copy. The new check for whole copies looked only at that machine's own site, where nothing ran.

## Fix

The same check is also made over the whole group. It costs nothing unless every running replica has a gap.

## Tests

The script `last_whole_copies_are_not_replaced_while_the_other_site_serves`, and a planted bug.
