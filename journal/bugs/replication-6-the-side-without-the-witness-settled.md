# replication-6: During a cut, the site that held the grant settled transfers although it reached no witness

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The link was cut, and site A got the grant. Site A was then cut off from the witness too. It went on settling, while site B, which reached the witness, refused.
Nothing was lost, but P5 says that only the side that has the witness accepts transfers.

## Cause
Once the voters have shrunk to one site's three machines, no commit involves the witness.

## Fix
This is the exact rule. In the site that holds the grant, a gateway answers a transfer, an opening or an admin operation only after a round trip to the witness or the other site
that began after the call arrived. The round trip is a ping that runs beside the commit, and touches no disk. A node whose failure detector has lost both refuses at once, and its status says why.
Any running witness ends the wait, even an empty one. Reads go on until a leader changes. They then wait too, because a read's entry could complete an epoch that a recovery would reverse.

A transfer that arrives within 130 ms after the cut may still be decided, but it is answered `retry`. A lookup can show its outcome.

The first version stopped service when the only node that reached the witness was drained, because it sent its clients to nodes that refused them. A drained node now serves in that case.

## Tests
- `site_dies_and_then_the_witness` demanded service, and now demands a refusal with its reason, and then service with the witness's own disk or an empty one.
- `holder_is_cut_from_the_witness_as_a_transfer_arrives` covers the time before the failure detector notices. Without the ping it failed in 4 of 4 runs, and so did the first without the whole fix.
- `holder_reaches_the_other_site_and_not_the_witness` demands service.
- The reproduction on real processes now gets `retry` in both of its cases.

## Cost
- Availability: "a site dies, and then the witness" is now a wait, for transfers.
- Speed: while a site serves alone and the other is out of reach, an answer takes at least the round trip to the witness, and up to 1 ms more. That is 10 to 11 ms in the contract workload.
  Each node then sends the witness up to 1,000 small messages a second. Nothing changes while both sites serve.
- The peers' protocol has two new messages.

We measured site A alone under the contract load, with site B killed before the run: `meridian bench --cluster lab.json --seconds 30`, three times each and alternately,
on an otherwise idle 32-core machine. The exact rule stays, because its p99 is under 20 ms.

| Commit | p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|
| `eb8aab4` | 4.5, 3.7, 5.8 | 9.6, 5.8, 18.1 | 18.8, 8.0, 26.3 |
| `0aadb4f`, which has this fix among others | 12.1, 12.3, 12.3 | 13.6, 14.4, 14.2 | 14.5, 16.2, 16.2 |

The host was short of CPU during the third run of `eb8aab4`.

## Review
A second model read the gateway and the pings, and found no transfer, opening or admin operation that is answered without contact. A change of machines does not pass
through the gateway, and is not held. Nothing was run beyond the existing scripts.
