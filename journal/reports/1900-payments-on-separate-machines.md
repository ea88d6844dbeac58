# 1900 Confirmed payments, a site's return and twelve nodes, on separate machines

**Status:** Current. The program was `6b0b29d6`, built for release. No run had a wrong answer, an unanswered request or a crash.

| Question | Answer |
|---|---|
| Do six nodes on their own machines keep 20 ms? | **Not on these, at any rate.** Even 1,000 plain transfers a second had 36 ms, because the hosts withheld cores. Quiet machines remain untried |
| Is a site's return still a bad second? | With confirmed payments it did not stand out, in three noisy runs. The plain run **cannot tell,** and its catch-up took **71 s,** where 60 are allowed |
| Have twelve nodes become slower? | No. The latency is the same or lower, and an overload gets about 1.5 times as many answers |
| Not asked | At 40,000 payments a second with a site lost, feeds fell far behind, and **246,117 and 910,842 prompt holds expired** ([liveness-1901](../bugs/liveness-1901-feeds-fall-behind-on-starved-machines.md)) |

## The questions

These were written before any machine was borrowed. One 32-core machine cannot answer them, because its nodes and its generator share the cores and one disk.

1. **With their own cores and disks, do six nodes keep a p99 under 20 ms in every 10 s,** at 40,000 and 50,000 confirmed payments and at 250,000 plain transfers a second? What is the highest rate that does?
   On one machine 40,000 confirmed have 20 to 26 ms, and threads wait up to 20% of the time for a core ([1533](1533-confirmed-payments-with-slack.md), [1670](1670-rejoin-upgrade-and-payments-at-full-size.md)).
   This needs six 8-core nodes in two sites, a small witness and two generators.
2. **Is the bad second of a site's return still there when that site shares no disk and no cores with the serving one?** On one machine its p99 is 60 to 110 ms for plain transfers, and 257 for confirmed payments.
   [1740](../decisions/1740-dead-files-are-freed-more-slowly.md) blames the shared disk and the shared cores, but could not prove it. This needs the same machines.
3. **Have twelve nodes become slower than in the last release,** `aa855f65`? Both programs alternate, three short runs each, at 40,000 a second and in an overload.
   On one machine twelve nodes wait for a core 40 to 65% of the time, which hides everything else ([311](311-separate-machines.md)). This needs six more nodes and a third generator, which are added only for it.

## The machines

The data nodes and the generators were EPYC virtual machines with 8 cores and a virtual disk each, and the witness had 2 cores. We set round trips of 2 ms between the sites and 10 to the witness. Together the runs took 57 core-hours.

- **The hosts withheld** 0.5 to 1.7 cores from the average data node, and 1.5 to 4.4 from the worst one of each run. That was a different node from run to run. Replacing the worst machine after run 4 did not help.
- **All traffic went through software tunnels.** With the probes and the kernel they took 0.7 to 1.4 cores of each loaded node. Unlike in the lab, a ping within a site or from a generator took 1.5 ms or more. Processors may differ by a factor of two.
- **`bench --confirmed` has only one generator.** At 40,000 a second it used 3.7 cores, and its threads waited for 1.8 more. A part of those runs' latency is therefore the generator's.

Each node was started by hand on the directories of `meridian init`, with `MERIDIAN_CLOCK_SYNCHRONIZED` set. Every run is listed, numbered in order of time, and had a new seed. Times are in ms.
*Withheld* is in cores, for the mean and the worst data node. [A sampler](../experiments/separate-machines/README.md) pinged and synced beside the load. Its figures are p50 and p99, and include its own wait for a core.

## Six nodes

