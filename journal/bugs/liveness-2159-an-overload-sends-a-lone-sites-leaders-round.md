# liveness-2159: An overload sends a lone site's leaders round and round

**Status:** Narrowed. It has not been measured on a quiet machine.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
With site B down and as much load as site A could answer, its three equal nodes sidelined themselves in turn: 180 and 204 elections in a minute. One then refused clients for ten minutes.

## Cause
Load excused a delay only if the second busiest of the other nodes was busy. With one node sidelined, a lone site has no second. And a leader has more to do than its followers, so it can fall behind while they have time to spare.

## Fix
With fewer than three nodes to compare, the busiest that does not lead counts. And a node that kept up while another leader did not, and falls behind once it leads, blames the load for its execution and its stalls.

Our first version also demanded that the node be busy. That reading takes a third of a second to rise, and a node sidelines itself sooner, so the script still saw two or three removals.

## Test
The script `overload_of_a_lone_site_does_not_send_its_leaders_round`.

One run of each on a crowded machine: release 9 had 24 elections and four removals, and one node still refused clients after 40 s of rest. The first version had 12 elections and three removals, and none refused. Two of those removals also had a slow network or disk, which this rule does not excuse.

## Cost
If two machines are slow in turn, each only while it leads and within 5 s, the second keeps its roles.
