# 1820 The manual in plainer words

A model rewrote the README and the manual, after a review had found sentences that a newcomer could not follow. No newcomer has read the result.

## Words

| Pages | Before | After |
|---|---|---|
| README.md | 3,069 | 1,003 |
| Known issues, and the lab guide (both from the README) | 0 | 2,598 |
| CHANGELOG.md | 8,011 | 4,295 |
| ARCHITECTURE.md | 4,140 | 2,912 |
| Members' pages | 15,131 | 16,213 |
| Operators' pages | 22,310 | 23,034 |
| Design pages | 13,658 | 13,617 |
| All | 66,319 | 63,672 |

**We had expected to shorten every page, and that was a wrong guess.** Most hard sentences were hard because they were compressed, so making them plain made them longer.
The savings came from the README, the changelog's list of old fixes, and the invariants that retold the design pages. The known issues grew, because each now has a remedy.

## Vocabulary

| Word | Had meant | Now |
|---|---|---|
| cut | A broken link, a backup's snapshot, a truncated log, a cut-off | A break in the network. The others are *backup point*, *truncate* and *cut-off*. We did not take *network partition*, because a partition is a shard |
| seal | A day's signed hash, the encryption of the witness's entries, a recovery's lock | The signed hash. The others are *encrypted* and *locked* |
| vouch | The operators' statement, and three checks between nodes | The operators' statement. Nodes *confirm* |
| go back | A disk's rollback | *Rolled back*, except in headings and in quoted messages |
| step | A payment's request, a clock's jump | The request. Clocks *jump* |

The code, its messages and the standby's pages still use the earlier words, so the glossary and ARCHITECTURE.md translate them. Headings stayed, because code and alerts refer to them.

## Detail that left the design pages

These tuning rules held when they were removed, and are in their earlier wording. The code has each constant.

**Replication**

- While all the voters are at work, a learner writes only every 20 ms, because a commit needs its disk only when a voter's stalls. It writes within 4 ms if a voter of its site has not acknowledged an entry by then, or if any node is sidelined.
- A leader ends a learner's excuse when the learner is back, or the witness has stopped or been silent for 0.8 s. A learner that refuses connections stays excused.
- An entry crosses the link twice, to the other site's voters. Both forward it to their learner, ahead of their acknowledgements and in the same write, so it has the entry even if one of them stalls. It waits at most 1.5 ms for that write, as does a leader's copy for its own learner.
- All catching up shares one budget, of at most 80 MB/s beyond the growth of the logs. Entries get at most 48, since replaying writes four times as much. The budget grows while heartbeats cross as fast as ever, and shrinks once they queue for 3 ms.
- So it yields to live traffic, and takes what a thin link has to spare. A delay that outlasts a pause is tolerated. Replicas that are about as far behind share one copy. State transfers get fifteen sixteenths of the budget while they run.
- Nothing is throttled once commits have stopped, and neither is a voter that lacks only 64 entries.
- Every node sends every other a heartbeat every 10 ms, with the status of each of its replicas: its term, the end of its log, and which peers it reaches. Between nodes that share no group, the interval is 30 ms unless there is news.
- The witness does not wait to evict over a link that keeps falling silent, except 130 ms for the site that would win a cut.
- A lag of under 300 ms is not held against a node if a leader in the other site was silent meanwhile, as happens when the link loses a packet.
- What all nodes share removes nothing. Nor does an overload, because *busy* nodes count as 100 ms slow if they are to take more work. They execute for over half of the time, or their timers run late. That excuses slow disks for 3 s, unless they are the majority, and any other delay of under 300 ms for as long as the load lasts.
- Unless the site is evicted, the steady delay of its link and disks is no lag.
- In its first 150 ms a node takes any group that it has not heard from to be waiting. After that, a group that needs its restarted voters waits only for signs of lost disks, or two groups could wait for each other.

**Transfers**

- A leader with transfers starts three epochs in the time that one takes, 0.5 to 3 ms apart, and fewer if no log has 32 transfers waiting or execution is behind.
- If its machine lacks some partitions, it leaves only two unfinished, and an entry takes 4,096 transfers instead of 1,024.
- If it is the only working machine that has them all, it starts one every 10 ms while two are unfinished at its peers.
- Under load, a leader has another thread pack its receipts, compress those with many steps, and read them back.
- While holds are open, its nearest replica confirms each epoch at once, so that payees hear of them sooner. Otherwise confirmations wait for a tick.

**Storage**

- An archive writer that is behind fsyncs only every MiB, because new IDs wait once the archive lags by more than the dedup window.
- Lookups and scans wait in queues in which the members take turns, for at most 250 ms. Once the lookups' queue has stood for 83 ms, it sheds those that miss their turn.
- A fallback has hard links to the old checkpoint, and copies of the log after it, the term and the topology. The node's log writes wait while the entries are read.
- A recovery gives a fallback the new topology, and a start that has to set the archive aside first gives it hard links to that and its index.
- The first fallback of an outage always stays, for a recovery in which the site has lost a disk too. All are deleted once the grant is released. In a site that serves alone, or on a disk that began the outage empty, one also gives way if it keeps a gap open that the object stores could close.
- Checkpoints wait for up to a second in a gap between the facts about fallbacks.
- A backup can fill the gap of a stopped node, if it has the same records as the node just after it.

**Invariants.** ARCHITECTURE.md had 45, and release 8's has most of them. These two are on no other page:

- Any message between nodes may be lost, repeated or late. Every step of a call is idempotent, and is retried. But a transfer is logged again only after a new leader, a new connection, or a leader's word that it dropped it.
- An entry is logged only in the term for which it was made.
