# liveness-3: A site that returned never voted again, if only the usual leader lacked one link

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A served alone, and a1 was cut from the witness or from site B. Site B returned, and the status said for ever that it, or the witness, was catching up.

## Cause
The leader itself must reach the witness and the other site before it gives that site its votes back. The leadership always went back to a1, as the usual leader.

## Fix
A leader hands over to a voter that has reached strictly more peers for a second, and the usual leader gets the leadership back only if it reaches as many. That first fix did nothing
if each voter lacked a different link. So a leader that reaches too few peers for a failback now also hands over to any voter that reaches enough.

If no voter does, the site stays out, and the status says which nodes the leader must reach.

## Tests
- `site_returns_while_the_leader_is_cut_from_the_witness`, `site_returns_while_the_leader_is_cut_from_it` and `site_returns_while_each_voter_lacks_another_link`.
- `site_returns_and_no_voter_reaches_both_it_and_the_witness` checks the status.
- `witness_keeps_an_unheard_grant_to_itself_until_it_is_admitted` needs a1 to go on leading, and now drains a2 for that. Its checks are unchanged.
- Each of the first three scripts failed in 4 of 4 runs without its part of the fix. Without the whole fix, 2 of the first 180 random seeds were stuck, and 3 of about 340 in a later check.
- Both reproductions on real processes now return to `normal`.

## Cost
A missing link can cause one more transfer of the leadership, which is a pause of a few round trips.

## Review
A second model ran 30 failbacks in the simulator with many links cut at random, in which at least one voter reached the witness and two nodes of the returning site.
Each released the grant, and the leadership of the first partition then stayed where it was.
But the leadership could bounce when heartbeats were late: see [liveness-6](liveness-6-the-leadership-bounced.md).
