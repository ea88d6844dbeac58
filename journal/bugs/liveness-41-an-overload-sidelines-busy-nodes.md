# liveness-41: An overload sidelines busy nodes

**Status:** Open.

**Found by:** `meridian drill overload --highest 250000` and `meridian bench --rate 250000`, on a quiet 32-core machine.

## How it shows

One of three overload drills had two removals and 12 elections. Two of six runs at 250,000/s had a removal, and one of those answered only 202,000 a second.
No answer was wrong. [Decision 189](../decisions/189-slowness-does-not-multiply-the-work.md) has the figures.

## Likely cause

The runs' logs were not kept. The busiest node's execution falls behind the others', which looks like a slow machine. Its clients then go to nodes that are
nearly as busy.

## Test

That drill demands no election. There is no quick test, because computation takes no time in the simulator.
