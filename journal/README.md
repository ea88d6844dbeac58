# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what we got wrong.
An entry tells what was known when it was written; a later one may overrule it.

Entries 02 to 09 rest on five throwaway experiments. Their code and full tables are under `spikes/` in commit
`d19d5af` (`git worktree add ../spikes d19d5af`). Unless an entry says otherwise, it was measured on one 32-core
virtual machine with one virtual disk, over loopback. `p99` is the latency that 1% of requests exceed.

- [01 The job and the target](decisions/01-partitioned-ledger-with-a-20-ms-target.md): what is promised, and how PostgreSQL and TigerBeetle fare at it.
- [02 Quorums and the witness](decisions/02-two-voters-per-site-and-a-witness.md): four voters, a gate, and one grant for the whole cluster.
- [03 Old and empty disks](decisions/03-restarted-node-votes-only-after-recovery.md): every start is suspect.
- [04 Reads](decisions/04-readindex-and-no-leases.md): ReadIndex, and no leases.
- [05 Two rounds](decisions/05-claim-and-reserve-in-parallel.md): three do not fit in 20 ms, and what the join needs to be right.
- [06 Threads and batching](decisions/06-one-event-loop-and-one-fsync-thread.md): one sync thread, pipelined appends, entries cut by time.
- [07 The archive and the log](decisions/07-append-only-archive-and-shared-log.md): append once, index little, and keep out of the log's way.
- [08 The front and the relay](decisions/08-grpc-stream-and-delay-relay.md): a gRPC stream, and how to delay and measure honestly.
- [09 raft-rs](decisions/09-raft-rs-unmodified.md): why that library, and its traps.
- [10 Screen before logging](decisions/10-authorize-and-deduplicate-before-logging.md): a final `forbidden` that could still settle, and the simpler ledger that closed it.
- [11 One thread and one cure](decisions/11-event-loop-owns-sockets-and-retries-end-to-end.md): who owns the sockets, what happens to a lost message, and checkpoints that share pages.
- [12 Overload](decisions/12-concurrency-limit-at-the-gateway.md): a collapse that fed on its own resends, and the window that ended it.
- [13 Where the engine spends its time](decisions/13-followers-apply-on-worker-threads.md): cache misses, fresh memory, and ledgers lent to other threads.
- [14 The baseline](reports/14-baseline-benchmark.md): the first whole version, and its figures from three runs.
- [15 How much of raft-rs to use](decisions/15-drive-raft-rs-below-rawnode.md): it elects and commits; we feed, read and witness.
- [16 Noticing a failure, and catching up](decisions/16-failure-detection-and-throttled-catch-up.md): a clock that stops with the process, and how much log to keep.
- [17 The override](decisions/17-online-unsafe-recovery.md): start over among the survivors, and refuse if the money would not add up.
- [18 What the simulator found in replication](reports/18-six-replication-bugs-found-by-simulation.md): six bugs, all in what we added.
- [19 Shrink or never shrink](decisions/19-shrink-voters-to-the-surviving-site.md): 4 ms against 26, with the witness 5 ms away.
- [20 Sharing the disk with the log](decisions/20-sync-background-writes-in-small-steps.md): small syncs, and a purge that does not copy the log.
- [21 Never a wrong "absent"](decisions/21-id-lookups-without-locks.md): lookups that wait for no lock, and a checksum that nobody checked.
- [22 Fetching and damage](decisions/22-state-transfer-copies-the-archive-first.md): the archive first, the checkpoint last, and one rule for a broken disk.
- [23 The port](decisions/23-batch-ordering-and-stream-backpressure.md): batches in order, slow readers, and three refusals that never arrived.
- [24 The client](decisions/24-client-pings-and-fails-over.md): telling a paused node from a slow one, and importing 30 million accounts.
- [25 The checker](decisions/25-checker-bounds-each-balance.md): judging 40 million attempts from outside, without a false alarm.
- [27 The lab](decisions/27-local-cluster-of-real-processes.md): ports that survive, processes that are never mistaken, and nothing left behind.
- [28 The load generator](decisions/28-open-loop-load-generator.md): a backlog that takes no memory, and the retries that took 53 GB.
- [29 What a drill measures](decisions/29-measure-outages-per-partition.md): the readings of an outage that flatter, and the one that cannot.
- [30 The simulator](decisions/30-deterministic-simulation-of-real-nodes.md): the real nodes under an event loop, held against one true log.
- [31 Can it fail?](reports/31-simulator-against-removed-rules.md): 11 safety rules removed and 25 bugs planted, and which of them chance finds.
- [32 What it found](reports/32-first-100000-seeds.md): an ID decided twice, the mistakes in its own checks, and 100,000 seeds.
- [33 Power loss on real machines](reports/33-first-audit-power-loss.md): an outside review, with its own checker, and what it found.
- [34 The drills at full size](reports/34-first-full-size-drills.md): outages, the rejoin, chaos, and a drift in ten quiet minutes.
- [35 One round](decisions/35-acknowledge-after-one-raft-round.md): two committed votes fix the outcome, and the fence that keeps it so.
- [36 The drills again](reports/36-drills-after-early-acknowledgement.md): three runs of each, one miss, and stalls that we could not explain.
- [38 Two stuck seeds](decisions/38-overwrite-unconfirmed-archive-bytes.md): an archive that gives way, and two histories that end alike.
- [39 The ID index](decisions/39-id-index-of-sorted-runs.md): sorted runs against lsm-tree at 200 million IDs, and where they lose.
- [40 The drift](decisions/40-split-the-log-into-groups-of-1024.md): three wrong guesses, and a list that every replica copied at the same moment.
- [41 Fewer bytes](decisions/41-incremental-checkpoints.md): checkpoints of changes, the time to start, and the pace of a rejoin.
- [42 A beat](decisions/42-batch-on-a-300-microsecond-interval.md): threads that rest where nobody need wake them, and what each 100 µs buys.
- [43 The highest rate](reports/43-peak-throughput-on-one-machine.md): why 250,000/s is missed on one machine, and what twice as much does.
- [46 Several generators](decisions/46-load-generators-share-one-clock.md): one history without one clock, and what the checker then cannot see.
- [47 More machines](decisions/47-changes-for-larger-clusters.md): a hidden need for a local replica, and packets that grew with the square.
- [48 Measuring scale](reports/48-scaling-runs-on-noisy-machines.md): the same test at 14 ms and at 49, and the runs that we did not publish.
- [49 The feed, and statements](decisions/49-feed-index-inside-the-archive.md): an index inside the archive, a cursor that is only counts, and one beat for all followers.
- [50 Lookups](decisions/50-transfer-lookups-go-to-the-leader.md): three ways to a wrong "unknown", 12 bugs planted, and the one that the seeds missed.
- [51 The cut-off](decisions/51-cut-off-by-chandy-lamport-snapshot.md): sums kept as postings go by, and one mark down each channel.
- [52 Operators' orders](decisions/52-idempotent-admin-operations.md): one register for IDs and the audit log, and what keeping it in memory costs.
- [53 Checking changes and cut-offs](reports/53-checking-account-changes-and-cut-offs.md): 12 bugs planted, and the four that chance did not find.
- [54 Fairness](decisions/54-fair-queueing-without-quotas.md): no quota, three places where a flood got ahead, and the payroll that stays slow.
- [55 Revocation](decisions/55-revocations-spread-by-gossip.md): a set that only grows, swapped before a link carries anything else.
- [56 Fuzzing](decisions/56-mutation-fuzzing-against-a-real-cluster.md): against a real cluster, and the three times that the fuzzer was too shallow.
- [57 Java and Python](decisions/57-clients-return-unknown-as-a-value.md): an unknown outcome is a value, and a cut-off site that kept its callers waiting.
- [58 Watching a node](decisions/58-metrics-at-the-api-and-events-in-the-log.md): a tenth of a microsecond a transfer, and a log that is also the timeline.
- [59 The console](decisions/59-console-through-a-local-proxy.md): a login with no cookie and no new port, and the false things that its screenshots showed.
- [60 The second audit](reports/60-second-audit.md): traffic aimed at the instant after an answer, and three bugs that only reading found.
- [61 The stalls were fresh memory](decisions/61-allocator-keeps-freed-memory.md): recording everything instead of guessing, and huge pages that lose again.
- [62 The measurements after the operator's tools](reports/62-drills-after-the-operator-tools.md): every drill, the stalls that are left, and three stuck seeds.
- [63 The stalls that are left](reports/63-tracing-the-remaining-stalls.md): one that keeps the host's time to the millisecond, and one that did not come again.
- [64 Overload, again](decisions/64-shed-calls-queued-for-500-ms.md): silences that were the generator's own, and calls that started with no time left.
- [65 The disk's core](decisions/65-avoid-the-disk-interrupt-core.md): an engine that seemed busy and was half starved, and four wrong guesses.
- [66 Stopping, draining and evicting](decisions/66-maintenance-reuses-failover.md): nothing that a false alarm could not do, and a goodbye in mid-election.
- [67 The rolling restart](decisions/67-load-checkpoints-on-two-threads.md): the hand-overs were cheap, and the start was not.
- [68 Versions](decisions/68-write-one-version-and-read-a-range.md): why peers do not bargain, and an upgrade through three real programs.
- [69 Replacing a machine](decisions/69-replace-a-machine-under-the-same-id.md): the same ID in a versioned topology, and why peers that have not heard do not matter.
- [70 Moving replicas](decisions/70-move-only-learners.md): only a spare moves, and the planted bugs that chance did not find.
- [71 Doubting the moves](reports/71-review-of-replica-moves.md): a script for each rule that rested on reasoning, and six bugs that reading found.
- [72 The backup](decisions/72-backup-is-the-archive-and-a-consistent-cut.md): a cut that holds no accounts, and a first version that invented outcomes.
- [73 The restore](decisions/73-restore-keeps-the-ca-and-changes-the-id.md): the same authority under a new ID, and empty voters that founded an empty ledger.
- [74 Verify](decisions/74-verify-with-markers-and-multiset-hashes.md): one instant without a cut-off, a proof in 8 KB that names the account, and a low priority that was not enough.
- [75 Deployment](decisions/75-one-install-bundle-per-machine.md): a parcel for each machine, the unit, sizing, and following our own guide.
- [76 A long history](decisions/76-merge-old-runs-and-prefetch-reads.md): fewer old runs, and one thread that overlaps its reads against a pool.
- [77 Where the bytes go](decisions/77-fewer-full-checkpoints-and-true-write-counts.md): a count that was mostly folios, an image written for nothing, and a run that does not fit.
- [78 Two wrong answers](decisions/78-changes-wait-for-reservations.md): a change that now waits for its debits, a feed called complete after an override, and chance aimed at the one round.
- [79 Tidying](reports/79-first-code-clean-up.md): one program with its simulator, a test that could hardly fail, and a copy that stays.
- [80 The third audit](reports/80-third-audit.md): backups amid faults, Porcupine, a restore that invented outcomes, and where the checker was wrong.
- [81 The second tidying](reports/81-second-code-clean-up.md): a lost cursor that looked forged, and why addresses are checked twice.
- [82 The fourth audit](reports/82-fourth-audit.md): a planted error that was lawful, two bugs in what had not been tested, and eleven that the runs had missed.
- [83 Doubting the grant](reports/83-review-of-the-grant-and-unsafe-recovery.md): a lost machine that fenced everyone, a forgotten grant at a restart, two copies with no grant, and why the override has two phases.
- [84 What a lost node still gave](reports/84-review-of-storage-after-unsafe-recovery.md): a repair and a backup that took from a history which was given up.
- [85 Doubting the one round](reports/85-review-of-early-acknowledgement.md): a hostile reading and a model with deposed leaders, which found nothing.
- [86 The measurements, again](reports/86-drills-on-the-audited-commit.md): every drill on the audited commit, and the worst run.
- [89 Comparing boots](decisions/89-heartbeats-carry-incarnations.md): two bad disks that lost a settled transfer, and why pings carry the list and answers only a count.
- [87 A recovery founds a new ledger](decisions/87-offline-recovery-with-a-new-ledger-id.md): why the override was replaced, and why a running node has no part in a recovery.
- [88 The ledger ID](decisions/88-ordered-ledger-id-in-every-answer.md): why IDs are ordered, why a client stops until its caller accepts a new one, and the streams that were already open.
- [90 While one site serves alone](decisions/90-three-rules-for-single-site-mode.md): a grant from an old disk, logs that arrived out of step, and a removal that waited for ever.
- [91 Less tidy fakes](decisions/91-realistic-disks-in-the-simulator.md): archives that can fork, disks that return, tiny bounds, and the three stalls that they found.
- [92 Planted bugs](decisions/92-planted-bugs-test-the-tests.md): a suite that tests the tests, invariants that find a bug at its first fault, and a bug that only seemed harmless.
- [94 The recovery drill](reports/94-recovery-drill.md): judging a history of which part may be lost, 12 to 16 s to service, and a status that was a moment old.
- [93 Recovery in the simulator](decisions/93-simulate-recovery-with-a-history-per-ledger.md): an audit for each ledger, a checker that stays on, and a loss that a second recovery forgot to state.
- [95 The fifth audit](reports/95-fifth-audit.md): judging a record across recoveries, a lost ID that was not free, and a time that a power loss erased.
- [96 Damage that passed for a whole folder](decisions/96-tell-log-corruption-from-a-torn-write.md): how a lost page is told from a torn write, and when a recovery verifies the checkpoints.
