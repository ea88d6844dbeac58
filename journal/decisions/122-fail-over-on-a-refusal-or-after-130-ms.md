# 122 Fail over at once when a connection is refused, and otherwise after 130 ms

**Status:** Current. It supersedes the timeout of [16](16-failure-detection-and-throttled-catch-up.md), and the clients' of [24](24-client-pings-and-fails-over.md).

- A killed leader now costs about 25 ms instead of 190. A silent failure costs about 45 ms less than before.
- A crash is noticed by a refused connection. That needed a second process, because Linux frees a dead process's memory before it closes its sockets.
- We first built a timeout of 120 ms, but a stall of 120 ms must still cause no election. We therefore wait 130 ms and send twice the heartbeats, so **an idle node now misses its aim of 5% of a core.**

## The problem

Every failure waited for the same detector, which gave up on a peer after 180 ms. The aims are 50 ms for a crashed process, 150 for a frozen machine and 200 for a
silent site or link, with no election in thirty quiet minutes.

## Results

**These figures are for a timeout of 120 ms,** so a frozen machine or a cut link now costs about 10 to 15 ms more. They are `outage_ms`, in three runs each. No run broke a promise. *One machine* is a drill on a virtual machine with 8 cores, at 10,000 transfers a second, because the
whole lab saturates it at 40,000. *Separate machines* are six nodes of 4 cores at 40,000 a second, with round trips of 2 ms between the sites and about 10 ms to the witness. There we signalled
the processes from a script, after the storm of `drill retry-storm --cluster`, which reports the longest gap. There are 3 million accounts unless the row says otherwise.

| Fault | One machine, before | After | Separate machines, before | After | Aim |
|---|---|---|---|---|---|
| The leader is killed | 198, 184, 202 | **19, 21, 16** | 205, 202, 208 | **33, 33, 33** | 50 |
| The same, with 30 million accounts | 186, 184, 195 | **25, 24, 21** | | | 50 |
| The leader is frozen | 197, 190, 205 | **125, 128, 132** | 187, 186, 190 | **137, 130, 145** | 150 |
| Site A is killed | 255, 249, 249 | **71, 67, 72** | | | 200 |
| Site A is frozen | 252, 225, 231 | **179, 174, 173** | 269, 234, 260 | **216, 195, 203** | 200 |
| The link is cut | 215, 219, 209 | **152, 144, 152** | | | 200 |
| Every connection between nodes is reset | | 35, 29, 29, and no election | | | |

With six machines in a site, a killed leader cost 33, 34 and 30 ms at 8,000 a second, and a frozen one 150, 135 and 135 at 2,000. At 2,000 a second `leader-kill` reported 95 to 108 ms, but those gaps began
seconds after the failover. We take them for gaps between one partition's arrivals.

## What counts as the news of a crash

| Option | |
|---|---|
| A connection ends | Not built. A firewall that loses its state would cause an election, or a grant and seconds of degraded service |
| **A connection ends, and the next one is refused** | Chosen. It costs one more round trip. Both ends dial at once, where the dialler used to wait 50 ms |

A refusal only makes the peer count as down until its next round trip, which is what a timeout does. So it needs no safety rule, and the simulator may give any node any
refusal at any time. A false one is cheap unless it concerns a whole site. In 100 seeds each, every partition then decided a transfer within 4 ms if one follower was misled about the leader, 25 ms if all were,
and 144 ms if the sites were misled about each other, which may cost a grant.

There is one new risk. If the link *refuses* connections just as a machine of site A freezes, the witness may give site A the grant before anybody has noticed the freeze. The cluster then waits
for that machine. It always did so when a machine failed just after a cut.

## The kernel closes the sockets last

With refusals alone, the simulator promised 16 ms, and real processes gave 60, 59 and 49. With 30 million accounts they gave 123, 130 and 119, which was the timeout. The logs showed only
16 ms from the end of the connection to the new leader. A small experiment found the rest: a killed process of 0.5 GB closed its socket after 84 ms, and one of 2 GB after 230 to 291 ms.

| Option | |
|---|---|
| Close the sockets in the panic hook | Not built. It does nothing for SIGKILL, a segmentation fault or the out-of-memory killer |
| Huge pages, which are freed much faster | Not built. They are off because they [stall the first touch](13-followers-apply-on-worker-threads.md) |
| A thread with a table of files of its own | Not built. It needs `unsafe` |
| **A child process that holds a copy of each socket, and shuts them down on the parent-death signal** | Chosen: 33, 20 and 21 ms with 30 million accounts, in its first three runs |

That signal comes when the *thread* that started the child ends. Only the last thread of a process frees its memory, so if that thread happens to be the last, the crash costs as much as
a freeze. We never saw that. The sentinel also holds the clients' connections, so they fail over as early as the peers do. The price is a second process, and about 150 lines.

## Electing while the logs are still moving

Candidates order themselves by the logs that the heartbeats report. After a timeout those reports are final. A millisecond after a crash they are up to 20 ms old, and each candidate finds its own log the longest. These are simulated
times until every partition has decided a transfer, as the median and the maximum of 100 seeds.

| Order of the candidates | a2 hears first | All hear together | Site crash |
|---|---|---|---|
| As before, by the fsynced end of the log | 12, 13 | 81, 93 | 66, 119 |
| Wait for the peers to report the loss, then as before | 16, 24 | | |
| **Wait for them, and compare the ends of the logs, fsynced or not** | 16, 16 | 14, 16 | 66, 67 |

