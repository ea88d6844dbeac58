# 311 Separate machines

**Status:** Current. No run on these machines gave a wrong answer or left a request unanswered, and `meridian verify` found every ledger sound.

| Question | Answer |
|---|---|
| The peak of twelve nodes against six | At first 0.9 times. After two changes 1.10 and 1.24 times, which **misses** the aim of 1.3 |
| Their median at 40,000/s | 1.8 and 2.0 times as long, which **misses** 1.4 |
| A returning site or a wiped machine, on separate disks | Neither stood out from the hosts' noise. That noise alone **misses** 20 ms in about half the seconds |
| Thirty minutes with 100 million accounts | Latency did not drift, and a start took at most 12 s. Memory reached 8.50 GB, and **8.86** with huge pages |
| Nine power cuts | Nothing was lost |

## The questions

These were written before any machine was borrowed. One 32-core machine cannot answer them, because its nodes share the cores, the memory and one disk.

1. **Are twelve machines as fast as six?** On one machine, twelve nodes carry 150,000 transfers a second but answered only 76,000 of 250,000, and
   each had under three cores. The aim is at least the peak of six, and 1.3 times it if possible, with a median at 40,000/s at most 1.4 times as long.
   This needs twelve 8-core nodes, a witness and four generators.
2. **Is it only the lab's shared disk that makes a returning site or a replaced machine miss 20 ms?** This needs six nodes, a witness and a generator.
3. **Do thirty minutes at 40,000/s with 100 million accounts drift?** A node should stay under 8.5 GB, and then start within 20 s. Six such nodes need
   about 140 GB of disk, which the one machine lacks. This needs the same eight machines.
4. **Is anything lost when a node, a site or every machine loses power under load?** Eight small machines are enough.
5. Added after the first answer: **which of three suspected limits holds twelve nodes back, and what does lifting each gain?** On the one machine their
   threads waited for a core 40 to 65% of the time, which hid every other limit. This needs the machines of the first question again.

## The machines

They were EPYC virtual machines with 8 cores and 33 GB, and a witness with 2 cores. Each had its own virtual disk, whose fsync took 0.12 ms. All traffic went through
software tunnels, which took over a core on each node. An idle round trip took 1.1 to 2.5 ms, within a site and from a generator too, and we set the witness's to 10.

**The hosts were noisy.** They withheld up to 4.6 of a node's 8 cores for minutes, and processors may differ by a factor of two. The worst ping of an ordinary
second took about 12 ms. So these latencies can be compared only with each other.

Every cluster was set up with `init`, `pack` and `install --root`. Those, `doctor`, `status`, `machines list` and `bench --join` worked as documented. The machines had no systemd,
so the package, the unit and the firewall were not tried. All runs together took 156 core-hours.

## Six nodes and twelve

Each row is 10 s of the contract workload on 3 million new accounts, from four generators. The rows are in order of time. Refused transfers are sent again, which
counts in their latency. With several generators the checker cannot see an answer that is stale by less than their clocks' uncertainty. Its p99 was 13 to 91 ms at
40,000/s, and up to 1.8 s in overload. The later sections had one generator, and no such gap.

| Nodes | Program | Offered/s | Answered/s | p50 ms | p99 ms | Elections | Removals |
|---|---|---|---|---|---|---|---|
| 6 | `229cab29` | 40,000 | 40,000 | 8.3 | 38 | 0 | 1 |
| 6 | `229cab29` | 150,000 | 150,000 | 16.9 | 69 | 0 | 0 |
| 6 | `229cab29` | 250,000 | 249,000 | 20.9 | 112 | 0 | 0 |
| 6 | `229cab29` | 350,000 | 349,000 | 63.1 | 454 | 0 | 0 |
| 6 | `229cab29` | 500,000 | 368,000 | 330 | 11,104 | 0 | 0 |
| 12 | `229cab29` | 40,000 | 40,000 | 25.7 | 121 | 0 | 0 |
| 12 | `229cab29` | 150,000 | 149,000 | 31.5 | 93 | 0 | 0 |
| 12 | `229cab29` | 250,000 | 249,000 | 54.2 | 1,180 | 0 | 0 |
| 12 | `229cab29` | 350,000 | 300,000 | 86.9 | 10,226 | 0 | 0 |
| 12 | `229cab29` | 40,000 | 40,000 | 17.9 | 43 | 0 | 0 |
| 12 | `229cab29` | 500,000 | 330,000 | 543 | 12,315 | 0 | 0 |
| 6 | `229cab29` | 40,000 | 40,000 | 11.7 | 41 | 0 | 0 |