| Run | Load a second | Accounts, seconds | Seed | p50 | Worst 10 s, p99 of the worst step | To a feed, p99 | Withheld | Ping: generator to a1 | ... a1 to b1 | a1's fsync |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | 1,000 plain | 100,000, 20 | 1274211414 | 10.5 | **36** | | 0.5, 1.6 | 1.6, 4.5 | 2.4, 5.6 | 0.4, 1.9 |
| 1 | 40,000 plain | 3 million, 20 | 65839139 | 13.2 | **42** | | 0.8, 2.1 | 2.8, 7.2 | 3.1, 7.4 | 0.4, 1.7 |
| 3 | 250,000 plain | 3 million, 20 | 2420330503 | 40.0 | **549** | | 1.3, 2.9 | 7.7, 63 | 5.2, 19 | 0.7, 5.2 |
| 4 | 10,000 confirmed | 3 million, 20 | 3211978274 | 15.3 | **48** | **58** | 0.9, 1.5 | 2.7, 7.1 | 3.0, 7.0 | 0.4, 1.8 |
| 6 | 20,000 confirmed | 3 million, 20 | 299167120 | 21.1 | **72** | **98** | 1.0, 1.9 | 4.6, 20 | 4.3, 16 | 0.5, 2.8 |
| 2 | 40,000 confirmed | 30 million, 60 | 1579234106 | 22.0 | **240** | **131** | 0.7, 2.3 | 5.8, 27 | 3.0, 7.6 | 0.5, 3.0 |
| 7 | 50,000 confirmed | 3 million, 20 | 4120772022 | 23.1 | **260** | **4,064** | 0.6, 1.6 | 5.0, 17 | 2.9, 10 | 0.5, 3.5 |

Each answered its whole rate, and no prompt hold expired. The floor is the sum of the last three columns: 4.4 ms at the least load, and 9.3 in run 2, where the lab's is 3.1. The median was 2.1 to 2.9 floors.
Once the least load had missed, more runs could not have found a rate that passes, so each has only one.

These are the threads of run 2, in percent of a core: busy, and then waiting for one. Threads of one name are added up.

| | a1, the leader | a2 | a3 | b1 | b2 | b3 |
|---|---|---|---|---|---|---|
| Execution, with its helpers | 90, 9 | 102, 7 | 91, 13 | 74, 2 | 76, 3 | 73, 2 |
| API and gateway | 54, 4 | 46, 3 | 41, 6 | 38, 1 | 50, 2 | 40, 1 |
| Replication | 35, 6 | 28, 3 | 23, 7 | 25, 1 | 25, 2 | 25, 2 |
| The archive | 17, 2 | 18, 1 | 18, 3 | 16, 0 | 16, 1 | 16, 1 |
| Cores that the node used | 2.5 | 2.3 | 2.0 | 1.8 | 2.0 | 1.7 |
| Cores that the host withheld | 0.4 | 0.7 | **2.3** | 0.2 | 0.5 | 0.3 |

Replication now waits 1 to 7% of the time for one of its machine's cores, and not 12 to 20. But the cores themselves wait for the host. In most of the slow seconds `meridian status` named a3, whose host was the worst.
Execution is the busiest stage on every node, as [1700](../decisions/1700-executions-turns-stay-long.md) found. The program had no probes, so there is no table of phases.

## A site's return

Site B's three nodes were killed, and started 20 s later, under confirmed payments on 30 million accounts. The table has the holds' p99 in each 10 s.

| Run | A second | Seed | Before | Site A alone | **From the start** | Later | Normal after, s | To a feed, p99 | Prompt holds that expired | Withheld |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 | 40,000 | 4158841393 | 309; 5,000 | 5,045; 652 | 137 | 884; 98 | 11 | **21,767** | **246,117** | 0.7, 1.6 |
| 11 | 20,000 | 3031345287 | 132 | 119; 100 | 79 | 71; 98 | 8 | **167** | 0 | 1.0, 2.6 |
| 12 | 40,000 | 642999127 | 419; 4,529 | 522; 416 | 279 | 422; 555 | 13 | **53,400** | **910,842** | 1.1, 3.6 |