The wait costs 4 ms when nothing would have gone wrong, and saves a split vote otherwise. It adds a field to the status, so the peers' protocol is now 11.

## Silence

We looked first at the time after detection. In the simulator an election takes 15 ms. A silent site takes about 50 more than the timeout, and nearly all of that is crossings to the witness: its grant, the pre-vote, the vote, `Open`
and the first commit. So only a shorter timeout could meet the aims. The table again has medians and maxima.

| Detector | Frozen leader | Silent site | Cut link |
|---|---|---|---|
| 180 ms, checked every 10 ms | 184, 195 | 234, 243 | 231, 242 |
| 120 ms, checked every 10 ms | 124, 135 | 174, 182 | 171, 183 |
| 120 ms, checked when it is due | 122, 132 | 172, 176 | 168, 176 |

The timeout also said how far a replica may lag. That keeps its 180 ms, as `lag_limit`. We did not try skipping the pre-vote under a new grant. It should save one round trip to the witness, which is about
what the frozen site misses by.

**Thirty quiet minutes had no election and no grant.** They were six runs of five minutes at 40,000 a second, on one cluster of separate machines, with a build that logged long gaps between round trips, and had no sentinel yet.

| Gap of at least | 60 ms | 90 ms | 120 ms | 150 ms | 180 ms | Longest |
|---|---|---|---|---|---|---|
| Count, over all 42 directed pairs | 1,388 | 275 | 99 | 27 | 19 | 360 ms |

So these hosts stall for much longer than the 65 ms that we had assumed, and nodes logged `lost contact` 68 times. Three of those were a data replica's suspicion of the leader. The result owes something
to luck: the machine that stalled most was b1. Had it been the leader, there would have been elections, and probably with 180 ms too. No detector can both replace a frozen leader within 150 ms and sit out a stall of 300.

**The shorter timeout gives something up.** The scenario `stalls_shorter_than_detection_cause_no_election` stalls each node for 120 ms, and fails with it. We kept the scenario as it is.

| Timeout, and interval between heartbeats | A stall of 120 ms | Verdict |
|---|---|---|
| 120 ms, 20 ms | Causes an election | Rejected. A bulk import on separate machines also caused elections in 7 of 11 runs, against 3 of 13 with 180 ms |
| **130 ms, 10 ms** | Is survived | Chosen. Twice the heartbeats took an idle node from 4.0% to 5.2% of a core, which is over its aim |
| 140 ms, 20 ms | Is survived | Rejected, after we had used it for a while (`fcf1922`). It is too slow for the scripts that limit the time of a failover |

More frequent heartbeats have one side effect. Peers record each other's commits sooner, so after [a power loss without one machine](112-resume-after-a-power-loss-without-one-member.md) they more often
notice a disk that has lost its last writes, and wait. `learner_has_the_last_copy_after_a_power_failure` needs such a loss to go unnoticed, and began to fail in 34 of 300 seeds, where it had failed in one.
The script was wrong to demand service there, and now holds those heartbeats back. A reviewing model confirmed that it is as strict as before.

The clients left a silent node after 225 ms, which would now be the longer wait. They ping after 50 ms and leave after 125. We did not time them again. The load generator's own clients still wait 200 ms, so
the slowest transfer in a freeze is about 220 ms.

## Restarts, and a stalled disk

We changed nothing for these, and only measured them: on separate machines, at 20,000 a second, for 35 s. The figure is p99 in the worst 10 s. The hosts became busier between the first three runs and the rest.

| | Earlier | Later |
|---|---|---|
| No fault | 14.8 | 25.8 |
| Every process is restarted in turn | 16.7 | 23.8 |
| The leader is killed, and returns after 10 s | | 29.7, 26.9 |
| The leader's file system is frozen for 200 ms, every 10 s | 15.6 | 24.1 |
| The same on b1 | | 36.0, 24.3 |

The faults add little to the control, but these runs cannot show a p99 under 20 ms at the contract load. The first figure of each pair had no control near it. A frozen file system still serves reads, so the lookups that
[107](107-every-replica-learns-commits-from-the-voters.md) worries about were not tested. Each freeze of the leader's disk moved the leaders away and back. On one machine `rolling-restart` had 21.8, 14.9 and 18.3 ms, against 24.6, 14.7 and 21.2 before.

## Random runs

Random runs now end processes silently, with prompt refusals or with late ones, and also invent refusals. A run has about eight true ones and thirteen false ones. Of 30,000 runs with three machines in a site and 30,000 with six, two failed,
both through a fault in the simulator's model of a survivor with an empty disk. Both seeds pass with that corrected.

## What we got wrong

- When we moved to 140 ms, we raised the limits of four drills and three scripts to match, some of them above the aims. Those tests were not wrong. A reviewing model objected, so we restored
  every limit and changed the system instead.
- We suspected the freeing of memory from the start, and our first experiment seemed to acquit it: 0.4 ms for 2 GB. We do not know why. On the machines of the drills it showed the delay every time. A drill with few accounts would have hidden most of it.
- The first script for the order of the candidates passed faster *without* the new rule, because a2's head start settled every election. It took a script without that head start to show the split vote.
- The first scripts for false refusals sent their transfers before the refusal had arrived, and so could not fail.
