# Journal

The journal records why Meridian is built as it is. Each **decision** gives the problem, the options with their numbers,
the choice, and what we got wrong. Each **report** gives the results of a benchmark, a failure drill, an audit or a review.
Every entry opens with its present status and a summary. For the system as it is today, read [ARCHITECTURE.md](../ARCHITECTURE.md).

## Start here

These ten decisions explain the system, and are best read in this order.

1. [01 Build a partitioned ledger, with a target of 20 ms at 40,000 transfers a second](decisions/01-partitioned-ledger-with-a-20-ms-target.md). The promises and the workload, and how PostgreSQL and TigerBeetle fare at them.
2. [02 Two voters in each site, a witness without data, and one grant for the cluster](decisions/02-two-voters-per-site-and-a-witness.md). How a commit reaches both sites, and how either site can serve alone without split brain.
3. [03 A restarted node does not vote until it has learnt what it may have forgotten](decisions/03-restarted-node-votes-only-after-recovery.md). Why a restored or empty disk cannot fork the ledger.
4. [113 Log each transfer once, and execute the logs deterministically in epochs](decisions/113-deterministic-commit-in-epochs.md). How money moves between partitions in one round of Raft, and the two-phase commit that this replaced.
5. [10 Authorize a transfer and look up its ID before anything is logged](decisions/10-authorize-and-deduplicate-before-logging.md). How a transfer is made idempotent.
6. [107 Every replica learns of a commit from the voters, without waiting for the leader](decisions/107-every-replica-learns-commits-from-the-voters.md). Why a transfer crosses the link only twice, whichever site it is sent to.
7. [114 Put all leaders on one machine, and let epochs do the batching](decisions/114-all-leaders-on-one-machine.md). Why spreading the leaders made the ledger slower.
8. [07 An append-only archive with a small index, and one write-ahead log for each node](decisions/07-append-only-archive-and-shared-log.md). What is on the disk, and how the log keeps its fsync latency.
9. [87 Disaster recovery is offline, and starts a ledger with a new ID](decisions/87-offline-recovery-with-a-new-ledger-id.md). What an operator does when a quorum is gone for good.
10. [30 Test the real node code in a deterministic simulation](decisions/30-deterministic-simulation-of-real-nodes.md). How all of this is tested.

## All decisions

### The goal

- [01 Build a partitioned ledger, with a target of 20 ms at 40,000 transfers a second](decisions/01-partitioned-ledger-with-a-20-ms-target.md)

### Replication and failover