A second set of machines ran `a7a647f3` with counters, and with [the changes that we tried](../decisions/312-what-held-twelve-machines-back.md): H is hysteresis for the
nearest replica, L the higher concurrency limit, and E the larger entries.

| Nodes | Program | Offered/s | Answered/s | p50 ms | p99 ms | Elections | Removals |
|---|---|---|---|---|---|---|---|
| 12 | None | 500,000 | 337,000 | 597 | 13,820 | 0 | 0 |
| 12 | H | 500,000 | 272,000 | 2,244 | 15,738 | 0 | 0 |
| 12 | H L | 500,000 | 359,000 | 399 | 11,124 | 0 | 0 |
| 12 | H L E | 500,000 | 474,000 | 219 | 2,270 | 0 | 1 |
| 12 | H E | 40,000 | 40,000 | 33.4 | 88 | 0 | 0 |
| 12 | H E | 500,000 | 412,000 | 198 | 11,125 | 0 | 0 |
| 12 | L E | 40,000 | 40,000 | 24.6 | 72 | 0 | 0 |
| 12 | L E | 500,000 | 495,000 | 162 | 878 | 0 | 1 |
| 12 | H L E, no pacing of the event loop | 40,000 | 40,000 | 22.6 | 69 | 0 | 0 |
| 12 | H L E, no pacing of the event loop | 700,000 | 535,000 | 475 | 9,577 | 0 | 0 |
| 12 | H L E, three unfinished epochs | 40,000 | 40,000 | 32.1 | 112 | 12 | 2 |
| 12 | H L E, three unfinished epochs | 500,000 | 492,000 | 120 | 285 | 0 | 0 |
| 6 | H | 40,000 | 40,000 | 10.2 | 27 | 0 | 0 |
| 6 | H | 500,000 | 311,000 | 700 | 13,506 | 0 | 0 |
| 6 | None | 40,000 | 40,000 | 10.5 | 49 | 0 | 0 |
| 6 | None | 500,000 | 300,000 | 2,169 | 14,086 | 12 | 1 |
| 12 | H L E, six partitions | 40,000 | 40,000 | 20.1 | 100 | 0 | 0 |
| 12 | H L E, six partitions | 500,000 | 496,000 | 86.6 | 693 | 0 | 0 |
| 6 | H L E | 500,000 | 401,000 | 247 | 8,808 | 0 | 0 |

A third set ran `299b7bf3` with L and E as they were merged, for spread nodes only. It also had huge pages, and other changes of that day.

