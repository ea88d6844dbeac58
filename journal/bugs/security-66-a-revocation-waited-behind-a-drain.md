# security-66: A revocation waited behind a drain

**Status:** Fixed. No release had it.

**Found by:** A model that reviewed the split of a node into two stages.

## How it showed

A gateway answered a call whose certificate it knew to be revoked. That needed a revocation and a change of the drains to arrive together, as they do in one policy when a node has been out of touch.

## Cause

To keep a drain in its place among the calls, execution defers all later inputs until replication has taken the drain. The order to abandon the revoked calls was deferred too, and the next poll started them.

## Fix

That order takes effect at once, on the deferred calls as well as on the gateway's.

## Tests

The script `revocation_comes_with_a_drain`, and the plant `revocation_waits_behind_a_drain`.
