# liveness-41: An overload sidelines busy nodes

**Status:** Fixed.

**Found by:** `meridian drill overload --highest 250000` and `meridian bench --rate 250000`, on a quiet 32-core machine.

## How it shows

One of three overload drills had two removals and 12 elections. Two of six runs at 250,000/s had a removal, and one of those answered only 202,000 a second.
No answer was wrong. [Decision 189](../decisions/189-slowness-does-not-multiply-the-work.md) has the figures.

## Cause

Busy peers excused a node's delay, but being busy was remembered for 100 ms and the delay for a second, so the excuse ended first. It also covered only
execution and stalls, although a node that lacks CPU is late in every part. A second rule, which sends a lagging node's clients away, had no excuse at all.

## Fix

[Decision 243](../decisions/243-slow-or-only-busy.md).

## Tests

The scripts `bursts_that_keep_all_nodes_busy_remove_nothing` and `machines_that_starve_together_remove_nothing`, and the drills `healthy` and `overload`.