| Nodes | Program | Offered/s | Answered/s | p50 ms | p99 ms | Elections | Removals |
|---|---|---|---|---|---|---|---|
| 12 | As merged | 40,000 | 40,000 | 18.9 | 57 | 0 | 0 |
| 12 | As merged | 700,000 | 431,000 | 2,175 | 12,956 | 0 | 0 |
| 12 | H | 40,000 | 40,000 | 29.0 | 99 | 12 | 2 |
| 12 | H | 700,000 | 631,000 | 302 | 7,855 | 17 | 1 |
| 12 | As merged, one core a node | 500,000 | 164,000 | 7,847 | 21,621 | 20 | 0 |
| 12 | H, one core a node | 500,000 | 159,000 | 8,198 | 20,703 | 32 | 0 |
| 12 | H | 40,000 | 40,000 | 34.9 | 98 | 0 | 0 |
| 12 | H | 700,000 | 552,000 | 604 | 9,535 | 0 | 0 |
| 12 | As merged | 40,000 | 40,000 | 21.1 | 106 | 18 | 1 |
| 12 | As merged | 700,000 | 485,000 | 680 | 11,725 | 0 | 0 |
| 6 | As merged | 40,000 | 40,000 | 10.6 | 55 | 0 | 0 |
| 6 | As merged | 250,000 | 249,000 | 21.9 | 168 | 0 | 0 |
| 6 | As merged | 700,000 | 392,000 | 2,784 | 15,176 | 0 | 0 |

On the second set, twelve nodes with L and E answered 1.6 times as many as six without them. We report the third set's lower ratio, because it is nearest to what ships.
Elections at 40,000/s came with the sidelining of a node.

## A returning site, and a wiped machine

One run of `229cab29` lasted 900 s, at 40,000/s on 30 million accounts. Site B was killed for 600 s, and so missed 24 million transfers. Later a2 was killed, and started
on an empty directory. That copies what a replacement does, but does not run `machines replace`.

| Seconds | What happened | p99 of the median second, ms | ... of the worst | Seconds at 20 ms or more | Worst ping of the median second | Slowest plain fsync |
|---|---|---|---|---|---|---|
| 0 to 60 | Nothing | 19 | 73 | 25 of 60 | 12 | 29 |
| 62 to 602 | Site A serves alone | 24 | 90 | 399 of 534 | 10 | 34 |
| 602 to 662 | The same | 30 | 355 | 59 of 59 | 14 | 30 |
| 662 to 710 | **Site B catches up** | 25 | 38 | 40 of 47 | 13 | 18 |
| 710 to 790 | Nothing | 20 | 81 | 39 of 79 | 14 | 59 |
| 790 to 822 | **a2 is wiped, and catches up** | 32 | 62 | 26 of 31 | 18 | 16 |
| 822 to 900 | a2 copies the old history | 23 | 177 | 47 of 77 | 22 | 57 |

The p99 of each second while site B caught up, in ms:

```text
34 38 29 28 26 30 24 24 26 28 22 29 29 28 37 22 25 30 28 26 36 34 33 35
27 24 25 26 23 22 20 19 23 31 17 19 25 20 18 22 22 22 20 21 21 22 21
```

And from a2's death, eight seconds before its start:

```text
53 30 33 38 32 47 38 28 33 45 62 45 35 42 51 38 37 30 29 24 20 18 22 30 19 15 18 25 31 33 21
```

The mode was normal 47 s after site B's start, and no node used over 3.8 GB. Its worst second was 38 ms, where one shared disk gave 185. So the lab's disk is very likely the cause of that stall.
a2 had caught up after about 23 s. Its slow seconds were those in which the host withheld two to four of a1's cores, and they began before a2 was killed.
**This run cannot show that either case keeps 20 ms,** nor rule out a cost of a few milliseconds. It had 42 elections and 7 removals.

## Thirty minutes with 100 million accounts

We calculated 25.6 GB a node: 15.9 of archive, 2.8 of index, 4.2 of checkpoints and 2.7 of log. With the reserve of 8.6, that exceeded the 25.6 GB that were free. So the archives of
two partitions lay on a second volume, and **those of two in memory.** The logs, checkpoints and indexes were all on the disk. The nodes ended with 22.7 to 23.6 GB.

The run was of `229cab29`. Opening the accounts took 104 s. All 71,991,038 transfers were answered, and the 19 million accounts that had changed were read back.

