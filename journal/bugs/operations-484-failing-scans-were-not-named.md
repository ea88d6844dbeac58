# operations-484: The status did not name a disk on which only scans fail

**Status:** Fixed.

**Found by:** A model, by reading the costs of [liveness-27](liveness-27-a-bad-disk-stops-a-neighbours-feeds.md).

## How it showed
Feeds and statements were 200 ms late for each page, or got `retry`, while the status waited for nothing.

## Cause
A replica reported only its expired lookups.

## Fix
It reports scans that keep failing by the same rule, and the status waits for that node *to keep up with scans*.
Likewise, a node whose log messages were stuck refused an operator's payment as `overloaded`, and its status now waits for it *to write its log messages*.

## Test
`disk_on_which_only_scans_fail_is_reported`, in the simulator only. The line did not exist before. `the_status_names_a_node_whose_log_is_stuck` covers the other line, which `meridian status` gathers from every node.

## Cost
One flag in each replica's status, within protocol 19.
