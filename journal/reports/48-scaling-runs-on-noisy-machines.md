# 48 Scaling runs on noisy virtual machines

**Status:** A report. [docs/scale.md](../../docs/scale.md) has the published figures.

- On virtual machines with busy hosts, the same load on six nodes had a p99 of anything from 14 to 49 ms within one hour.
- We therefore recorded ping times and stolen CPU time beside every run, to tell the hosts' stalls from ours.
- The entry lists the runs that we did not publish, in which the first doubling of the cluster looked better.

The figures are in [docs/scale.md](../../docs/scale.md). This is how we came by them, with the runs that are not there.

We meant to search for the highest rate with p99 under 20 ms. The first run, six nodes at 40,000/s, had a p99 of 39 ms. We suspected
the disks and the size of the machines before we measured the network itself. From then on each node sent pings beside the load, and
recorded the time that its host took from it. Without those two figures we would have blamed our code for stalls of 400 ms in which a
node's pings stalled too, and for a "drift" in the long run that came and went with them.

The same test gave very different answers within an hour. Six nodes at 40,000/s, in order of time:

| Cores a node | Accounts | Cores taken from the average node | Ping p50 ms | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 4 | 6 million | 0.03 | not measured | 14.0 | 38.7 |
| 8 | 3 million | 0.04 | not measured | 10.5 | 19.3 |
| 8 | 1 million | 0.11, 0.13 | 1.7, 1.7 | 9.0, 9.3 | 13.9, 14.4 |
| 8 | 30 million | 0.44, 0.61 | 3.2, 3.1 | 20.5, 20.4 | 48.8, 48.8 |
| 8 | 30 million | 0.20 | 2.4 | 14.7 | 28.4 |

The builds differ too, so this does not separate the hosts from the number of accounts. The long run's best windows, on 30 million, had a p50
of 10.4 ms and a p99 of 18.4.

Twice before the published series we offered more than the clusters could take:

| Answered a second under overload | 6 | 12 | 24 | Gain for each doubling |
|---|---|---|---|---|
| Quieter hosts, 1 million accounts, writes not spaced | 180,000 | 300,000 | 340,000 | 1.67, 1.13 |
| Contended hosts, 30 million accounts | 118,000 | 203,000 | 261,000 | 1.72, 1.28 |

Both flatter the first doubling beside the published series, which we chose because it is the last, on the newest build, and not for its result.

**Choosing quiet machines did not work.** We stopped the long run after about a minute, since one node was losing three cores, and began again on the
six quietest of 24. Twenty minutes later one of those was losing three. In its first ten minutes we also ran other clusters, which
probably shared its hosts.

**Seen and not fixed.** A starved node gives its partition away because its disk is slow, and gets it back a second later because it is
the usual leader, over and over. The way back needs a hold-down.