| Minutes | p50 of the median second, ms | Its p99 | Its worst ping | Cores withheld from a1 | Cores that a node used | The largest node, GB |
|---|---|---|---|---|---|---|
| 0 to 3 | 8.9 | 19.0 | 12 | 0.9 | 1.04 | 8.30 |
| 3 to 6 | 7.0 | 18.5 | 11 | 0.7 | 1.00 | 8.34 |
| 6 to 9 | 10.4 | 23.8 | 13 | 1.4 | 1.00 | 8.34 |
| 9 to 12 | 7.8 | 18.2 | 11 | 0.6 | 1.06 | 8.35 |
| 12 to 15 | 8.3 | 22.5 | 15 | 0.9 | 1.07 | 8.37 |
| 15 to 18 | 8.5 | 21.8 | 12 | 0.4 | 1.13 | 8.43 |
| 18 to 21 | 10.7 | 30.3 | 37 | 3.8 | 1.04 | 8.44 |
| 21 to 24 | 8.5 | 19.2 | 24 | 3.7 | 1.08 | 8.45 |
| 24 to 27 | 8.5 | 19.9 | 36 | 4.6 | 1.06 | 8.46 |
| 27 to 30 | 7.4 | 16.4 | 28 | 4.3 | 1.09 | 8.50 |

Over the whole run p50 was 8.8 ms, p99 41 and the slowest 216. **6.2% took 20 ms or more.** There were 90 elections and 19 removals. From minute 18 a1's host starved it, and
it was sidelined again and again, which kept the latency where it had been.

Each node grew by 9 to 13 MB a minute, and had not levelled off. The ID filters explain 5 of those (calculated), and stop at 512 MB. **We have not traced the rest,** so this run
does not show that memory is bounded. The other five nodes ended at 8.18 to 8.33 GB, and the largest reached 8.54 during `meridian verify`.

A start is timed until `/readyz` answers, after a kill and with the files dropped from the guest's cache. One node took 10.8 s. All seven at once served after 8.4 s, and the last was ready after 11.9.

Huge pages were merged meanwhile, so we ran `2f952ce3` for two minutes on 100 million new accounts, with everything on one disk. It had a p50 of 10.2 ms, a p99 of 44 and 18 elections. The nodes used
**8.75 to 8.86 GB,** where `229cab29` had used 7.85 to 8.3 by then. We did not test huge pages alone. Two nodes started in 7.7 and 7.8 s.

## Power cuts

Six 2-core nodes ran `2f952ce3` at 10,000/s for 230 s, on a million accounts, with feeds, lookups, account changes and cut-offs. A cut kills the processes without closing their connections, and drops
writes that were not synced. It keeps direct writes and tears no block, so it tests the archive, the checkpoints and the index, but hardly the log. Only the faulty disk tests that.

| What lost power | Effect |
|---|---|
| a1; later b1 | p99 of 210 and 154 ms in one second |
| Site A; later site B, twice | 224, 208 and 222 ms in one second |
| All seven | Service 3 to 4 s after the start |
| All seven, and again 4 s into their start | Service 5 to 6 s after the second start |
| All seven, while site A served alone | Service 3 to 4 s after the start |

No promise was broken in 3.6 million attempts. All 479,060 accounts that had changed were right, and so were 4.2 million postings in the feeds. `meridian bench` exited with 1, because
a cut-off took over 5 s, as it must across an outage of 16 s. The small nodes were short of CPU, and the run had 153 elections and 29 removals.

## Runs that failed

- The first two runs on one core never began, because our script pinned the witness to a core that it lacked. `status` said that it waited for the witness.
- One timed start failed with *another process is using the data directory*. Our script had not waited for the killed process to free its memory.
- On the one machine, 11 short runs of twelve nodes at 250,000 and 300,000/s finished, and answered 58,000 to 245,000. Seven more at 300,000 and 400,000/s, with and without the changes,
  were cut off by our timeouts of 20 to 50 s and have no verdict. The host was then withholding 33 to 41% of the cores ([operations-103](../bugs/operations-103-twelve-starved-nodes-collapse.md)).