In all three, the 10 s from the start were better than the lone site's before them, where one machine went from 47 to 257. In run 11 the first three seconds had 96, 91 and 66, after 59 to 160.
That fits 1740's guess that the lab's start lacks cores. But the noise would hide a cost of tens of ms, and runs 8 and 12 were overloaded before the kill. Run 8's 884 came as site B began to vote again, during a surge.
`meridian verify` found run 12's ledger sound. After run 8 our own limit of 60 s cut it off.

For the plain rejoin, run 9 sent 200,000 a second for 122 s on 30 million accounts, with site B killed after 2 s. It had seed 3518708209, a p50 of 39 and a p99 of 280.
Run 10, with seed 3930941236, then opened 3 million more and sent 40,000 a second. Site B was started 25 million transfers behind.

| Run 10, seconds from the start | p99 of each second | Withheld from a1, a2, a3 | a1's fsync | a2's fsync |
|---|---|---|---|---|
| The 25 before | 34 to 109 | 1.3, 2.3, 0.2 | 0.6, 5.2 | 0.9, 8.1 |
| 0 to 15 | 42 to 75 | 1.5, 2.3, 1.0 | 0.7, 4.5 | 0.9, 6.7 |
| 16 to 38 | **66 to 177** | 0.3, **4.6, 2.6** | 0.4, 1.6 | 3.6, 23 |
| 39 to 70 | 26 to 91 | 1.0, 4.1, 0.7 | 0.5, 3.6 | 2.2, 17 |

The slow seconds were those in which two of the three serving nodes were starved at once. They also came at about the same stage of the catch-up as on one machine, so **this run cannot tell the two apart.**
The mode was normal after **71 s,** against 38 to 43 on one machine. The returning nodes used only 0.6 to 1.3 cores, so we suppose that the starved senders or the tunnels set the pace.

## Twelve nodes

Each new ledger had twelve partitions, and ran 10 s at 40,000 a second and then 10 s at 600,000 from three generators. Each run opened 3 million accounts. The generator was always `6b0b29d6`.

| Runs | Program | Seeds | At 40,000: p50, p99 | Removals | Withheld | Answered of 600,000 | Withheld |
|---|---|---|---|---|---|---|---|
| 13, 14 | `aa855f65` | 1073755356, 2769624531 | 29.0, 94 | 0 | 0.7, 2.0 | 243,000 | 0.8, 2.8 |
| 15, 16 | `6b0b29d6` | 102124401, 3296044189 | 29.4, 90 | 2 | 0.8, 4.1 | 377,000 | 0.7, 3.3 |
| 17, 18 | `aa855f65` | 4176612440, 2611266146 | 43.2, 195 | 1 | 1.3, 4.1 | 243,000 | 1.0, 3.7 |
| 19, 20 | `6b0b29d6` | 1578496080, 3022692623 | 33.3, 89 | 2 | 0.9, 4.4 | 368,000 | 0.7, 2.3 |
| 21, 22 | `aa855f65` | 3987567476, 4028628193 | 58.8, 145 | 0 | 1.7, 4.1 | 199,000 | 1.4, 4.2 |
| 23, 24 | `6b0b29d6` | 2276436136, 55295822 | 33.2, 93 | 2 | 1.3, 3.9 | 322,000 | 1.1, 3.6 |

The hosts withheld more from the older program in the last two pairs, so the fair comparison is the first: the same latency, and 1.55 times the rate. Both programs are slower here than in [311](311-separate-machines.md).
In the newer program's overloads the first generator's pings took 20 to 37 ms and some were lost, so its tunnel may have been the limit. Six nodes were not overloaded, so there is no new ratio of twelve to six.

With several generators the checker cannot see an answer that is stale by less than their clocks' uncertainty. Its p99 was 0.2 to 2.1 s in runs 3 and 9 and in the overloads. The other runs had one generator, and no such gap.

## Runs that failed

Every run above missed the benchmark's 20 ms, and the overloads missed its pace. One trial of the scripts on one machine never granted a hold, because the nodes' clock was not synchronized. Their logs said so.
