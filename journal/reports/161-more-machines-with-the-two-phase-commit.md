# 161 More machines, with the two-phase commit

**Status:** History. These runs were the manual's page on scale up to `d1827beb`. [That page](../../docs/scale.md) describes the present design.

**These runs used the two-phase commit,** which [has since been replaced](../../docs/design/transfers.md). We have not repeated them.

Our aim is that each doubling of the machines gives 1.7 times the throughput, with p99 latency under 20 ms. **That aim was not met.**

On the only separate machines that we had, 6, 12 and 24 data nodes sustained 150,000, 200,000 and 300,000 transfers a second. The latencies were
far over 20 ms, and at the same rate, more nodes made p99 worse. The machines' network was the bottleneck, so these figures say little about a real
data center. No run broke a promise.

![The rate against the number of machines](scale.svg)

## Running it
A site may have from 3 to 31 machines. Each partition has three replicas in each site, so if a site has more than three machines,
each machine holds only some of the partitions. Any node still accepts any call. The number of partitions is fixed when the cluster is created, but [machines can be added](../../docs/operations.md#add-a-machine).

```sh
meridian init --dir big --site-a A1,A2,...,A12 --site-b B1,B2,...,B12 --witness W $(seq -f '--member %g' 140)
# Start the nodes as `init` says. Then, on the first load machine and on each of the eleven others:
meridian bench --cluster cluster.json --rate 300000 --seconds 20 --generators 12 --listen 0.0.0.0:7500
meridian bench --cluster cluster.json --join FIRST:7500

# On one machine, which tests correctness but not speed:
meridian drill site-loss --machines 6 --rate 1000 --seconds 10 --accounts 10000
cargo run --release -p meridian-sim -- --machines 12 --seeds 100
```

All the load generators use the same accounts, including the hot ones. The first generator collects what they all saw, and checks it as one
history. Their clocks are not perfectly synchronized, so the check may miss an answer that is stale by less than the reported `widened_p99_ms`.
[The journal](../decisions/46-load-generators-share-one-clock.md) explains that.

## The machines
We used virtual machines on hosts that were shared with other tenants. A data node had 8 cores, a load generator had 4, and the witness had 1 and
was 10 ms away. Two things made these machines slow:

- **Every packet went through a software tunnel.** An idle round trip took 1 to 2 ms between any two machines, *even within a site and to
  the clients*. That time rose steeply once a machine sent about 25,000 packets a second.
- **The hosts withheld CPU time** (steal time). In the runs below, the average node lost 0.15 to 0.65 of a core, and the worst lost 4.6 cores.

To show the network's share of the latency, we measured plain round trips between the nodes during every run. The tables call them pings.

## 6, 12 and 24 data nodes
Each row is one run of 20 s on a new cluster, at commit `6e26038`, with [the contract workload](../../docs/promises.md#the-contract-workload) on 30 million
accounts. There were as many partitions as data nodes, and 4, 8 and 12 load generators for the three sizes. **The hot accounts kept their share of the
traffic at every rate:** we measured 14.7 to 15.1% of the debits, and 24.7 to 25.2% of the credits. The highest rate that each size sustained is in bold.

| Nodes | Offered/s | Answered/s | p50 ms | p99 ms | Ping p50 ms | Cores that a node used, of 8 | Load of its event loop: mean, peak |
|---|---|---|---|---|---|---|---|
| 6 | 10,000 | all | 11.7 | 23 | 2.0 | 1.2 | 45%, 52% |
| 6 | 40,000 | all | 14.7 | 28 | 2.4 | 1.7 | 54%, 62% |
| 6 | 120,000 | all | 35 | 144 | 4.4 | 2.6 | 66%, 79% |
| 6 | **150,000** | all | 44 | 528 | 4.2 | 2.8 | 69%, 81% |
| 12 | 10,000 | all | 14.4 | 27 | 1.9 | 1.0 | 43%, 55% |
| 12 | 40,000 | all | 25 | 51 | 3.4 | 1.3 | 48%, 57% |
| 12 | **200,000** | all | 62 | 1,520 | 6.1 | 2.3 | 63%, 79% |
| 12 | 250,000 | 210,000 | 123 | 19,491 | 6.3 | 2.4 | 65%, 94% |
| 24 | **300,000** | all | 65 | 179 | 9.1 | 1.8 | 61%, 80% |
| 24 | 375,000 | 291,000 | 178 | 19,979 | 8.4 | 1.9 | 62%, 85% |
| 24 | 300,000, no hot accounts | 297,000 | 70 | 1,053 | 9.6 | 1.9 | 61%, 80% |

We did not offer the six nodes more than 150,000 a second. So the first doubling multiplied the throughput by at most 1.4, and the second by 1.5.

**None of those runs had a p99 under 20 ms.** Some earlier runs did, on quieter hosts, with earlier builds and a million accounts. In those, six nodes
sustained 40,000/s (p99 13.9 and 14.4 ms) and twelve sustained 5,000/s (15.8 ms). The best p99 with 24 nodes was 25 ms, at 20,000/s. We did not
search for the exact limit between the rates that we tried.

## What limits it
1. **The network's delay, multiplied by the number of hops.** With six nodes, a transfer makes seven network hops. With more nodes it makes nine,
   because the gateway must ask other machines who owns the account and whether the ID is new. In real data centers, only two to five of those hops
   would cross the link between the sites. Here every hop cost the same. At 300,000/s, nine hops of half a ping each account for 41 ms of the 65 ms median.
2. **The packet rate.** At each size's highest rate, a node received 30,000 to 34,000 packets a second, while it used about a third of its cores or less. Traffic between
   nodes had grown with the square of their number, until we [paced the writes on each connection](../decisions/47-changes-for-larger-clusters.md).
3. **The hot accounts were not yet the limit,** since 24 nodes did no better without them. On a fast network we expect them to be the next limit. One
   partition does all the work for a hot account. We calculate that its share of all claims, debits and credits is 23% with 6 nodes, 16% with 12, and 12%
   with 24. If that partition's thread were the bottleneck, the two doublings would multiply the throughput by 1.5 and 1.3.
4. **The witness was not the limit.** Its process used 0.05 to 0.15 of a core, and a normal commit does not wait for it. But it received 8,000 packets
   a second from 24 busy nodes, and passing those through the tunnel saturated its one core. Give the witness of a large cluster two cores.

We did not try 48 separate machines, or 300 million accounts. Runs on 39 separate machines, and with 48 nodes on one machine, gave correct answers.

## Thirty minutes at 40,000/s
This run had six data nodes, 30 million accounts and three load generators. It used commit `90747ee` with the pacing of writes added, although six
nodes do not use the pacing. All 72,001,121 transfers got a final answer at the first attempt, and no promise was broken. Afterwards we read all
13 million accounts that had changed, and their balances were correct.

**The latency target was missed:** p99 was over 20 ms in 175 of the 180 windows of 10 s. Over the whole run p50 was 16.8 ms and p99 101 ms.

![Latency over the thirty minutes, beside that of a ping](thirty-minutes.svg)

| Minutes | p50 ms | p99 ms | Ping p99 ms | Most cores withheld from one node | Cores that a node used | Memory of the largest node, MB |
|---|---|---|---|---|---|---|
| 0-3 | 11.7 | 23 | 10 | 0.9 | 1.43 | 1,726 |
| 9-12 | 12.4 | 26 | 9 | 1.2 | 1.50 | 1,785 |
| 18-21 | 28.7 | 92 | 35 | 3.3 | 1.46 | 1,836 |
| 27-30 | 16.4 | 34 | 11 | 1.3 | 1.46 | 1,899 |

Each p50 and p99 in the table is the median of the values for single seconds, at one load generator. A window's p99 follows the ping's closely (their logarithms
correlate at 0.93), and the CPU time for a transfer did not grow. That suggests that the hosts caused the variation, but **this run cannot rule out that latency drifts upwards.**

Memory did grow, by 6 MB a minute, and had not levelled off. We calculate that most of that is the ID index's Bloom filters, which
[stop at 512 MB](../decisions/39-id-index-of-sorted-runs.md). There were 160 changes of leader, nearly all because a node that was short of CPU time
transferred its leadership to another, or took it back.
