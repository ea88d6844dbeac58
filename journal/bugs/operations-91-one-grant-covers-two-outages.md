# operations-91: A recovery lost transfers that both sites had saved, if one grant covered two outages

**Status:** Fixed.

**Found by:** A model's test of the promises on real processes.

## How it showed
The witness gave site A the grant in a short cut, and froze. Site B kept its votes, and a transfer settled in both sites. Site B then died, site A served alone under the same grant,
and was lost while site B caught up. Every disk of site B was intact, and yet the recovery lost the transfer, in 5 of 5 runs. Its verdict warned of a loss.

An eviction did the same without any timing. Site B followed the logs with no entry behind, and the recovery still went back to the start of the eviction, in 3 of 3 runs.

## Cause
A replica made one fallback under each grant. The fix of [operations-49](operations-49-fallbacks-outlast-a-closed-grant.md) assumed that a site which has had every commit can fall behind
only under a later grant. That holds only after a `Close`, and none is logged while the witness is away or the site is evicted.

## Fix
Fallbacks do not follow grants. A replica keeps every copy that it replaces, unless it knows that the copy is needless: see [139](../decisions/139-a-fallback-is-kept-unless-it-is-known-to-be-needless.md).

## Tests
`scripts/long_grants.rs` has both cases with three and six machines a site, a witness that misses a failback, machines that never hear the evidence, and three bounds on the number of fallbacks.
With one fallback for each outage, its first nine scripts each failed in 2 of 2 runs. The other two are about renewals and a change of leader. On real processes, both cases and the control kept the transfer, in one run each.

Random runs could not have found this. Their dry runs demanded only what had committed while no site held the grant, and excused the rest because the verdict warned.
They now also demand what a site stored while it was caught up under a grant, and some runs end by making an evicted site fall behind.
With one fallback for each outage, 16 of the first 200 seeds fail. The first version of that check caught none, because it never found a leader in the middle of its own iteration.

## Cost
See 139. The peers' protocol has one more message.