- [02 Two voters in each site, a witness without data, and one grant for the cluster](decisions/02-two-voters-per-site-and-a-witness.md)
- [03 A restarted node does not vote until it has learnt what it may have forgotten](decisions/03-restarted-node-votes-only-after-recovery.md) (one rule superseded by 89)
- [09 Use raft-rs, unmodified](decisions/09-raft-rs-unmodified.md)
- [15 Drive raft-rs below `RawNode`, and send the appends ourselves](decisions/15-drive-raft-rs-below-rawnode.md)
- [16 Detect a failure after 180 ms without a round trip, and throttle catch-up](decisions/16-failure-detection-and-throttled-catch-up.md) (its timeout superseded by 122)
- [122 Fail over at once when a connection is refused, and otherwise after 130 ms](decisions/122-fail-over-on-a-refusal-or-after-130-ms.md)
- [19 After a site fails, shrink the voters to the surviving site](decisions/19-shrink-voters-to-the-surviving-site.md)
- [89 Heartbeats carry the peers' incarnations, so that no quorum counts a forgotten answer](decisions/89-heartbeats-carry-incarnations.md)
- [112 After a power loss, a group resumes without one member unless a disk is seen to be old](decisions/112-resume-after-a-power-loss-without-one-member.md) (superseded: a group again waits for every voter)
- [90 In single-site mode, check the grant against the logs, replicate at once and allow removals](decisions/90-three-rules-for-single-site-mode.md)
- [102 Put plain data below the logic, so that modules form layers](decisions/102-modules-in-layers.md)
- [107 Every replica learns of a commit from the voters, without waiting for the leader](decisions/107-every-replica-learns-commits-from-the-voters.md)

### Transfers and reads

- [04 Linearizable reads use ReadIndex, and no leases](decisions/04-readindex-and-no-leases.md) (superseded by 107 and 113)
- [05 Claim the ID and reserve the funds in parallel, and commit at the credit partition](decisions/05-claim-and-reserve-in-parallel.md) (superseded by 113)
- [10 Authorize a transfer and look up its ID before anything is logged](decisions/10-authorize-and-deduplicate-before-logging.md)
- [35 Acknowledge a transfer after one Raft round](decisions/35-acknowledge-after-one-raft-round.md) (superseded by 113)
- [113 Log each transfer once, and execute the logs deterministically in epochs](decisions/113-deterministic-commit-in-epochs.md)
- [110 Each epoch has one settlement time, which is the greatest that any leader has logged](decisions/110-one-settlement-time-for-each-epoch.md)

### Feeds, lookups, cut-offs and account changes

- [49 Index each member's feed inside the archive, and make a cursor a list of counts](decisions/49-feed-index-inside-the-archive.md)
- [50 A transfer lookup is a linearizable read at the leader of the ID's partition](decisions/50-transfer-lookups-go-to-the-leader.md) (superseded by 113)
- [51 A cut-off is a Chandy-Lamport snapshot of running sums](decisions/51-cut-off-by-chandy-lamport-snapshot.md) (partly superseded by 113)
- [52 Admin operations are idempotent, and partition 0 keeps their audit log](decisions/52-idempotent-admin-operations.md) (one rule superseded by 78)
- [78 Account changes wait for reservations, and the leader judges an unknown feed cursor](decisions/78-changes-wait-for-reservations.md) (superseded by 113)

### Storage

- [07 An append-only archive with a small index, and one write-ahead log for each node](decisions/07-append-only-archive-and-shared-log.md) (its index superseded by 39)
- [20 Sync background writes every 256 KB, to protect the log's latency](decisions/20-sync-background-writes-in-small-steps.md)
- [21 ID lookups take no lock, and trust only confirmed archive bytes](decisions/21-id-lookups-without-locks.md) (partly superseded by 38 and 39)
- [22 State transfer copies the archive first, and a damaged node restarts as an empty one](decisions/22-state-transfer-copies-the-archive-first.md)
- [38 Overwrite unconfirmed archive bytes where they differ](decisions/38-overwrite-unconfirmed-archive-bytes.md)
- [39 The ID index uses our own sorted runs](decisions/39-id-index-of-sorted-runs.md)
- [40 Store the Raft log in groups of 1,024 entries, to end latency spikes at compaction](decisions/40-split-the-log-into-groups-of-1024.md)
- [41 Checkpoints are incremental](decisions/41-incremental-checkpoints.md)
- [76 For a long history, merge old index runs eagerly and prefetch their pages](decisions/76-merge-old-runs-and-prefetch-reads.md)
- [77 Skip needless full checkpoints, and grow log files a page at a time](decisions/77-fewer-full-checkpoints-and-true-write-counts.md)
- [96 Tell log corruption from a torn write, and verify checkpoints before a recovery](decisions/96-tell-log-corruption-from-a-torn-write.md)

### Threads and latency

- [06 One event loop and one fsync thread for each node, with pipelined appends](decisions/06-one-event-loop-and-one-fsync-thread.md) (amended by 13 and 42)
- [11 The event loop owns the peers' sockets, and lost messages are retried end to end](decisions/11-event-loop-owns-sockets-and-retries-end-to-end.md) (partly superseded by 12, 13 and 41)
- [13 Followers apply entries on worker threads, and huge pages are off](decisions/13-followers-apply-on-worker-threads.md) (partly superseded by 113)
- [42 The event loop batches its work on an interval of 300 µs](decisions/42-batch-on-a-300-microsecond-interval.md) (its interval superseded by 114)
- [47 For larger clusters, notify duplicate callers, run the lookups in parallel and pace each link](decisions/47-changes-for-larger-clusters.md)
- [61 The allocator keeps freed memory, to avoid page-fault stalls](decisions/61-allocator-keeps-freed-memory.md)
- [65 Keep off the CPU core that handles the disk's interrupts](decisions/65-avoid-the-disk-interrupt-core.md)
- [114 Put all leaders on one machine, and let epochs do the batching](decisions/114-all-leaders-on-one-machine.md)

### Overload and fairness

- [12 Apply backpressure with a concurrency limit at each gateway](decisions/12-concurrency-limit-at-the-gateway.md)
- [54 Share a node by fair queueing, with no default quota](decisions/54-fair-queueing-without-quotas.md)
- [64 Shed a call that has been queued for 500 ms](decisions/64-shed-calls-queued-for-500-ms.md)

### The API, the clients and security

- [08 Clients use a gRPC stream, and a user-space relay simulates the link](decisions/08-grpc-stream-and-delay-relay.md)
- [23 Order a batch only where its transfers conflict, and let HTTP/2 slow a slow reader](decisions/23-batch-ordering-and-stream-backpressure.md) (its default order is superseded by 111)
- [24 The client pings a quiet stream, and fails over to the other site first](decisions/24-client-pings-and-fails-over.md) (partly superseded by 87 and 122)
- [55 Certificate revocations are a grow-only set that spreads by gossip](decisions/55-revocations-spread-by-gossip.md)
- [57 The Java and Python clients return an unknown outcome as a value](decisions/57-clients-return-unknown-as-a-value.md)
- [88 Every answer carries an ordered ledger ID, and a client stops when it changes](decisions/88-ordered-ledger-id-in-every-answer.md)
- [98 The client shares a `wire` crate with the API, and links no server code](decisions/98-the-client-links-no-server-code.md)
- [111 Batches are independent by default, and an ordered payroll is logged as one chain](decisions/111-batches-are-independent-and-chains-keep-order.md)

### Operating a cluster

- [58 Count metrics at the API, and log failover events as they happen](decisions/58-metrics-at-the-api-and-events-in-the-log.md)
- [59 The console is reached through a read-only proxy on the operator's machine](decisions/59-console-through-a-local-proxy.md)
- [66 Graceful shutdown, drain and eviction reuse the failover paths](decisions/66-maintenance-reuses-failover.md)
- [67 A restarting node loads and catches up on two threads](decisions/67-load-checkpoints-on-two-threads.md)
- [68 A release writes one format version and reads a range](decisions/68-write-one-version-and-read-a-range.md)
- [69 A replacement machine keeps the node ID, in a versioned topology](decisions/69-replace-a-machine-under-the-same-id.md)
- [70 Move a replica only while it is a learner](decisions/70-move-only-learners.md)
- [74 `verify` compares replicas at a marker, and proves balances with multiset hashes](decisions/74-verify-with-markers-and-multiset-hashes.md)
- [75 Deploy with one install bundle for each machine, and one systemd unit](decisions/75-one-install-bundle-per-machine.md)

### Backup and disaster recovery

- [17 Recover from a lost quorum online, with `declare-lost`](decisions/17-online-unsafe-recovery.md) (superseded by 87)
- [72 A backup is the archive and a consistent cut without accounts](decisions/72-backup-is-the-archive-and-a-consistent-cut.md) (partly superseded by 113)
- [73 A restore keeps the certificate authority, and takes a new cluster ID](decisions/73-restore-keeps-the-ca-and-changes-the-id.md)
- [87 Disaster recovery is offline, and starts a ledger with a new ID](decisions/87-offline-recovery-with-a-new-ledger-id.md) (some choices superseded by 101 and 108)
- [97 A recovery keeps the requests that it cannot judge, even if that decides an ID anew](decisions/97-recovery-keeps-undecided-requests.md)
- [101 A disaster recovery requires a witness, which may be empty](decisions/101-recovery-requires-a-witness.md)
- [108 A disaster recovery cuts all logs at one epoch, and records the cut in the topology](decisions/108-recovery-cuts-the-logs-at-one-epoch.md)
- [116 A recovery skips ahead in the topology's versions, and changes the operator's file last](decisions/116-recovery-skips-versions-and-records-last.md)

### Testing

- [25 The history checker bounds each balance, and searches only small cases](decisions/25-checker-bounds-each-balance.md)
- [27 The lab runs real processes, with a block of ports, pidfds and a watchdog](decisions/27-local-cluster-of-real-processes.md)
- [28 The load generator is open loop, and draws its backlog from a seed](decisions/28-open-loop-load-generator.md)
- [29 Measure an outage by each partition's newly settled transfers](decisions/29-measure-outages-per-partition.md)
- [30 Test the real node code in a deterministic simulation](decisions/30-deterministic-simulation-of-real-nodes.md)
- [46 Several load generators share one workload and one clock](decisions/46-load-generators-share-one-clock.md)
- [56 Fuzz a real cluster by mutation, and check its answers against the OpenAPI document](decisions/56-mutation-fuzzing-against-a-real-cluster.md)
- [91 The simulator models forked archives, returning disks and tiny bounds](decisions/91-realistic-disks-in-the-simulator.md) (one rule superseded by 101)
- [92 Keep a suite of planted bugs, and check invariants in random runs](decisions/92-planted-bugs-test-the-tests.md)
- [93 Simulate disaster recovery with one history for each ledger](decisions/93-simulate-recovery-with-a-history-per-ledger.md)
- [99 The simulator is a separate program, so the shipped one cannot switch a safety rule off](decisions/99-simulator-is-a-separate-program.md)
- [106 The simulator checks the epoch commit against reference executors](decisions/106-simulate-epochs-against-reference-executors.md)
- [109 Test the executors against a naive ledger, and check a checkpoint's accounts against running sums](decisions/109-test-the-executors-against-a-naive-ledger.md)
- [121 Test with fourteen unlike days of traffic, over gRPC and HTTP](decisions/121-fourteen-days-of-traffic.md)

## Reports

### Benchmarks and failure drills

- [14 The baseline benchmark](reports/14-baseline-benchmark.md)
- [34 The first failure drills at full size](reports/34-first-full-size-drills.md)
- [36 The failure drills after early acknowledgement](reports/36-drills-after-early-acknowledgement.md)
- [43 Peak throughput and overload on one machine](reports/43-peak-throughput-on-one-machine.md)
- [48 Scaling runs on noisy virtual machines](reports/48-scaling-runs-on-noisy-machines.md)
- [62 The failure drills after the operator's tools were added](reports/62-drills-after-the-operator-tools.md)
- [63 Tracing the remaining latency stalls](reports/63-tracing-the-remaining-stalls.md)
- [86 The failure drills on the commit of the fourth audit](reports/86-drills-on-the-audited-commit.md)
- [94 The disaster recovery drill](reports/94-recovery-drill.md)
- [100 Speed before and after the safety work](reports/100-speed-after-the-safety-work.md)
- [104 The benchmarks run by run, from the baseline to `c75a2ae`](reports/104-performance-run-by-run.md)
- [118 Drills and benchmarks of the epoch commit](reports/118-drills-and-benchmarks-of-the-epoch-commit.md)
- [119 The old and the new commit on separate machines](reports/119-old-and-new-commit-on-separate-machines.md)

### Independent audits

- [33 The first audit: power loss on separate machines](reports/33-first-audit-power-loss.md)
- [60 The second audit: early acknowledgement under faults](reports/60-second-audit.md)
- [80 The third audit: maintenance, machine changes and backups](reports/80-third-audit.md)
- [82 The fourth audit: a full pass, and the gaps in coverage](reports/82-fourth-audit.md)
- [95 The fifth audit: disaster recovery under load](reports/95-fifth-audit.md)
- [103 The audits run by run, and every bug that they found](reports/103-audit-run-by-run.md)
- [105 The audit after a recovery began to require a witness](reports/105-audit-after-the-witness-rule.md)
- [120 The audit of the commit in epochs](reports/120-audit-of-the-epoch-commit.md)

### Simulator runs

- [18 Six replication bugs that the simulator found](reports/18-six-replication-bugs-found-by-simulation.md)
- [31 The simulator against 11 removed safety rules and 25 planted bugs](reports/31-simulator-against-removed-rules.md)
- [32 The first 100,000 simulator seeds](reports/32-first-100000-seeds.md)
- [53 Checking account changes and cut-offs, with 12 planted bugs](reports/53-checking-account-changes-and-cut-offs.md)

### Reviews of the code

- [71 A review of replica moves: six bugs](reports/71-review-of-replica-moves.md)
- [79 The first clean-up of the code](reports/79-first-code-clean-up.md)
- [81 The second clean-up of the code](reports/81-second-code-clean-up.md)
- [83 A review of the grant and of `declare-lost`](reports/83-review-of-the-grant-and-unsafe-recovery.md)
- [84 A review of the store after `declare-lost`: two bugs](reports/84-review-of-storage-after-unsafe-recovery.md)
- [85 A review and a model of early acknowledgement](reports/85-review-of-early-acknowledgement.md)
- [117 A review of the tests that the epoch commit replaced](reports/117-review-of-the-replaced-tests.md)
- [115 Attacks on the epoch commit: four faults, and what held](reports/115-attacks-on-the-epoch-commit.md)

## How to read an entry

Below its summary, an entry tells what was known when it was written, and its file, type and test names are those of that time.
Entries refer to each other by number. Decisions and reports share one series of numbers, which has a few gaps.

Entries 02 to 09 rest on five throwaway prototypes. Their code and full tables are under `spikes/` in commit `d19d5af`
(`git worktree add ../prototypes d19d5af`). Unless an entry says otherwise, it was measured on one 32-core virtual machine with
one virtual disk, over loopback. `p99` is the latency that 1% of requests exceed. P1 to P7 are [the promises](../docs/promises.md),
and "the contract load" is [40,000 transfers a second over 30 million accounts](../docs/promises.md#the-contract-workload).

The summaries and the ten entries under "Start here" use the field's terms, as [the glossary](../docs/glossary.md) defines them.
The other entries keep the words in which they were written:

| An entry may say | It means |
|---|---|
| admission, mute, census, marker, floor | Restart recovery ([03](decisions/03-restarted-node-votes-only-after-recovery.md)): a restarted replica does not vote until it has polled all voters, or a leader has committed a recovery entry. The floor is its vote floor |
| beat | The interval on which a thread batches its work ([42](decisions/42-batch-on-a-300-microsecond-interval.md)) |
| boot | An incarnation: one run of a node's process |
| chase | To ask again for the missing vote on a transfer ([05](decisions/05-claim-and-reserve-in-parallel.md)) |
| desk | The operator's admin host |
| ending | The commit or abort message of a transfer |
| engine, deciding thread; a turn | The event loop; one iteration of it |
| fence, mark, echo | A barrier across all partitions, its request and its acknowledgement ([35](decisions/35-acknowledge-after-one-raft-round.md)). To fence a *node* is to shut it out |
| floor, bare probe (in a benchmark) | One round trip between the sites with one fsync, measured beside the load |
| foresee | To acknowledge early ([35](decisions/35-acknowledge-after-one-raft-round.md)) |
| front, port | The API server and its listener |
| grant, holder | The witness's permission for one site to serve alone, and the site that has it ([02](decisions/02-two-voters-per-site-and-a-witness.md)) |
| hand-over, heir | A Raft leadership transfer, and its target |
| home | The partition that deduplicates a transfer's ID |
| image | A checkpoint's contents |
| join | The credit partition's matching of a transfer's two votes ([05](decisions/05-claim-and-reserve-in-parallel.md)) |
| level | Caught up |
| member | A bank; or, of a Raft group, a peer |
| order, register | An admin operation, and the audit log that deduplicates it ([52](decisions/52-idempotent-admin-operations.md)) |
| override, declaration, era, pledge | Parts of the deleted command `declare-lost` ([17](decisions/17-online-unsafe-recovery.md)) |
| parcel | A machine's install bundle |
| ping | A heartbeat |
| ruling | The decision on a transfer |
| screening | The check of a transfer's owner and ID before it is logged ([10](decisions/10-authorize-and-deduplicate-before-logging.md)) |
| script, story | A directed test, in the simulator or of one crate |
| spare | A Raft learner |

## Adding an entry

Take the next number, and put the file in `decisions/` or `reports/`. Title a decision with what was chosen, open it with its status and
a summary of three lines, and list it here. When a decision supersedes another, change the older one's status and keep its text.
