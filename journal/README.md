# Journal

The journal records why Meridian is built as it is. Each **decision** gives the problem, the options with their numbers,
the choice, and what we got wrong. Each **report** gives the results of a benchmark, a failure drill, an audit or a review.
Every entry opens with its present status and a summary. For the system as it is today, read [ARCHITECTURE.md](../ARCHITECTURE.md).
The code, and every review, test and audit that is recorded here, were made by models.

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
- [144: Every call to a site that serves alone waits for a round trip outside it](decisions/144-reads-wait-for-the-witness.md)
- [145: A lone site's new leader waits for the witness, and for nobody in its place](decisions/145-a-new-leader-waits-for-the-witness-alone.md)
- [146: A restarted witness does not take a site's silence for an answer](decisions/146-silence-is-no-answer.md)
- [147: A process that has lost over a second begins again](decisions/147-a-process-that-has-lost-time-begins-again.md)
- [176 All groups share one packet to each peer, and a learner writes every 4 ms](decisions/176-one-packet-for-all-groups.md)
- [177 The other site's voters forward each entry to their learner](decisions/177-the-far-voters-forward-entries.md)
- [178 Catching up has one budget, which follows the link's delay](decisions/178-one-budget-for-catching-up.md)
- [179 Nodes that share no group exchange a third of the heartbeats](decisions/179-fewer-heartbeats-between-strangers.md)
- [193 Each node times the commit's path, and the least that explains a delay is removed](decisions/193-one-judgement-of-health.md)
- [194 A long freeze still counts as a crash](decisions/194-a-long-freeze-still-counts-as-a-crash.md)
- [243 A node is slow only if the load does not explain its delay](decisions/243-slow-or-only-busy.md)
- [244 The surer the cause, the shorter the wait that evicts a site](decisions/244-when-a-site-is-evicted.md)
- [247 A new machine votes before it has the old history](decisions/247-a-new-machine-votes-before-it-has-the-history.md)
- [248 What a returning node costs the others](decisions/248-what-a-returning-node-costs.md)
- [303 Catching up writes less, and at an even pace](decisions/303-catching-up-writes-less-and-evenly.md)
- [340 After a full stop, wait for whoever may know more](decisions/340-after-a-full-stop-wait-for-whoever-may-know-more.md)
- [341 A larger quorum does not stop a cloned voter](decisions/341-a-larger-quorum-does-not-stop-a-clone.md)
- [370 The second copy comes before a short pause](decisions/370-the-second-copy-comes-before-a-short-pause.md)
- [405 Every data node stores that a history was lost](decisions/405-every-node-stores-that-a-history-was-lost.md)
- [406 Pin the place at which a replica was last heard](decisions/406-pin-the-place-where-a-replica-was-last-heard.md)
- [407 Ask the hypervisor whether the machine is a copy](decisions/407-ask-the-hypervisor-about-clones.md)
- [1020 The other site takes over from a lone site by an ordinary election](decisions/1020-a-handover-is-an-election.md)
- [1021 A lone site commits only with the witness](decisions/1021-a-lone-site-commits-only-with-the-witness.md)
- [1060 Two operators may vouch for a machine's disk](decisions/1060-operators-vouch-for-the-disks.md)
- [1062 A freeze is no crash where no revert is possible](decisions/1062-a-freeze-is-no-crash-where-no-revert-is-possible.md)
- [1063 Wide quorums hold from every start](decisions/1063-wide-quorums-from-every-start.md)
- [2010 A lone site stops before its witness is full](decisions/2010-a-lone-site-stops-before-its-witness-is-full.md)
- [2031 A mark outside the disks](decisions/2031-a-mark-outside-the-disks.md)
- [2361 A lone site on bare metal takes one round trip for a step](decisions/2361-a-lone-site-on-bare-metal-asks-for-no-clock.md)
- [2420 The witness checks the time with which both sites start](decisions/2420-the-witness-checks-the-time-of-a-full-start.md)
- [2362 Copies go faster to a site that has no votes](decisions/2362-copies-go-faster-to-a-site-without-votes.md)

### Transfers and reads

- [04 Linearizable reads use ReadIndex, and no leases](decisions/04-readindex-and-no-leases.md) (superseded by 107 and 113)
- [05 Claim the ID and reserve the funds in parallel, and commit at the credit partition](decisions/05-claim-and-reserve-in-parallel.md) (superseded by 113)
- [10 Authorize a transfer and look up its ID before anything is logged](decisions/10-authorize-and-deduplicate-before-logging.md)
- [35 Acknowledge a transfer after one Raft round](decisions/35-acknowledge-after-one-raft-round.md) (superseded by 113)
- [113 Log each transfer once, and execute the logs deterministically in epochs](decisions/113-deterministic-commit-in-epochs.md)
- [110 Each epoch has one settlement time, which is the greatest that any leader has logged](decisions/110-one-settlement-time-for-each-epoch.md)
- [153 Payments are built behind draft rules that no ledger reaches](decisions/153-payments-behind-draft-rules.md)
- [154 Plain transfers and steps travel in two lanes of fixed-width rows](decisions/154-two-lanes-for-requests.md)
- [155 Holds live with their payer, and a later step proves what it was derived from](decisions/155-holds-and-the-basis-of-a-step.md)
- [156 A member's day and the house's: positions, listings, own accounts, declines, totals and withdrawals](decisions/156-a-members-day-and-the-houses.md)
- [157 A step at the gateway, in the ID index and in the simulator](decisions/157-a-step-at-the-gateway.md)
- [181 A node's replicas execute in one sweep, and share their messages](decisions/181-one-sweep-over-a-nodes-partitions.md)
- [182 Pack the receipts and the entries, and keep the receipts' bodies](decisions/182-pack-receipts-and-keep-their-bodies.md)
- [1280 Receipts keep their bodies, and are packed on another thread](decisions/1280-receipts-are-packed-on-another-thread.md)
- [1281 The clocks are estimated once for an epoch](decisions/1281-clocks-are-estimated-once-for-an-epoch.md)
- [1282 An epoch costs packets and wake-ups, and not six logs](decisions/1282-fewer-packets-for-an-epoch.md)
- [183 Replicas with much to do execute on several threads](decisions/183-replay-on-several-threads.md)
- [184 One partition decides an ordered batch, from quotes of the other partitions' funds](decisions/184-an-ordered-batch-in-one-epoch.md)
- [263 The checker explains each payment by one first step, and `verify` recounts the totals](decisions/263-checking-payments-from-outside.md)
- [264 A post is sent when its hold is answered](decisions/264-timing-confirmed-payments.md)
- [1200 Payees learn of holds from their feeds, and take their time](decisions/1200-payees-that-take-their-time.md)
- [1202 A release can be built from a profile of the labs](decisions/1202-a-build-guided-by-a-profile.md)
- [300 A live feed reads what is stable, and waits for nothing](decisions/300-live-feeds-read-what-is-stable.md)
- [1261 What ends a hold goes before new work](decisions/1261-what-ends-a-hold-goes-first.md)
- [1262 A pay or a hold in an ordered batch is quoted as a transfer](decisions/1262-ordered-pays-and-holds.md)
- [1240 The gateway is a third stage, and offers new calls to execution](decisions/1240-the-gateway-is-a-third-stage.md)
- [1241 One task runs transfers and steps](decisions/1241-one-task-for-transfers-and-steps.md)
- [1242 A gateway's node packs its commands](decisions/1242-gateways-pack-their-commands.md)
- [1260 Live feeds are pushed from the records that go to the archive](decisions/1260-live-feeds-are-pushed.md)
- [301 A post is as fast as its hold, and both cost less](decisions/301-a-post-as-fast-as-its-hold.md)
- [1220 Holds lie in flat tables, and each pass prefetches them](decisions/1220-flat-tables-for-holds.md)
- [1221 Requests are hashed a word at a time, placed once, and decided by one rule](decisions/1221-quick-checksums-and-one-debit-rule.md)
- [1222 Under a high load, partitions execute on fixed threads](decisions/1222-partitions-on-fixed-threads.md)
- [1223 Messages keep their copies of the steps, and what the passes still cost](decisions/1223-what-the-passes-still-cost.md)
- [1450 A net debit cap is split into slices, and a debit beyond its slice is decided in the third pass](decisions/1450-the-net-debit-cap.md)
- [355 A hold reserves room in the accounts that it will credit](decisions/355-holds-reserve-room.md)
- [357 A node leaves its clock's jumps out, and sites that disagree give the earlier time](decisions/357-which-clocks-to-believe.md)
- [410 A message between machines needs two senders](decisions/410-two-machines-vouch-for-a-message.md)
- [411 The witness breaks ties between clocks](decisions/411-the-witness-breaks-ties-between-clocks.md)

### Feeds, lookups, cut-offs and account changes

- [49 Index each member's feed inside the archive, and make a cursor a list of counts](decisions/49-feed-index-inside-the-archive.md)
- [50 A transfer lookup is a linearizable read at the leader of the ID's partition](decisions/50-transfer-lookups-go-to-the-leader.md) (superseded by 113)
- [51 A cut-off is a Chandy-Lamport snapshot of running sums](decisions/51-cut-off-by-chandy-lamport-snapshot.md) (partly superseded by 113)
- [52 Admin operations are idempotent, and partition 0 keeps their audit log](decisions/52-idempotent-admin-operations.md) (one rule superseded by 78)
- [78 Account changes wait for reservations, and the leader judges an unknown feed cursor](decisions/78-changes-wait-for-reservations.md) (superseded by 113)
- [1470 The house's controls, outside the passes](decisions/1470-the-houses-controls-outside-the-passes.md)
- [1490 Settlement derives its IDs, and reads what is booked from the audit log](decisions/1490-settlement-keeps-no-state.md)
- [1491 Open holds are listed by two bytes a row, and a search filters in the command](decisions/1491-open-holds-by-two-bytes-a-row.md)
- [1492 A day's seal is made outside the ledger, from the feeds](decisions/1492-seals-are-made-outside-the-ledger.md)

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
- [163 Old history moves to object storage](decisions/163-old-history-in-object-storage.md)
- [171 Our own write-ahead log, on prewritten segments](decisions/171-our-own-log.md)
- [172 One fsync for each write, with stamped sectors](decisions/172-one-fsync-with-stamped-sectors.md)
- [173 Queueing the log's writes gains nothing](decisions/173-queued-writes-gain-nothing.md)
- [174 A start writes again only what can be unsynced](decisions/174-a-start-rewrites-only-what-can-be-unsynced.md)
- [213 Time-ordered IDs skip old runs](decisions/213-time-ordered-ids-skip-old-runs.md)
- [258 Shed the lookups that a disk has no time for](decisions/258-shed-lookups-that-the-disk-has-no-time-for.md)
- [259 Time-ordered IDs leave the index for a table in each object](decisions/259-time-ordered-ids-leave-the-index.md)
- [260 A start looks only at recent segments](decisions/260-a-start-looks-only-at-recent-segments.md)
- [1300 The archive is packed in blocks of 16 KiB, by a codec without tables](decisions/1300-packed-archive.md)
- [1550 The archive's codec checks nothing as it packs, and the scrub does not unpack](decisions/1550-a-leaner-codec-for-the-archive.md)
- [1302 The ID index packs its entries, and keeps its merges](decisions/1302-index-entries-of-eight-bytes.md)
- [291 The archive keeps up on a slow disk](decisions/291-the-archive-keeps-up-on-a-slow-disk.md)
- [307 A deletion needs only the newest checkpoint](decisions/307-a-deletion-needs-only-the-newest-checkpoint.md)
- [308 A folder's objects are written in steps](decisions/308-a-folders-objects-are-written-in-steps.md)
- [309 One thread makes all of a lookup's reads](decisions/309-one-thread-makes-all-of-a-lookups-reads.md)
- [360 A record starts only where the ledger says so](decisions/360-a-record-starts-only-where-the-ledger-says.md)
- [361 Damaged logs are pieced together by their running hashes](decisions/361-damaged-logs-are-pieced-together-by-hash.md)
- [362 `verify` samples the IDs that do not fit in memory](decisions/362-verify-samples-the-ids-that-do-not-fit.md)
- [1040 The witness keeps a lone site's entries in its ordinary log, sealed](decisions/1040-the-witness-keeps-entries-in-its-log.md)
- [1120 Only a store's own word makes an object missing or rotten](decisions/1120-only-a-stores-own-word-counts.md)
- [1320 A checkpoint is due by the time that a restart would replay](decisions/1320-a-checkpoint-is-due-by-replay-time.md)
- [1321 A replica that is far behind copies, although the log reaches it](decisions/1321-a-site-that-is-far-behind-copies.md)
- [1570 One machine keeps the link busy while its site catches up](decisions/1570-one-machine-keeps-the-link-busy.md)
- [1740 Dead files are freed more slowly, and a rejoin's worst second is the disk's](decisions/1740-dead-files-are-freed-more-slowly.md)
- [1322 Learners write every 20 ms unless a neighbour stalls](decisions/1322-lazier-learners-and-kept-segments.md)
- [2160 A node knows by itself when it was cut off](decisions/2160-a-node-knows-when-it-was-cut-off.md)
- [2390 A newer allocator, and a bound on what it keeps](decisions/2390-the-allocator-and-a-bound-on-its-surplus.md)
- [2391 Memory holds a few words of every filter](decisions/2391-a-few-words-of-every-filter.md)
- [2392 A recovery replays the witness's entries as it copies them](decisions/2392-a-recovery-replays-as-it-copies.md)

### Threads and latency

- [06 One event loop and one fsync thread for each node, with pipelined appends](decisions/06-one-event-loop-and-one-fsync-thread.md) (amended by 13 and 42)
- [11 The event loop owns the peers' sockets, and lost messages are retried end to end](decisions/11-event-loop-owns-sockets-and-retries-end-to-end.md) (partly superseded by 12, 13 and 41)
- [13 Followers apply entries on worker threads, and huge pages are off](decisions/13-followers-apply-on-worker-threads.md) (partly superseded by 113)
- [42 The event loop batches its work on an interval of 300 µs](decisions/42-batch-on-a-300-microsecond-interval.md) (its interval superseded by 114)
- [47 For larger clusters, notify duplicate callers, run the lookups in parallel and pace each link](decisions/47-changes-for-larger-clusters.md)
- [61 The allocator keeps freed memory, to avoid page-fault stalls](decisions/61-allocator-keeps-freed-memory.md)
- [65 Keep off the CPU core that handles the disk's interrupts](decisions/65-avoid-the-disk-interrupt-core.md)
- [114 Put all leaders on one machine, and let epochs do the batching](decisions/114-all-leaders-on-one-machine.md)
- [168 A replica's health, fencing and log identity get a module each](decisions/168-three-parts-of-a-replica.md)
- [187 A node is two stages](decisions/187-a-node-is-two-stages.md)
- [188 What relied on one thread](decisions/188-what-relied-on-one-thread.md)
- [189 Slowness does not multiply the work](decisions/189-slowness-does-not-multiply-the-work.md)
- [202 One self-checking index of accounts](decisions/202-one-self-checking-account-index.md)
- [203 Stalls of our own making, and how to tell them from the host's](decisions/203-stalls-of-our-own-making.md)
- [204 A cheaper front, on the same libraries](decisions/204-a-cheaper-front.md)
- [190 Pacing epochs and wake-ups](decisions/190-pacing-epochs-and-wake-ups.md)
- [1551 An epoch waits for 32 transfers, for at most one more interval](decisions/1551-fewer-epochs-at-the-contracts-rate.md)
- [226 What another member's use of payments may change for you](decisions/226-what-other-members-can-do-to-you.md)
- [231 Execution stays on one thread, and costs less](decisions/231-one-cheaper-execution-thread.md)
- [232 Short queues in an overload, and refusals at the API](decisions/232-short-queues-in-an-overload.md)
- [273 Cheaper messages in a large cluster](decisions/273-cheaper-messages-in-a-large-cluster.md)
- [287 Steps of payments are encoded faster, to the same bytes](decisions/287-cheaper-steps-of-payments.md)
- [292 Huge pages, and smaller savings in execution](decisions/292-huge-pages.md)
- [312 What held twelve machines back](decisions/312-what-held-twelve-machines-back.md)
- [1530 Confirmed payments need CPU to spare for the surge](decisions/1530-leave-cpu-for-the-surge.md)
- [1700 Execution's turns stay as long as they are](decisions/1700-executions-turns-stay-long.md)
- [1720 The API reads calls less often while many are running, and replies wake it](decisions/1720-the-api-reads-calls-less-often.md)
- [2300 The passes wait less for memory, and do less twice](decisions/2300-cheaper-passes.md)
- [2331 The pace of epochs, the API's interval and the build stay as they are](decisions/2331-the-pace-and-the-build-stay.md)

### Overload and fairness

- [12 Apply backpressure with a concurrency limit at each gateway](decisions/12-concurrency-limit-at-the-gateway.md)
- [54 Share a node by fair queueing, with no default quota](decisions/54-fair-queueing-without-quotas.md)
- [64 Shed a call that has been queued for 500 ms](decisions/64-shed-calls-queued-for-500-ms.md)
- [365 Every command of a call passes one gate](decisions/365-every-command-passes-one-gate.md)
- [2120 A feed catches up many pages at a time](decisions/2120-a-feed-catches-up-many-pages-at-a-time.md)
- [2121 No hold is granted that its payee would see too late](decisions/2121-no-hold-that-its-payee-would-see-too-late.md)

### The API, the clients and security

- [08 Clients use a gRPC stream, and a user-space relay simulates the link](decisions/08-grpc-stream-and-delay-relay.md)
- [23 Order a batch only where its transfers conflict, and let HTTP/2 slow a slow reader](decisions/23-batch-ordering-and-stream-backpressure.md) (its default order is superseded by 111)
- [24 The client pings a quiet stream, and fails over to the other site first](decisions/24-client-pings-and-fails-over.md) (partly superseded by 87 and 122)
- [55 Certificate revocations are a grow-only set that spreads by gossip](decisions/55-revocations-spread-by-gossip.md)
- [57 The Java and Python clients return an unknown outcome as a value](decisions/57-clients-return-unknown-as-a-value.md)
- [88 Every answer carries an ordered ledger ID, and a client stops when it changes](decisions/88-ordered-ledger-id-in-every-answer.md)
- [1100 A request that may lift a restriction names its ledger](decisions/1100-a-lift-names-its-ledger.md)
- [1101 After a loss, payments wait until blocks are confirmed](decisions/1101-payments-wait-until-blocks-are-confirmed.md)
- [1102 The answer to a restriction waits for the standby](decisions/1102-a-restrictions-answer-waits-for-the-standby.md)
- [98 The client shares a `wire` crate with the API, and links no server code](decisions/98-the-client-links-no-server-code.md)
- [111 Batches are independent by default, and an ordered payroll is logged as one chain](decisions/111-batches-are-independent-and-chains-keep-order.md)
- [148 A revocation by name ends a generation, and the replacement carries its own admission](decisions/148-revoke-generations-and-not-times.md)
- [149 Nodes' certificates last a year, and nodes report the certificates that they see](decisions/149-node-certificates-last-a-year.md)
- [150: One CSV reader, and a summary that says what moved](decisions/150-one-csv-reader-and-an-honest-summary.md)
- [151: An ordered batch stops at a debit account that is not open](decisions/151-an-ordered-batch-stops-at-an-unopened-account.md)
- [152: Space out the copies of bulky calls](decisions/152-space-out-the-copies-of-bulky-calls.md)
- [208 One table says who may make each call, and what it weighs](decisions/208-one-table-of-calls.md)
- [209 Payments in the protocol: new calls, old answers, and one path for a first step](decisions/209-payments-in-the-protocol.md)
- [210 One gate at the gateway refuses every call that needs later rules](decisions/210-one-gate-before-the-switch.md)
- [211 Declines are listed for every member](decisions/211-declines-are-listed-for-every-member.md)
- [237 One state machine for a connection, on one thread until that falls behind](decisions/237-one-state-machine-for-a-connection.md)
- [238 Stalls while connections open](decisions/238-stalls-while-connections-open.md)
- [239 The time of the clients, and two build options](decisions/239-the-time-of-the-clients.md)
- [268 The audit log lies in the archive, and has every act](decisions/268-the-audit-log-lies-in-the-archive.md)
- [269 Roles lie in the certificate](decisions/269-roles-lie-in-the-certificate.md)
- [270 An approval allows lines of text, and carries nothing out](decisions/270-approvals-are-lines-of-text.md)
- [296 Costly callers run on a helper, and growing pools keep their places](decisions/296-costly-callers-and-growing-pools.md)
- [297 A batch starts while it is being read](decisions/297-batches-and-bursts.md)
- [298 What our own HTTP costs and saves](decisions/298-what-our-own-http-costs-and-saves.md)
- [299 The time of the command line](decisions/299-the-time-of-the-command-line.md)
- [315 The OpenAPI document is generated](decisions/315-openapi-is-generated.md)
- [350 One rule says which replies are final](decisions/350-one-rule-says-which-replies-are-final.md)
- [351 A CSV row is refused only if it has two readings](decisions/351-a-csv-row-is-refused-only-if-it-has-two-readings.md)
- [352 The commands remember what they called unpaid](decisions/352-the-commands-remember-what-they-called-unpaid.md)
- [356 The gateway tells the ledger which votes are revoked](decisions/356-revoked-votes.md)
- [415 A machine's arrival ends one generation, however many hosts make it](decisions/415-a-machines-arrival-marks-its-range.md)
- [416 A node announces a revocation of nodes before it makes it](decisions/416-revocations-of-nodes-are-announced.md)
- [530 Every commit and every election needs a wide quorum](decisions/530-wide-quorums.md)
- [550 The leader that chooses an entry's time also judges the doubt](decisions/550-the-leader-judges-the-doubt.md)
- [552 `verify` compares every ID, with a filter and further readings](decisions/552-verify-compares-every-id.md)
- [570 An unanswered request in doubt yields to what others may have been told](decisions/570-an-unanswered-request-yields.md)
- [591 A rate limit lets every batch end](decisions/591-a-rate-limit-lets-every-batch-end.md)
- [593 One operator revokes only a few keys](decisions/593-one-operator-revokes-only-a-few.md)
- [614 The failure timeout follows the stalls that most nodes share](decisions/614-the-failure-timeout-follows-shared-stalls.md)
- [680 Two archives that lack a replica's records prove a loss](decisions/680-two-archives-prove-a-loss.md)
- [700 The witness's monotonic clock shows who has moved](decisions/700-the-witnesss-monotonic-clock.md)
- [790 A leader probes a peer's clock before it logs a call](decisions/790-a-leader-probes-a-peers-clock.md) (undone)
- [1080 A feed cursor or a standby proves a loss, and stops the ledger](decisions/1080-a-feed-cursor-proves-a-loss.md)
- [1760 After a full stop, the ledger can wait for the followers of named members](decisions/1760-wait-for-named-followers.md)
- [1081 An unsynchronized clock confirms no time](decisions/1081-unsynchronized-clocks-confirm-no-time.md)
- [1082 A leader probes the other site only for a step that is nearly due](decisions/1082-probe-only-for-a-step-that-is-nearly-due.md)
- [720 One operator revokes only a node that the ledger can spare](decisions/720-one-operator-revokes-only-a-spare-node.md)
- [1590 The authority's root is replaced through `ca.pem`, in three steps](decisions/1590-replacing-the-root.md)
- [1591 The two-person rule travels in the policy, with the epoch at which a replica showed it](decisions/1591-the-rule-travels-in-the-policy.md)
- [721 The policy carries recent acts](decisions/721-the-policy-carries-recent-acts.md)
- [1800 The object stores keep a copy of the policy](decisions/1800-the-object-stores-keep-the-policy.md)
- [740 After a loss, an unknown ID needs the user's word](decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md)
- [1121 A row with two readings is refused](decisions/1121-a-row-with-two-readings-is-refused.md)
- [1122 Checksums from the client to the parser](decisions/1122-checksums-from-the-client-to-the-parser.md)
- [1340 ISO 20022 runs beside the ledger, with its messages at relays](decisions/1340-iso-20022-beside-the-ledger.md)
- [2060 One resolver finds the payment that a message is about](decisions/2060-one-resolver-finds-a-messages-payment.md)
- [2061 An inbox's items get a second name, which outlasts a restore](decisions/2061-names-that-outlast-a-restore.md)
- [2062 A gateway demands its hubs' certificates, on loopback too](decisions/2062-a-gateway-demands-certificates.md)
- [2090 A fetch is found, absent or unknown, and waits in a bounded lane](decisions/2090-a-fetch-has-three-outcomes.md)
- [2091 The relays are a replicated store, with quorums, digests and a scrub](decisions/2091-the-relays-are-a-replicated-store.md)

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
- [135 The log alone sets the ledger's rules](decisions/135-the-log-alone-sets-the-rules.md)
- [136 Formats change in a planned stop, and CI opens frozen data](decisions/136-a-planned-stop-and-frozen-data.md)
- [137 Bytes that are intact but unknown stop the node](decisions/137-intact-but-unknown-is-not-damage.md)
- [138 The backups of `eb8aab4` are converted as they are read](decisions/138-unsigned-backups-are-converted-on-reading.md)
- [198 The lab makes links, disks and machines slow from outside the node](decisions/198-gray-failures-from-outside-the-node.md)
- [199 Each gray failure has a drill, whose seed draws its size](decisions/199-a-drill-for-each-gray-failure.md)
- [200 A reserve of disk, which the gateways keep](decisions/200-a-reserve-of-disk.md)
- [201 `meridian doctor` needs no running node, and says what it cannot tell](decisions/201-doctor-needs-no-running-node.md)
- [274 A release is one script, and its package starts nothing](decisions/274-a-release-is-one-script.md)
- [286 Watching the business](decisions/286-watching-the-business.md)
- [1001 Old rules only replay, behind one gate in the leaders](decisions/1001-old-rules-only-replay.md)
- [1411 The nodes judge the warnings, and the server ships without the test tools](decisions/1411-warnings-and-the-packaged-server.md)
- [1510 One version number, in the log and on each disk](decisions/1510-one-version-in-the-log-and-on-each-disk.md)
- [1511 Machines with a newer release are on trial while two older replicas work](decisions/1511-newer-machines-are-on-trial.md)
- [1512 Two releases are compared by samples of simulated runs, and by a drill](decisions/1512-what-compat-compares.md)

### Backup and disaster recovery

- [17 Recover from a lost quorum online, with `declare-lost`](decisions/17-online-unsafe-recovery.md) (superseded by 87)
- [72 A backup is the archive and a consistent cut without accounts](decisions/72-backup-is-the-archive-and-a-consistent-cut.md) (partly superseded by 113)
- [73 A restore keeps the certificate authority, and takes a new cluster ID](decisions/73-restore-keeps-the-ca-and-changes-the-id.md)
- [87 Disaster recovery is offline, and starts a ledger with a new ID](decisions/87-offline-recovery-with-a-new-ledger-id.md) (some choices superseded by 101 and 108)
- [97 A recovery keeps the requests that it cannot judge, even if that decides an ID anew](decisions/97-recovery-keeps-undecided-requests.md)
- [101 A disaster recovery requires a witness, which may be empty](decisions/101-recovery-requires-a-witness.md)
- [108 A disaster recovery cuts all logs at one epoch, and records the cut in the topology](decisions/108-recovery-cuts-the-logs-at-one-epoch.md)
- [116 A recovery skips ahead in the topology's versions, and changes the operator's file last](decisions/116-recovery-skips-versions-and-records-last.md)
- [139 A replaced checkpoint is kept as a fallback, unless it is known to be needless](decisions/139-a-fallback-is-kept-unless-it-is-known-to-be-needless.md)
- [140 A fallback stores the node's topology, and can stand in for a lost log](decisions/140-a-fallback-stores-its-topology.md)
- [141 A recovery states its loss by settlement time](decisions/141-resend-by-settlement-time.md)
- [142 Every known loss gets a new ledger ID](decisions/142-every-known-loss-gets-a-new-ledger-id.md)
- [143 A recovery fences the lost machines that it can reach](decisions/143-fence-the-machines-that-are-given-up.md)
- [345 Without the witness, a recovery waits until the senders say which requests to execute](decisions/345-the-senders-decide-what-a-recovery-cannot.md)
- [346 A ledger that follows a loss withdraws the permissions that a lost act could have ended](decisions/346-a-loss-withdraws-permissions.md)
- [400 A request in doubt gets the outcome that its sender was told, or none](decisions/400-no-outcome-contradicts-an-answer.md)
- [1571 `verify` reads an archive once, too](decisions/1571-verify-reads-once.md)
- [1301 A backup's proof reads it once, and sorts clues on the disk](decisions/1301-a-backup-is-checked-in-one-reading.md)
- [1140 A standby follows the stable archive, and checks it](decisions/1140-a-standby-follows-the-stable-archive.md)
- [1141 A promotion prepares every machine, and then converts them](decisions/1141-a-promotion-prepares-and-then-converts.md)
- [1142 A planned move closes the ledger in its policy, and then takes a last cut](decisions/1142-a-planned-move-closes-the-ledger-first.md)
- [1780 A recovery goes on from the standby's cut, if that is later](decisions/1780-a-recovery-goes-on-from-the-standbys-cut.md)
- [1960 Survivors prove that a standby's cut is of their history](decisions/1960-survivors-prove-the-standbys-cut.md)
- [1781 A standby carries a recovered ledger's signed word to the old site](decisions/1781-a-standby-carries-the-new-ledgers-word.md)
- [1041 A recovery adds the witness's entries to the survivors' logs before it plans](decisions/1041-a-recovery-reads-the-witnesss-entries.md)
- [2150 One table says what a ledger that has ended may still do](decisions/2150-one-table-for-a-ledger-that-has-ended.md)
- [2180 One function changes a cluster file's ledger](decisions/2180-one-function-changes-a-files-ledger.md)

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
- [132: The simulator has one random stream for each purpose](decisions/132-one-random-stream-for-each-purpose.md)
- [133: Build once, and run the tests side by side](decisions/133-tests-side-by-side.md)
- [1191. A quick sample of the tests, and a berth for each lab](decisions/1191-a-quick-sample-and-a-berth-for-each-lab.md)
- [134: A somewhat cheaper simulator, in the one build](decisions/134-a-cheaper-simulator.md)
- [158 One Go checker](decisions/158-one-go-checker.md)
- [1000 The ledger and the node are layers, above a crate for the model](decisions/1000-layers-of-the-ledger-and-the-node.md)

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
- [124 What the fixes of the first review cost at the contract load](reports/124-cost-of-the-first-fixes.md)
- [125 What the later fixes cost at the contract load](reports/125-cost-of-the-second-fixes.md)
- [126 What a second fsync for each log write costs](reports/126-cost-of-a-second-fsync.md)
- [127 What the plants, the random seeds and the first reproductions showed after the fixes](reports/127-plants-seeds-and-reproductions-after-the-fixes.md)
- [128 What all the fixes cost at the contract load](reports/128-cost-of-all-the-fixes.md)
- [129 What the fixes cost in a restart and in a failover](reports/129-cost-of-the-fixes-in-a-restart-and-a-failover.md)
- [130 What the fixes cost in a cut link and a killed leader](reports/130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md)
- [131 What the last fixes cost, without a fault and in a cut link](reports/131-cost-of-the-last-fixes.md)
- [118 Drills and benchmarks of the epoch commit](reports/118-drills-and-benchmarks-of-the-epoch-commit.md)
- [119 The old and the new commit on separate machines](reports/119-old-and-new-commit-on-separate-machines.md)
- [160 Performance before and after the fixes of the first review](reports/160-performance-before-and-after-the-fixes.md)
- [161 More machines, with the two-phase commit](reports/161-more-machines-with-the-two-phase-commit.md)
- [170 What the fixes to wrong answers cost, and drills at full size](reports/170-cost-of-the-fixes-to-wrong-answers.md)
- [311 Separate machines](reports/311-separate-machines.md)
- [319 Speed and drills at full size, run by run](reports/319-speed-and-drills-at-full-size.md)
- [425 What the fixes of rules 5 cost, and a trace of memory](reports/425-what-the-fixes-of-rules-5-cost.md)
- [632 What the fixes of rules 6 cost, a heap profile, and a check of the promises](reports/632-rules-6-costs-memory-and-promises.md)
- [765 The plants, and a check of the promises, before rules 7](reports/765-plants-and-promises-before-rules-7.md)
- [882 What the fixes cost under rules 8](reports/882-what-the-fixes-cost-under-rules-8.md)
- [940 The fixes at full size](reports/940-the-fixes-at-full-size.md)
- [1042 The rolling disaster at full size, and what the witness's entries cost a lone site](reports/1042-the-rolling-disaster-at-full-size.md)
- [1143 The standby at full size](reports/1143-the-standby-at-full-size.md)
- [1201 Where the time went, before the node's redesign](reports/1201-where-the-time-went.md)
- [1203 The redesigned node at full size, beside `aa855f65`](reports/1203-the-redesigned-node-at-full-size.md)
- [1533 Confirmed payments at full size, with more CPU to spare](reports/1533-confirmed-payments-with-slack.md)
- [1670 A rejoin, a rolling upgrade and confirmed payments at full size](reports/1670-rejoin-upgrade-and-payments-at-full-size.md)
- [1890 The final figures of release 9](reports/1890-the-final-figures-of-release-9.md)
- [1900 Confirmed payments, a site's return and twelve nodes, on separate machines](reports/1900-payments-on-separate-machines.md)
- [1950 Every call timed, and release 8's programs against release 9](reports/1950-every-call-timed-and-release-8s-programs.md)
- [2330 Where a confirmed payment's time goes, with both sites up](reports/2330-where-a-payments-time-goes.md)
- [2360 Where the time goes at a lone site, and in a rejoin](reports/2360-where-a-lone-sites-time-goes.md)
- [2450 What each call costs, and whether overloads end](reports/2450-what-each-call-costs-and-how-overloads-end.md)
- [2301 What a step costs execution's thread](reports/2301-what-a-step-costs.md)
- [2463 The speed work, in turn with release 9](reports/2463-the-speed-work-in-turn-with-release-9.md)

### Independent audits

- [33 The first audit: power loss on separate machines](reports/33-first-audit-power-loss.md)
- [60 The second audit: early acknowledgement under faults](reports/60-second-audit.md)
- [80 The third audit: maintenance, machine changes and backups](reports/80-third-audit.md)
- [82 The fourth audit: a full pass, and the gaps in coverage](reports/82-fourth-audit.md)
- [95 The fifth audit: disaster recovery under load](reports/95-fifth-audit.md)
- [103 The audits run by run, and every bug that they found](reports/103-audit-run-by-run.md)
- [105 The audit after a recovery began to require a witness](reports/105-audit-after-the-witness-rule.md)
- [120 The audit of the commit in epochs](reports/120-audit-of-the-epoch-commit.md)
- [159 The checks of the promises, run by run](reports/159-the-checks-of-the-promises-run-by-run.md)
- [280 The check of old history and approvals](reports/280-the-check-of-old-history-and-approvals.md)
- [316 The package, the deployment guide and the old client](reports/316-the-package-the-guide-and-the-old-client.md)
- [330 The last check of the promises](reports/330-the-last-check-of-the-promises.md)
- [1160 Breaking the standby, proved losses and restrictions](reports/1160-breaking-the-standby-and-proved-losses.md)
- [1612 A whole day from the manual, and the cap under faults](reports/1612-a-day-and-the-cap-from-outside.md)
- [1940 The ISO 20022 gateway from outside](reports/1940-the-iso-20022-gateway-from-outside.md)
- [1653 A review of the changed tests, and three procedures from the manual](reports/1653-a-review-of-the-tests-and-the-manual.md)
- [1840 The check of version 9's promises](reports/1840-the-check-of-version-9.md)

### Simulator runs

- [18 Six replication bugs that the simulator found](reports/18-six-replication-bugs-found-by-simulation.md)
- [31 The simulator against 11 removed safety rules and 25 planted bugs](reports/31-simulator-against-removed-rules.md)
- [32 The first 100,000 simulator seeds](reports/32-first-100000-seeds.md)
- [53 Checking account changes and cut-offs, with 12 planted bugs](reports/53-checking-account-changes-and-cut-offs.md)
- [324 All plants, new seeds, and the packets of a light load](reports/324-plants-seeds-and-a-light-load.md)

### Reviews of the code

- [71 A review of replica moves: six bugs](reports/71-review-of-replica-moves.md)
- [79 The first clean-up of the code](reports/79-first-code-clean-up.md)
- [81 The second clean-up of the code](reports/81-second-code-clean-up.md)
- [83 A review of the grant and of `declare-lost`](reports/83-review-of-the-grant-and-unsafe-recovery.md)
- [84 A review of the store after `declare-lost`: two bugs](reports/84-review-of-storage-after-unsafe-recovery.md)
- [85 A review and a model of early acknowledgement](reports/85-review-of-early-acknowledgement.md)
- [117 A review of the tests that the epoch commit replaced](reports/117-review-of-the-replaced-tests.md)
- [115 Attacks on the epoch commit: four faults, and what held](reports/115-attacks-on-the-epoch-commit.md)
- [123 A review of the tests that the fixes changed](reports/123-review-of-the-tests-that-the-fixes-changed.md)
- [162: A model's review of the fixes to replication](reports/162-review-of-the-fixes-to-replication.md)
- [164: A model's review of the fixes to recovery](reports/164-review-of-the-fixes-to-recovery.md)
- [165 A model's review of upgrades and of certificates' generations](reports/165-review-of-upgrades-and-generations.md)
- [166 A review of the fixes to lookups, fundings, batches and clients](reports/166-review-of-the-fixes-to-answers.md)
- [167: A model's second look at late fixes and changed tests](reports/167-a-second-look-at-late-fixes-and-changed-tests.md)
- [220 A review of a node's two stages, the link's packets, and four smaller changes](reports/220-review-of-the-stages-and-the-link.md)
- [222 The check of payments and slow faults](reports/222-the-check-of-payments-and-slow-faults.md)
- [224 A review of our own log, ordered batches in one epoch, the account index and the API's shortcuts](reports/224-review-of-the-log-ordered-batches-and-the-account-index.md)
- [227 A review of payments, before rules 3 are released](reports/227-a-review-of-payments.md)
- [228 A review of the judgement of health, and of the fault tests that were changed](reports/228-a-review-of-the-judgement-of-health.md)
- [230 The redesigned node at full size, run by run](reports/230-the-redesigned-node-at-full-size.md)
- [282 A review of the deletion of local history](reports/282-review-of-the-deletion-of-local-history.md)
- [283 Review of the audit log, roles and the two-person rule](reports/283-review-of-the-audit-log-and-approvals.md)
- [284 A review of the front and the hot path](reports/284-a-review-of-the-front-and-the-hot-path.md)
- [285 A review of gaps in the history, the judgement of health, and the payments' tests](reports/285-review-of-gaps-health-and-the-payments-tests.md)
- [290 Speed and long history at full size, run by run](reports/290-speed-and-long-history-at-full-size.md)
- [310 The S3 adapter, a wiped node, and the long run on the faulty disk](reports/310-the-s3-adapter-a-wiped-node-and-the-faulty-disk.md)
- [332 A review of the last changes to storage](reports/332-a-review-of-the-last-changes-to-storage.md)
- [333 A review of faster payments, live feeds and the API](reports/333-a-review-of-payments-and-the-api.md)
- [334 A second reading of the changed tests, and of the core's tuning](reports/334-a-second-reading-of-changed-tests-and-the-core.md)
- [1180 A second reading of the changed tests, the promises and the limits](reports/1180-a-second-reading-of-tests-promises-and-limits.md)
- [1761 A verdict on each known loss and wrong answer](reports/1761-a-verdict-on-each-loss-and-wrong-answer.md)
- [1380 Trying to break the packed archive, the new index and catching up by copying](reports/1380-breaking-the-packed-archive-and-copying.md)
- [1390 Trying to break the gateway's stage, pushed feeds and ordered holds](reports/1390-breaking-the-third-stage-and-pushed-feeds.md)
- [1400 A second reading of the tests and the manual, after the third stage and the packed archive](reports/1400-a-second-reading-after-the-third-stage-and-packing.md)
- [1630 Trying to break the leaner store, faster copying, offered returns and the stored version](reports/1630-breaking-the-leaner-store-copying-and-versions.md)
- [1820 The manual in plainer words](reports/1820-the-manual-in-plainer-words.md)
- [1911 Trying to break the recovery from a standby, named followers and the stores' policy](reports/1911-breaking-the-recovery-from-a-standby.md)
- [1930 A second reading of the changed tests and the rewritten manual](reports/1930-a-second-reading-of-tests-and-the-manual.md)
- [1572 A search for memory that does not level off](reports/1572-a-search-for-memory-that-grows.md)
- [1871 The long run, the frozen sample and the last checks of version 9](reports/1871-the-long-run-and-the-frozen-sample.md)
- [1170 A check of the handover](reports/1170-a-check-of-the-handover.md)

## Experiments

These patches are not part of the product.

- [Holding back only the execution of a lone site's entries](experiments/hold-only-execution/README.md)
- [Probes of the bytes written, a rejoin and a restart](experiments/bytes-and-restarts/README.md)
- [What caps cost](experiments/cap-cost/README.md)
- [Racing debits at a cap](experiments/cap-race/README.md)
- [Probes of a rejoin](experiments/rejoin-probes/README.md)
- [What payments cost the ledger, in instructions](experiments/payments-cost/README.md)
- [What ISO 20022 gateways add to a payment's time](experiments/iso20022-times/README.md)
- [Two ISO 20022 hubs that were written from the manual](experiments/iso20022-independent-hubs/README.md)
- [What execution costs](experiments/execution-cost/README.md)
- [A thread for a busy gateway](experiments/gateway-thread/README.md)
- [Ways to tell a damaged write from a torn one](experiments/one-sync/README.md)
- [Queued writes to the log](experiments/queued-writes/README.md)
- [A thread that touches free memory before the node needs it](experiments/warm-memory/README.md)
- [Other ways to pace a node](experiments/pacing/README.md)
- [A series of benchmarks and drills](experiments/series/README.md)
- [Shorter turns of execution](experiments/short-turns/README.md)
- [Two changes for confirmed payments whose gain is not shown](experiments/confirmed-payments/README.md)
- [Execution at 250,000 a second](experiments/execution-at-speed/README.md)
- [Timing the front](experiments/front/README.md)
- [Power losses without object stores, under time-ordered IDs](experiments/history-restarts/README.md)
- [Waiting for a change of voters before evicting a site](experiments/wait-for-a-change-of-voters/README.md)
- [Which threads write during a drill](experiments/writers/README.md)
- [Hysteresis for the choice of the nearest replica](experiments/nearest-with-hysteresis/README.md)
- [A start's threads take turns at the disk](experiments/start-in-turns/README.md)
- [What a confirmed payment costs to execute](experiments/step-cost/README.md)
- [Three of the four data voters](experiments/three-of-four-voters/README.md)
- [Withholding the requests that their senders say were declined](experiments/withholding/README.md)
- [Refusing an unknown owner in the API](experiments/unknown-owners/refuse-in-the-api.patch)
- [Requiring the ledger's header after a loss](experiments/compulsory-ledger-header/after-a-loss.patch)
- [Pausing every member's debits after a loss](experiments/paused-debits/until-released.patch)
- [Two ways to stop a reverted leader's early times](experiments/early-time)
- [Three fixes for lost histories and fallbacks](experiments/lost-histories/README.md)
- [Refusing account numbers that a comma may have split](experiments/split-account-numbers/refuse.patch)
- [Drills that wait for transfers, and not for time](experiments/starved-drills/wait-for-transfers.patch)
- [Other rules for the clocks](experiments/stricter-clocks/README.md)
- [Less power for one operator](experiments/one-operator/README.md)
- [The witness permits contact with the other site](experiments/witness-permits-contact/README.md)
- [Switches for the pace, the front and the store](experiments/pace-switches/README.md)
- [Storage faults under load](experiments/storage-faults/README.md)
- [A replica that abstains until its gap has closed](experiments/abstain-with-a-gap/README.md)
- [A billion random IDs in the index alone](experiments/billion-ids/README.md)
- [What each call costs a node's shared threads](experiments/call-costs/README.md)
- [Probes of a lone site and of a rejoin](experiments/lone-site/README.md)
- [Measuring the packed archive](experiments/packed-archive/README.md)
- [A trace of a rejoin](experiments/rejoin-trace/README.md)
- [What the relays' copies cost](experiments/relay-copies/README.md)
- [Switches in the runtime](experiments/runtime-switches/README.md)
- [Watching separate machines](experiments/separate-machines/README.md)
- [Named benchmarks, one line each](experiments/speed/README.md)
- [Two replicas confirm each balance](experiments/two-replicas-answer/README.md)
- [The reads that a new ID needs as a ledger ages](experiments/filter-words/README.md)
- [Long runs: memory, a cut, and open holds](experiments/long-runs/README.md)
- [What each pass costs, under several shapes of traffic](experiments/pass-cost/README.md)

## Bugs

A review of `eb8aab4` found 62 bugs, and the reviews of their fixes found more. Each file says how the bug showed, its cause, the fix, the tests and the cost.
Those that are not fixed are among the [known issues](../docs/known-issues.md), or within [the fault model](../docs/failures.md#the-fault-model).

| Bug | What happened | Status |
|---|---|---|
| [clients-1](bugs/clients-1-paying-into-an-obsolete-site.md) | A client went on paying into an obsolete site, although it could reach the new ledger | Narrowed |
| [clients-2](bugs/clients-2-the-guide-pays-twice.md) | A bank that followed the guide's steps after a restore paid an invoice twice | Fixed |
| [clients-3](bugs/clients-3-a-rejected-transfer-settles.md) | A client returned the final `Rejected`, and an earlier attempt of that call then settled | Fixed |
| [clients-4](bugs/clients-4-an-empty-key-file-aborts-python.md) | The Python client aborted the bank's process during a certificate rotation | Fixed |
| [clients-5](bugs/clients-5-unwritten-output-exits-with-0.md) | Commands exited with 0 although their output was not written | Fixed |
| [clients-6](bugs/clients-6-an-invalid-query-breaks-streams.md) | One invalid query broke the Rust client's streams to every node | Fixed |
| [clients-7](bugs/clients-7-a-command-hides-an-unknown-outcome.md) | `meridian transfer` reported only an outdated cluster file, although its transfer had settled | Fixed |
| [clients-8](bugs/clients-8-the-guide-loses-its-cursor.md) | The guide's feed reader overwrote its cursor with an error | Fixed |
| [clients-9](bugs/clients-9-a-refused-http-batch-gets-200.md) | A wholly refused HTTP batch got 200, so the guide's client never failed over | Fixed |
| [clients-10](bugs/clients-10-ordered-batch-overtakes.md) | A later row of an ordered batch fell into an earlier cut-off | Fixed |
| [clients-11](bugs/clients-11-inputs-silently-misread.md) | Four inputs were silently misread, and two of them paid a wrong amount | Fixed |
| [clients-12](bugs/clients-12-replies-exceed-4-mib.md) | A message of replies could exceed the 4 MiB that gRPC clients accept | Fixed |
| [clients-13](bugs/clients-13-rust-deadlines.md) | The Rust client panicked on a very long deadline, and its follower overran a short one | Fixed |
| [clients-14](bugs/clients-14-forbidden-beside-another-attempt.md) | `forbidden` still passed for final beside a concurrent call, or after the debit account was corrected | Fixed |
| [clients-15](bugs/clients-15-an-empty-answer-loses-the-cursor.md) | The guide's feed reader lost its cursor on an empty answer | Fixed |
| [clients-16](bugs/clients-16-a-huge-cursor-breaks-streams.md) | A huge cursor broke the Python and Java clients' streams | Fixed |
| [clients-17](bugs/clients-17-python-overruns-its-timeout.md) | Under overload, the Python client returned long after its timeout | Fixed |
| [clients-18](bugs/clients-18-a-resent-import-miscounts.md) | A resent import counted new accounts as already open | Fixed |
| [clients-19](bugs/clients-19-many-long-cursors-in-one-message.md) | Many long cursors together could break a client's stream | Fixed |
| [clients-21](bugs/clients-21-payments-waited-for-each-silent-node.md) | When the other site froze, payments waited 125 ms for each of its nodes in turn | Fixed |
| [clients-22](bugs/clients-22-a-reused-batch-id-stalled-the-ledger.md) | An operator who gave every batch of openings the same ID made each batch stall the ledger for longer | Fixed |
| [clients-23](bugs/clients-23-a-cancelled-follower-never-fails-over.md) | The Rust client's follower stayed with a frozen node for ever, if its waits were cancelled | Fixed |
| [clients-24](bugs/clients-24-a-logged-transfer-is-reported-as-refused.md) | A node reported a transfer that it had logged as refused, so a later `forbidden` passed for final | Fixed |
| [clients-25](bugs/clients-25-invalid-beside-another-attempt.md) | Python and Java returned `Rejected` for a malformed transfer while an earlier attempt could settle | Fixed |
| [clients-30](bugs/clients-30-a-late-settlement-cleared-the-doubt.md) | Python returned `Rejected` for a transfer that an earlier attempt of the same call had settled | Fixed |
| [clients-31](bugs/clients-31-a-callers-thread-changed-the-links.md) | In Java, a caller's thread could change the maps that only the router's thread may touch | Fixed |
| [clients-36](bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md) | An ordered batch went on past a row whose outcome was unknown, and that row then settled after the later ones | Fixed |
| [clients-37](bugs/clients-37-the-examples-misread-a-malformed-file.md) | The example banks paid the wrong amount, paid in the wrong direction or skipped a payment, and exited with 0 | Fixed |
| [clients-38](bugs/clients-38-batch-calls-a-row-forbidden-without-a-warning.md) | `meridian batch` called a row forbidden, and did not warn that an earlier run could still settle it | Fixed |
| [clients-45](bugs/clients-45-a-run-of-transfers-reports-a-replaced-ledger.md) | A run of transfers went on reporting the old ledger's outcomes after the client had accepted a new one | Fixed |
| [clients-46](bugs/clients-46-batch-counts-unpaid-rows.md) | `meridian batch` counted rows that paid nothing as settled | Fixed |
| [clients-47](bugs/clients-47-ordinary-and-long-files.md) | Spreadsheets' files were refused, and a long file aborted `meridian batch` | Fixed |
| [clients-48](bugs/clients-48-clients-forget-the-ledger-id.md) | The clients forgot the ledger ID by default | Fixed |
| [clients-49](bugs/clients-49-a-retried-script-pays-twice.md) | A script that ran `transfer` or `accounts fund` again paid twice | Fixed |
| [clients-50](bugs/clients-50-a-slow-line-fills-with-copies.md) | On a slow line, the clients filled it with copies of their large calls | Fixed |
| [clients-51](bugs/clients-51-keys-that-fail-only-at-the-first-call.md) | The Java client took a traditional key, and could not use it | Fixed |
| [clients-52](bugs/clients-52-a-second-event-loop.md) | In a second event loop, the clients blamed healthy nodes | Fixed |
| [clients-53](bugs/clients-53-the-source-package-cannot-build.md) | The Python client's source package could not build | Fixed |
| [clients-54](bugs/clients-54-a-member-cannot-use-the-commands.md) | A member could not use the commands with its three files | Fixed |
| [clients-55](bugs/clients-55-a-typo-makes-a-member.md) | A mistyped `--owner` made a permanent new member | Fixed |
| [clients-60](bugs/clients-60-a-payment-passed-for-a-title.md) | A payment above a file's header passed for a title | Fixed |
| [clients-61](bugs/clients-61-an-outage-delays-the-next-failover.md) | An outage delays the next large batch's failover | Fixed |
| [clients-62](bugs/clients-62-a-paid-row-was-reported-as-stopped.md) | A row that was paid could be reported as `batch_stopped` | Fixed |
| [clients-63](bugs/clients-63-half-an-amount-hid-in-an-ignored-column.md) | The end of an amount could hide in an ignored column | Fixed |
| [clients-70](bugs/clients-70-an-earlier-library-read-a-posted-hold-as-declined.md) | An earlier library read a posted hold as declined | Fixed |
| [clients-71](bugs/clients-71-another-member-could-widen-a-statements-csv.md) | Another member could widen a statement's CSV | Fixed |
| [clients-72](bugs/clients-72-a-backlog-escaped-the-limit-on-a-turn.md) | A stream's backlog escaped the limit on a turn | Fixed |
| [clients-73](bugs/clients-73-a-growing-pool-had-every-handshake-displaced.md) | A growing pool had every handshake displaced | Fixed |
| [clients-80](bugs/clients-80-two-buffers-escaped-the-budget.md) | Two buffers of the new front escaped the member's budget | Fixed |
| [clients-81](bugs/clients-81-a-malformed-chunk-got-no-outcome.md) | A transfer with a malformed chunk got no outcome | Fixed |
| [clients-82](bugs/clients-82-close-notify-was-not-answered.md) | A client's `close_notify` was not answered | Fixed |
| [clients-83](bugs/clients-83-a-request-out-of-order-was-never-answered.md) | An HTTP/2 request on a skipped stream was never answered | Fixed |
| [clients-84](bugs/clients-84-costly-messages-delay-other-members.md) | A member's costly messages delay the others at that node | Fixed |
| [clients-85](bugs/clients-85-large-cold-pools-displace-their-own-handshakes.md) | Large cold pools at one address displace their own handshakes | Fixed |
| [clients-86](bugs/clients-86-ordinary-clients-failed-over-http2.md) | Ordinary clients failed over HTTP/2 | Fixed |
| [clients-87](bugs/clients-87-three-checks-had-been-weakened.md) | Three checks had been weakened | Fixed |
| [clients-93](bugs/clients-93-one-large-message-set-a-member-aside-for-good.md) | One large message on a stream set its member aside for good | Fixed |
| [clients-94](bugs/clients-94-a-connection-could-step-aside-for-ever.md) | A connection with a large request could step aside for ever | Fixed |
| [clients-136](bugs/clients-136-the-steps-pay-a-return-or-a-hold-twice.md) | The steps for a change of ledger refunded twice, and held an invoice twice | Fixed |
| [clients-150](bugs/clients-150-a-refused-step-settles-later.md) | A refusal was reported as final, and an earlier attempt of the same call then settled | Fixed |
| [clients-151](bugs/clients-151-an-ordered-batch-passes-a-refusal-that-can-change.md) | An ordered batch went on past `approval_required` and `not_enabled` | Fixed |
| [clients-152](bugs/clients-152-a-stopped-batch-never-ends-under-a-limit-on-reads.md) | Under a limit on reads, a stopped batch never got its answers | Fixed |
| [clients-153](bugs/clients-153-a-fundings-id-passed-for-unused.md) | A funding's ID passed for unused | Fixed |
| [clients-154](bugs/clients-154-a-logged-change-was-said-not-to-have-started.md) | A logged opening or change could be refused with a reason that means "not started" | Fixed |
| [clients-155](bugs/clients-155-a-csv-cell-was-checked-without-its-quoting.md) | The CSV reader paid half an amount, changed references, and let a header swallow rows | Fixed |
| [clients-156](bugs/clients-156-the-same-file-pays-a-lost-decline.md) | After a restore, `meridian batch` paid a row that it had reported as never to be paid | Fixed |
| [clients-157](bugs/clients-157-a-members-unblock-ignored-its-id.md) | A member's `accounts unblock --id` ignored the ID, and a repeat lifted a newer block | Fixed |
| [clients-158](bugs/clients-158-ordinary-json-was-refused.md) | A byte-order mark, or a member in quotes, was refused without its cause | Fixed |
| [clients-159](bugs/clients-159-a-follower-never-learned-of-new-machines.md) | A Rust follower never learned of new machines, and so could not fail over | Fixed |
| [clients-160](bugs/clients-160-asyncio-run-hung-while-a-node-was-down.md) | With the Python client, `asyncio.run` could hang while a node was down | Fixed |
| [clients-161](bugs/clients-161-waiting-calls-took-ever-more-memory.md) | A waiting call took more memory with every retry | Fixed |
| [clients-162](bugs/clients-162-python-took-a-key-that-it-cannot-use.md) | The Python client took a P-521 key, and could not use it | Fixed |
| [clients-163](bugs/clients-163-the-examples-misread-a-damaged-file.md) | The example banks misread a damaged file | Fixed |
| [clients-164](bugs/clients-164-batch-called-paid-rows-not-paid.md) | `meridian batch` called paid rows "not paid" if `--references` differed from the run that paid them | Fixed |
| [clients-165](bugs/clients-165-an-ordered-file-was-left-unfinished-with-status-1.md) | An ordered file was left unfinished, with exit status 1 | Fixed |
| [clients-166](bugs/clients-166-a-client-paid-an-obsolete-site-after-a-pause.md) | After a pause, all three clients paid into an obsolete site, although the new ledger had long been in reach | Fixed |
| [clients-170](bugs/clients-170-a-lost-decline-is-paid-with-other-terms.md) | A noted decline was paid after a restore if its reference or deadline differed | Fixed |
| [clients-171](bugs/clients-171-a-refused-opening-opens-later.md) | The Python and Java clients reported a refused opening that an earlier attempt then made | Fixed |
| [clients-172](bugs/clients-172-a-partly-posted-hold-is-called-paid.md) | `meridian batch` called a hold that was posted in part wholly paid | Fixed |
| [clients-173](bugs/clients-173-python-refuses-a-sound-key-file.md) | The Python client crashed on some files that hold a key and a certificate | Fixed |
| [clients-174](bugs/clients-174-prepaid-lookups-outlast-a-raised-limit.md) | A stopped batch's lookups blocked reads after the limit was raised, and starved the file's next part | Fixed |
| [clients-460](bugs/clients-460-an-amount-with-one-decimal.md) | `meridian batch` paid 25 for the amount `25,5` | Fixed |
| [clients-471](bugs/clients-471-a-lost-hold-and-a-lost-penny.md) | After a restore, `batch` paid a row in full whose rest it had called unpaid | Fixed |
| [clients-511](bugs/clients-511-a-paid-hold-was-called-unpaid.md) | After a restore, `batch` called a row unpaid that it had reported as paid | Fixed |
| [clients-512](bugs/clients-512-an-amount-with-two-commas.md) | `batch` paid 2 to account 500 for a row that meant 2,500,000 to account 34 | Fixed |
| [clients-590](bugs/clients-590-an-unknown-grpc-method-got-no-answer.md) | An unknown gRPC method got no answer while its request was open | Fixed |
| [clients-594](bugs/clients-594-a-resent-batch-ran-past-its-stop.md) | A resent ordered batch ran past its stop | Fixed |
| [clients-595](bugs/clients-595-edited-notes-were-ignored.md) | A lost decline was paid once an editor had saved the notes | Fixed |
| [clients-596](bugs/clients-596-a-lost-declined-return-was-paid.md) | After a restore, `meridian return` paid a return that it had reported as declined | Fixed |
| [clients-742](bugs/clients-742-posts-and-conflicts-were-noted-wrongly.md) | After a restore, `post` paid a lost decline, and `transfer` refused a settled payment | Fixed |
| [clients-743](bugs/clients-743-a-forbidden-row-charged-a-batch-twice.md) | With one forbidden row, an ordered batch never ended under a rate limit | Fixed |
| [clients-746](bugs/clients-746-more-forms-of-a-split-number.md) | `batch` misread more forms of a number with a comma in it | Fixed |
| [clients-750](bugs/clients-750-a-refused-funding-was-made-after-a-restore.md) | After a restore, `accounts fund` made a funding that it had refused for good | Fixed |
| [clients-810](bugs/clients-810-the-commands-did-not-know-of-a-loss.md) | With a cluster file from an earlier release, the commands paid a lost decline unasked | Fixed |
| [clients-811](bugs/clients-811-a-wrong-clock-excused-an-old-id.md) | If the restoring host's clock was behind, the commands paid a lost decline unasked | Fixed |
| [clients-812](bugs/clients-812-holds-that-ended-unpaid.md) | After a restore, `transfer` placed an ended hold again, or called it paid | Fixed |
| [clients-813](bugs/clients-813-a-revision-was-used-again.md) | After a restore, a repeated unblock lifted a newer block | Fixed |
| [clients-814](bugs/clients-814-two-commands-misread-a-lookup.md) | `batch --dry-run` called a paid row a conflict, and `lookup` called a funding's ID unknown | Fixed |
| [clients-815](bugs/clients-815-the-steps-dropped-a-holds-replacement.md) | The steps after a loss left the replacement of a voided hold unpaid | Fixed |
| [clients-850](bugs/clients-850-lookups-blocked-the-commands.md) | A member's own lookups kept its commands from paying | Fixed |
| [clients-851](bugs/clients-851-a-stored-answer-hid-a-loss.md) | An answer that the commands had stored from older nodes hid a loss | Fixed |
| [clients-852](bugs/clients-852-a-repeated-act-undid-a-newer-one.md) | After a restore, an operator's repeated command undid a newer restriction | Fixed |
| [clients-853](bugs/clients-853-the-steps-missed-three-cases.md) | The steps after a loss missed conflicts, lost unblocks and old holds | Fixed |
| [clients-854](bugs/clients-854-step-3-spared-a-declined-attempt.md) | Step 3 spared the declined later attempt of an open hold | Fixed |
| [clients-881](bugs/clients-881-a-command-refused-the-repeat-that-it-advised.md) | After a loss, a command refused the repeat that it had advised | Fixed |
| [clients-921](bugs/clients-921-the-advice-vouched-for-the-new-ledger.md) | A command's advice let an old unblock lift a newer block | Fixed |
| [clients-922](bugs/clients-922-resent-returns-take-each-others-keys.md) | After a loss, resent returns took each other's keys | Fixed |
| [clients-923](bugs/clients-923-step-3-dropped-a-rightful-second-payment.md) | Step 3 used up the payment that followed a return or a partial post | Fixed |
| [clients-924](bugs/clients-924-more-advised-repeats-were-refused.md) | After a loss, three more commands refused the repeat that they had advised | Partly fixed |
| [clients-925](bugs/clients-925-a-return-of-a-lost-post-was-not-used-up.md) | Step 3 did not use up a return whose post was lost | Fixed |
| [clients-950](bugs/clients-950-step-3-spared-a-transfer-that-was-given-up.md) | Across two changes of ledger, step 3 spared a transfer that had been given up | Fixed |
| [clients-951](bugs/clients-951-step-4-paid-anew-too-little-and-too-much.md) | Step 4 did not pay an expired hold anew, and let a returned payment be paid twice | Fixed |
| [clients-1652](bugs/clients-1652-the-rust-client-cannot-read-a-new-reason.md) | The Rust client cannot read a reason for a decline that is newer than itself | Fixed |
| [clients-2063](bugs/clients-2063-a-refused-payment-is-reported-as-settled.md) | A refused payment is reported as settled | Fixed |
| [clients-2064](bugs/clients-2064-a-declined-return-is-reported-as-settled.md) | A question about a return gets the payment's status | Fixed |
| [clients-2065](bugs/clients-2065-a-receipt-for-a-recall-settles-the-payment.md) | A receipt for a recall settles the recalled payment | Fixed |
| [clients-2066](bugs/clients-2066-an-accept-or-a-return-hits-another-banks-payment.md) | An acceptance or a return hits another bank's payment | Fixed |
| [clients-2067](bugs/clients-2067-another-banks-account-number-picks-the-account.md) | Another bank's account number picks the account | Fixed |
| [clients-2068](bugs/clients-2068-a-part-is-reported-as-settled.md) | A part of a payment is reported as `ACSC` | Fixed |
| [clients-2069](bugs/clients-2069-a-second-currency-passes-the-check.md) | A second `Ccy` passes the check | Fixed |
| [clients-2070](bugs/clients-2070-a-quoted-payment-is-paid.md) | A message that only quotes a payment is paid | Fixed |
| [clients-2071](bugs/clients-2071-a-payment-for-next-month-settles-today.md) | A payment's own terms are ignored | Fixed |
| [clients-2072](bugs/clients-2072-the-other-bank-cannot-read-a-message.md) | The other bank cannot read a message that has moved money | Fixed |
| [clients-2073](bugs/clients-2073-after-a-restore-one-key-means-two-things.md) | After a restore, one key is both `ACSC` and `RJCT` | Partly fixed |
| [clients-2074](bugs/clients-2074-a-statement-dates-its-opening-balance-at-its-close.md) | A statement dates its opening balance at its close | Fixed |
| [clients-2075](bugs/clients-2075-a-refused-return-cannot-be-corrected.md) | A return that came too early cannot be corrected | Fixed |
| [clients-2078](bugs/clients-2078-release-9s-settled-messages-become-unreadable.md) | Messages that release 9 settled become unreadable | Fixed |
| [clients-2079](bugs/clients-2079-an-unknown-type-counts-as-a-payment.md) | A receipt for a recall settles the payment if its type is spelt otherwise | Fixed |
| [clients-2080](bugs/clients-2080-silent-relays-make-a-right-acceptance-wrong.md) | Silent relays turn a right acceptance into `wrong_original` | Fixed |
| [clients-2081](bugs/clients-2081-a-foreign-member-id-picks-the-payee.md) | Another clearing system's member ID picks the payee | Open |
| [clients-2082](bugs/clients-2082-a-proprietary-reason-becomes-an-iso-code.md) | A proprietary reason reaches the payer as an ISO code | Open |
| [clients-2092](bugs/clients-2092-a-slow-relay-voids-a-payment.md) | A gateway voids good payments when a relay is slow or away | Fixed |
| [clients-2093](bugs/clients-2093-an-inbox-voids-a-hold-from-the-api.md) | Reading an ISO 20022 inbox voids holds that were made through the API | Fixed |
| [clients-2094](bugs/clients-2094-statements-lose-their-references.md) | Statements silently lose their references under load | Fixed |
| [clients-2095](bugs/clients-2095-a-recall-is-dropped-for-good.md) | A recall that got 202 is dropped for good | Fixed |
| [clients-2162](bugs/clients-2162-what-the-gateway-and-the-relays-still-misjudge.md) | What the ISO 20022 gateway and the relays can still misjudge | Open |
| [clients-2210](bugs/clients-2210-the-end-of-a-stopped-batch-overtakes-its-start.md) | The end of a stopped ordered batch can overtake its start | Fixed |
| [clients-2211](bugs/clients-2211-a-split-amount-becomes-a-small-hold.md) | `batch` reads the amount 2,500 as a hold of 2 for 500 seconds | Fixed |
| [clients-2212](bugs/clients-2212-a-mainframe-file-pays-nothing.md) | `batch` pays nothing of a file with a mainframe's line ends, and exits with 0 | Fixed |
| [clients-2214](bugs/clients-2214-the-412-of-a-new-ledger-has-no-checksum.md) | The answer that announces a new ledger has no checksum | Fixed |
| [clients-2215](bugs/clients-2215-java-alters-a-reference.md) | The Java client pays with another reference than it was given | Fixed |
| [clients-2216](bugs/clients-2216-a-dry-run-names-no-rows.md) | `batch --dry-run` does not say which rows are paid | Open |
| [clients-2217](bugs/clients-2217-a-python-client-dies-with-its-tasks.md) | A Python client is dead once its tasks are cancelled | Open |
| [clients-2218](bugs/clients-2218-a-broken-live-feed-skips-a-page.md) | A common library skips a page when a live feed breaks | Fixed |
| [clients-2219](bugs/clients-2219-paused-rows-hold-up-a-batch.md) | Under a rate limit, paused rows hold up a batch's other payments | Open |
| [clients-2450](bugs/clients-2450-a-gateway-believes-a-former-lone-site.md) | A gateway believes a cut-off node that its site still serves alone | Fixed |
| [clients-2451](bugs/clients-2451-a-relay-answers-for-its-emptied-neighbour.md) | One relay's word makes a message absent | Fixed |
| [clients-2458](bugs/clients-2458-three-more-slips-that-move-the-wrong-money.md) | An empty reference, a mainframe's file and a trailing comma | Fixed |
| [clients-2459](bugs/clients-2459-relays-deny-what-the-other-site-took-alone.md) | Relays deny what the other site took while it served alone | Open |
| [epochs-1](bugs/epochs-1-recover-reports-service-too-early.md) | `recover` reported service, and the ledger then answered nothing for half a minute | Fixed |
| [epochs-2](bugs/epochs-2-feed-reopens-a-completed-cutoff.md) | After a restore, a feed delivered a new posting of a cut-off that it had called complete | Fixed |
| [ledger-1](bugs/ledger-1-statements-stop-each-other.md) | One statement request from each bank stopped all statements, for as long as they retried | Fixed |
| [ledger-2](bugs/ledger-2-cutoffs-stop-the-ledger.md) | Many cut-offs in one epoch stopped the ledger for good | Fixed |
| [ledger-4](bugs/ledger-4-a-settlement-time-before-the-transfer.md) | After a freeze or a cut, a settlement time was up to a minute before the transfer was sent | Fixed |
| [ledger-5](bugs/ledger-5-statement-shows-money-before-the-opening.md) | A statement through a cut-off showed money in an account that was opened later | Fixed |
| [ledger-6](bugs/ledger-6-opening-balance-reaches-a-suspended-member.md) | An opening balance moved money to a suspended member | Fixed |
| [ledger-7](bugs/ledger-7-flipped-bit-is-answered.md) | A node with one flipped bit in a balance answers from it | Partly fixed |
| [ledger-8](bugs/ledger-8-corrupt-epoch-number-is-believed.md) | A corrupt epoch number is believed, and stops the ledger for good | Fixed |
| [ledger-9](bugs/ledger-9-a-leader-without-a-time-looks-healthy.md) | A leader without a second clock logged no transfer, while every node said `normal` and ready | Fixed |
| [ledger-10](bugs/ledger-10-a-flipped-bit-makes-a-used-id-seem-new.md) | One flipped bit in the dedup window made a used ID seem new | Fixed |
| [ledger-20](bugs/ledger-20-a-corrupt-machine-halts-a-healthy-one.md) | A machine with corrupt memory halts a healthy one | Fixed |
| [ledger-21](bugs/ledger-21-a-wrong-result-is-logged.md) | One corrupt machine gets a wrong result logged, and the runbook did not cover the wait that follows | Fixed |
| [ledger-23](bugs/ledger-23-a-scan-took-new-records-for-damage.md) | A feed's scan could take a newly appended record for damage | Fixed |
| [ledger-35](bugs/ledger-35-a-jump-of-the-monotonic-clock-moves-the-time.md) | A jump of the leader's monotonic clock put settlement times up to a second ahead | Fixed |
| [ledger-36](bugs/ledger-36-a-payee-reads-why-the-payer-was-declined.md) | A payee reads why the payer was declined | Fixed |
| [ledger-37](bugs/ledger-37-a-funding-and-a-transfer-share-an-id.md) | A funding and a transfer share an ID in one feed | Fixed |
| [ledger-40](bugs/ledger-40-a-reservation-is-listed-as-doubtful.md) | A funding's reservation is listed as a doubtful transfer | Fixed |
| [ledger-50](bugs/ledger-50-a-huge-offset-stops-a-node.md) | A request for records at a huge offset stopped the node | Fixed |
| [ledger-60](bugs/ledger-60-a-displaced-row-made-an-account-seem-unknown.md) | A displaced row made an account seem unknown | Fixed |
| [ledger-61](bugs/ledger-61-no-check-value-covered-how-a-transfer-is-logged.md) | No check value covered how a transfer is logged | Fixed |
| [ledger-65](bugs/ledger-65-a-payer-could-cancel-its-hold.md) | A payer could cancel its hold by blocking its own account | Fixed |
| [ledger-73](bugs/ledger-73-confirmed-payments-miss-their-aims.md) | Confirmed payments miss their aims at 40,000 a second | Open |
| [ledger-74](bugs/ledger-74-a-slow-fsync-caps-the-archive-and-the-ledger.md) | A slow fsync caps the archive, and with it the ledger | Fixed |
| [ledger-75](bugs/ledger-75-refusals-wait-for-the-queues-deadline.md) | In an overload, some refusals wait for the queue's deadline | Fixed |
| [ledger-90](bugs/ledger-90-a-funding-was-a-conflict-and-took-effect.md) | A funding was told of a conflict, and took effect | Fixed |
| [ledger-91](bugs/ledger-91-a-block-was-confirmed-before-it-was-made.md) | A member's block was confirmed before it was made | Fixed |
| [ledger-180](bugs/ledger-180-an-ordered-debit-is-declined-though-the-statement-covers-it.md) | An ordered batch declined a debit that the account's statement covers | Fixed |
| [ledger-181](bugs/ledger-181-a-plain-transfer-overtakes-a-payment.md) | In an ordered batch, plain transfers were credited before earlier payments | Fixed |
| [ledger-182](bugs/ledger-182-a-members-step-is-marked-as-an-operators.md) | A member's own step was marked `by_operator` | Fixed |
| [ledger-183](bugs/ledger-183-a-payer-cancels-its-hold-by-filling-an-account.md) | A payer could cancel its hold by filling the account that takes a fee | Fixed |
| [ledger-184](bugs/ledger-184-a-post-pays-into-an-account-that-the-payee-has-blocked.md) | A post paid into an account that the payee had blocked | Fixed |
| [ledger-185](bugs/ledger-185-opening-a-closed-account-reports-success.md) | Opening a closed account reported success | Fixed |
| [ledger-186](bugs/ledger-186-a-members-block-refuses-an-operators-funding.md) | A member's own block refused an operator's funding or withdrawal | Fixed |
| [ledger-187](bugs/ledger-187-a-block-without-a-revision-acts-twice.md) | A block without `block_revision` could act twice in one call | Fixed |
| [ledger-188](bugs/ledger-188-holds-expire-while-full-disks-refuse-their-posts.md) | Holds expired while full disks refused their posts | Fixed |
| [ledger-192](bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md) | Wrong clocks expired holds, declined payments, or let them settle late | Partly fixed |
| [ledger-193](bugs/ledger-193-a-late-unblock-lifts-a-newer-block.md) | A late unblock lifted a newer block | Fixed |
| [ledger-195](bugs/ledger-195-a-restored-statement-shows-money-before-the-opening.md) | After a restore from a backup of `eb8aab4`, a statement showed money before its account was opened | Fixed |
| [ledger-246](bugs/ledger-246-a-refused-opening-opened-the-account.md) | An opening was refused, and the same request then opened the account | Fixed |
| [ledger-247](bugs/ledger-247-pages-of-declines-went-back-in-time.md) | The pages of a member's declines went back in time | Fixed |
| [ledger-289](bugs/ledger-289-one-slow-clock-of-two-lets-deadlines-pass.md) | One slow clock of only two let payments settle after their deadlines | Fixed |
| [ledger-290](bugs/ledger-290-one-slow-clock-stops-every-hold.md) | One slow clock stops every hold, if it is all that is heard of its site | Fixed |
| [ledger-440](bugs/ledger-440-clocks-that-are-set-right-after-the-start-are-not-believed.md) | Clocks that were set right just after the start were not believed | Fixed |
| [ledger-441](bugs/ledger-441-one-restarted-node-confirms-a-jump.md) | In a lone site, one restarted node confirmed a jump of the clocks | Fixed |
| [ledger-442](bugs/ledger-442-small-jumps-pass-the-promised-200-ms.md) | Small jumps of the clocks passed the promised 200 ms | Partly fixed |
| [ledger-443](bugs/ledger-443-a-forbidden-block-takes-effect-later.md) | A block that was refused for good took effect later | Fixed |
| [ledger-444](bugs/ledger-444-a-gateway-that-hears-too-few-clocks-has-no-doubt.md) | A gateway that heard too few clocks let payments settle after their deadlines | Fixed |
| [ledger-445](bugs/ledger-445-a-dispute-within-a-site-waives-the-witness.md) | A dispute within a lone site waived the witness's clock | Fixed |
| [ledger-446](bugs/ledger-446-the-witness-clock-stops-holds.md) | A wrong clock at the witness stops holds once a lone site restarts | Fixed |
| [ledger-447](bugs/ledger-447-a-small-correction-lets-deadlines-pass.md) | After a correction of under a second, late payments settled | Fixed |
| [ledger-448](bugs/ledger-448-a-slow-site-is-believed-against-the-witness.md) | A site that started slow was believed against one right clock and the witness | Fixed |
| [ledger-523](bugs/ledger-523-one-heard-clock-hides-a-slow-site.md) | A gateway that hears one clock of a slow site lets late payments settle | Fixed |
| [ledger-551](bugs/ledger-551-errors-of-under-a-second-were-believed.md) | One site's error of up to a second was believed | Fixed |
| [ledger-553](bugs/ledger-553-a-first-block-passes-for-a-replay.md) | A first block or opening was reported as a replay | Fixed |
| [ledger-636](bugs/ledger-636-a-lone-sites-clocks-drift.md) | A lone site's drifting clocks pass the promised 200 ms | Fixed |
| [ledger-701](bugs/ledger-701-an-approval-outlasts-its-term.md) | An approval outlasted its term while the ledger's time was early | Fixed |
| [ledger-703](bugs/ledger-703-a-slow-report-confirms-wrong-clocks.md) | One slow report confirmed a site's wrong clocks | Partly fixed |
| [ledger-704](bugs/ledger-704-a-suspended-witness-stops-holds.md) | A witness that was suspended with both its clocks stops holds | Open |
| [ledger-761](bugs/ledger-761-a-closed-account-was-reported-as-unblocked.md) | A closed account was reported as unblocked, and an operator's repeated block was not audited | Fixed |
| [ledger-1260](bugs/ledger-1260-a-corrupt-quote-overflowed.md) | A corrupt quote could overflow a sum | Fixed |
| [liveness-1](bugs/liveness-1-old-retries-stop-all-old-lookups.md) | One member's old retries on a cold disk stopped all old lookups at that node | Fixed |
| [liveness-2](bugs/liveness-2-a-failover-deadlocked.md) | A failover deadlocked for ever, although the site had the grant and a quorum | Fixed |
| [liveness-3](bugs/liveness-3-a-returning-site-never-voted-again.md) | A site that returned never voted again, if only the usual leader lacked one link | Fixed |
| [liveness-4](bugs/liveness-4-a-site-with-very-slow-disks.md) | A site whose fsyncs took just under a second stopped answers for seconds at a time | Fixed |
| [liveness-5](bugs/liveness-5-start-before-the-network.md) | A node that started before its address existed was never started again | Fixed |
| [liveness-6](bugs/liveness-6-the-leadership-bounced.md) | With one link cut, the leadership bounced between two nodes | Fixed |
| [liveness-10](bugs/liveness-10-starved-machines-queue-epochs.md) | With six machines in a site and too little CPU, every call waits behind a queue of epochs until its deadline | Fixed |
| [liveness-11](bugs/liveness-11-elections-prolonged-a-stall.md) | After every disk had stalled for over a second, split votes prolonged the outage | Fixed |
| [liveness-12](bugs/liveness-12-three-gaps-in-status-and-leadership.md) | The status misled in two cases, and leadership stayed on a node that could log no transfer | Fixed |
| [liveness-13](bugs/liveness-13-a-shared-stall-caused-a-grant.md) | A stall of every disk gave one site the grant, and the cluster waited if that site then died | Fixed |
| [liveness-14](bugs/liveness-14-recover-gave-up-a-slow-site.md) | `recover` could give up a site that was only slow, and out of the operator's reach | Fixed |
| [liveness-17](bugs/liveness-17-a-dead-witness-could-not-be-replaced.md) | A leader that waited for a dead witness did not let it be replaced | Open |
| [liveness-18](bugs/liveness-18-a-replica-below-its-floor-never-pulled.md) | A partition had no leader if only a replica below its vote floor reached a quorum | Fixed |
| [liveness-22](bugs/liveness-22-given-up-logs-look-like-old-disks.md) | Replicas that had given up their stranded logs looked like old disks after a second power loss | Fixed |
| [liveness-25](bugs/liveness-25-a-replica-that-missed-a-change-of-voters-never-pulled.md) | A partition had no leader if the only replica that reached a quorum had missed a change of voters | Fixed |
| [liveness-26](bugs/liveness-26-the-witness-does-not-hear-of-a-change-of-voters.md) | A site does not take over if the witness is cut off from the only replica that knows of a change of voters | Fixed |
| [liveness-27](bugs/liveness-27-a-bad-disk-stops-a-neighbours-feeds.md) | One machine's bad disk made a healthy machine refuse feeds and statements | Fixed |
| [liveness-28](bugs/liveness-28-a-cut-off-machine-holds-its-calls.md) | A machine that was cut off from the other site held its calls for a second | Fixed |
| [liveness-29](bugs/liveness-29-drills-miss-their-limits-while-a-node-returns.md) | Since the fixes, drills sometimes miss their limits | Open |
| [liveness-30](bugs/liveness-30-a-returning-leader-causes-refusals.md) | A leader that returned during its own replacement made a healthy machine refuse its calls | Fixed |
| [liveness-32](bugs/liveness-32-each-short-flap-costs-a-pause.md) | Each flap of the link that is shorter than the failure timeout costs its own pause | Fixed |
| [liveness-37](bugs/liveness-37-stalls-of-the-witness-restart-the-hold-down.md) | Short stalls of the witness kept a healthy site from voting again | Fixed |
| [liveness-38](bugs/liveness-38-one-congested-machine-stops-the-ledger.md) | A long queue into one machine can stop the ledger | Fixed |
| [liveness-39](bugs/liveness-39-ordinary-hosts-stop-a-node.md) | Ordinary signals and limits stop a node | Fixed |
| [liveness-40](bugs/liveness-40-a-call-overtakes-a-drain.md) | A call overtakes a drain or a stop | Fixed |
| [liveness-41](bugs/liveness-41-an-overload-sidelines-busy-nodes.md) | An overload sidelines busy nodes | Fixed |
| [liveness-55](bugs/liveness-55-catching-up-starved-on-a-longer-link.md) | Catching up starved on a link that had become longer or uneven | Fixed |
| [liveness-56](bugs/liveness-56-members-opened-accounts-within-the-reserve.md) | Members could open accounts within the reserve of disk | Fixed |
| [liveness-60](bugs/liveness-60-a-drained-site-was-left-to-serve-alone.md) | A drained site was left to serve alone | Fixed |
| [liveness-61](bugs/liveness-61-slow-nodes-fell-out-of-the-reserve.md) | Slow nodes fell out of the reserve's count | Fixed |
| [liveness-62](bugs/liveness-62-a-large-slow-site-is-evicted-late.md) | A large site with slow disks is evicted late | Fixed |
| [liveness-63](bugs/liveness-63-the-judgement-of-health-misses-three-aims.md) | The judgement of health misses three aims | Fixed |
| [liveness-64](bugs/liveness-64-a-healthy-site-waited-beside-a-slow-one.md) | A healthy site stayed evicted beside a slow one | Fixed |
| [liveness-65](bugs/liveness-65-one-eviction-counted-as-many-relapses.md) | One eviction counted as many relapses | Fixed |
| [liveness-66](bugs/liveness-66-the-fast-site-was-evicted.md) | The fast site was evicted, and the slow one kept | Fixed |
| [liveness-67](bugs/liveness-67-a-deferred-call-missed-its-deadline.md) | A deferred call missed its deadline | Fixed |
| [liveness-77](bugs/liveness-77-repeated-openings-fill-a-slow-leaders-queue.md) | Repeated openings fill a slow leader's queue | Fixed |
| [liveness-78](bugs/liveness-78-two-gray-scripts-fail-on-some-seeds.md) | Two gray scripts fail on some seeds | Open |
| [liveness-79](bugs/liveness-79-a-hand-over-on-slow-disks-evicted-a-site.md) | A hand-over on slow disks evicted a site | Fixed |
| [liveness-80](bugs/liveness-80-idle-disks-passed-for-healthy.md) | Idle disks passed for healthy ones | Fixed |
| [liveness-81](bugs/liveness-81-rare-heartbeats-passed-for-a-slow-link.md) | Rare heartbeats passed for a slow link | Fixed |
| [liveness-82](bugs/liveness-82-a-site-keeps-one-fallback-too-many.md) | A site that falls behind can keep one fallback too many | Partly fixed |
| [liveness-83](bugs/liveness-83-two-candidates-waited-for-each-other.md) | Two candidates waited for each other | Fixed |
| [liveness-84](bugs/liveness-84-the-first-site-to-meet-a-stall-was-evicted.md) | The first site to meet a shared stall was evicted | Fixed |
| [liveness-85](bugs/liveness-85-three-random-runs-fail.md) | Three random runs fail | Fixed |
| [liveness-90](bugs/liveness-90-several-slow-disks-hide-among-busy-nodes.md) | Several slow disks hide among busy nodes | Fixed |
| [liveness-91](bugs/liveness-91-waits-for-a-core-kept-a-member-on-one-thread.md) | Waits for a core kept a member on one thread | Fixed |
| [liveness-119](bugs/liveness-119-a-short-stall-beside-a-slow-link-cost-the-second-copy.md) | Beside a slightly slow link, one short stall of a site's disks cost the second copy | Fixed |
| [liveness-208](bugs/liveness-208-a-hung-read-holds-every-lookup.md) | A node whose reads hung stayed ready, and refused transfers | Fixed |
| [liveness-248](bugs/liveness-248-a-full-link-dropped-commands-in-silence.md) | A full link dropped commands in silence | Fixed |
| [liveness-249](bugs/liveness-249-a-machine-without-replicas-did-not-know-the-rules.md) | A machine without a replica took a round for each transfer of an ordered batch | Fixed |
| [liveness-260](bugs/liveness-260-a-slow-site-never-voted-again.md) | A slow site under the threshold never voted again | Fixed |
| [liveness-261](bugs/liveness-261-a-short-stall-cost-the-second-copy.md) | A short stall or queue cost the second copy | Fixed |
| [liveness-262](bugs/liveness-262-each-lag-began-the-hold-down-again.md) | Each short lag began the hold-down again | Fixed |
| [liveness-263](bugs/liveness-263-a-handover-stopped-a-lone-site.md) | A handover by choice stopped a lone site | Fixed |
| [liveness-264](bugs/liveness-264-a-statement-froze-the-witness.md) | A change of policy froze a witness whose disk hung | Fixed |
| [liveness-265](bugs/liveness-265-late-answers-to-a-survey-were-dropped.md) | Restarted nodes never connected over a slow or thin link | Fixed |
| [liveness-266](bugs/liveness-266-handovers-failed-on-slow-disks.md) | Planned handovers failed on slow disks | Fixed |
| [liveness-267](bugs/liveness-267-the-grant-went-to-a-failing-uplink.md) | The grant went to the site whose uplink was failing | Fixed |
| [liveness-268](bugs/liveness-268-a-clock-past-the-certificates-cut-a-node-off.md) | A clock past the certificates' expiry cut its node off | Fixed |
| [liveness-288](bugs/liveness-288-slow-disks-pause-the-ledger-for-a-second.md) | A site's slow disks can pause the ledger for 1.1 s | Open |
| [liveness-485](bugs/liveness-485-short-flaps-cost-two-pauses.md) | A link that flaps briefly costs two pauses, and not one | Open |
| [liveness-610](bugs/liveness-610-mild-loss-removed-a-healthy-node.md) | A little loss on the link removed a healthy node | Fixed |
| [liveness-611](bugs/liveness-611-site-b-won-a-cut.md) | Site B won a cut that should have gone to site A | Fixed |
| [liveness-612](bugs/liveness-612-two-cuts-paused-a-large-lone-site.md) | Two cuts inside a large lone site paused the ledger for 1.2 s | Fixed |
| [liveness-613](bugs/liveness-613-a-stuttering-leader-hands-over-late.md) | A slow or stuttering leader can keep its roles for over 500 ms | Open |
| [liveness-616](bugs/liveness-616-a-handover-through-a-queue-took-too-long.md) | A handover through a queue took too long | Fixed |
| [liveness-637](bugs/liveness-637-a-leader-outruns-the-others.md) | A leader that holds every partition outruns the other machines | Fixed |
| [liveness-650](bugs/liveness-650-waits-that-bare-scripts-hid.md) | Scripts that ran with bare majorities hid five waits | Open |
| [liveness-760](bugs/liveness-760-a-leader-without-a-time-started-empty-epochs.md) | A leader that waited for the witness's clock started empty epochs | Fixed |
| [liveness-766](bugs/liveness-766-many-revocations-choke-a-thin-link.md) | With thousands of revocations, a restart could choke a thin link to the witness | Fixed |
| [liveness-870](bugs/liveness-870-probes-piled-up-before-rules-8.md) | Before rules 8, a leader's probes piled up | Fixed |
| [liveness-930](bugs/liveness-930-a-lone-site-restarts-far-from-the-witness.md) | A lone site that restarts cannot connect to a very slow witness | Open |
| [liveness-1043](bugs/liveness-1043-a-lone-site-has-little-slack.md) | A lone site's p99 passes 20 ms in some seconds | Open |
| [liveness-1190](bugs/liveness-1190-a-recovered-site-resumes-just-too-late.md) | A recovered site with an empty machine resumes just too late | Open |
| [liveness-1192](bugs/liveness-1192-a-new-holder-elected-no-leader.md) | A new holder elected no leader, and kept the grant | Fixed |
| [liveness-1360](bugs/liveness-1360-lazy-learners-delayed-a-quorum-with-the-witness.md) | A lazy learner delayed a quorum with the witness | Fixed |
| [liveness-1361](bugs/liveness-1361-sidelining-put-off-an-eviction.md) | Sidelining put off the eviction of a site whose every disk was slow | Fixed |
| [liveness-1362](bugs/liveness-1362-an-iso-20022-inbox-falls-behind.md) | An ISO 20022 inbox can fall behind under repeated faults | Narrowed |
| [liveness-1363](bugs/liveness-1363-a-lone-site-logs-more-than-it-needs.md) | A lone site with little load logs more than it needs | Fixed |
| [liveness-1413](bugs/liveness-1413-a-rejoin-with-payments-did-not-finish.md) | A rejoin with payments did not finish | Fixed |
| [liveness-1531](bugs/liveness-1531-a-lone-site-ran-too-few-calls.md) | A lone site ran too few calls at a time | Fixed |
| [liveness-1532](bugs/liveness-1532-a-live-feed-stayed-with-a-former-replica.md) | A live feed could stay with a replica that no longer answered | Fixed |
| [liveness-1901](bugs/liveness-1901-feeds-fall-behind-on-starved-machines.md) | Feeds fall behind on starved machines, and prompt holds expire | Partly fixed |
| [storage-1364](bugs/storage-1364-a-checkpoint-without-its-receipt.md) | A replica that was moving away took a checkpoint without its receipt | The check was wrong |
| [liveness-1365](bugs/liveness-1365-commands-past-the-bound-on-unstable-epochs.md) | Commands were logged past the bound on unstable epochs | Fixed |
| [ledger-1366](bugs/ledger-1366-a-settlement-time-before-its-transfer.md) | A settlement time was 45 ms before its transfer was sent | Fixed |
| [ledger-1610](bugs/ledger-1610-an-ordered-row-lacked-its-batchs-headroom.md) | An ordered row lacked the headroom that its batch had brought | Fixed |
| [ledger-2157](bugs/ledger-2157-an-ordered-batch-is-logged-for-each-row.md) | An ordered batch is logged again for each of its rows | Partly fixed |
| [ledger-2213](bugs/ledger-2213-a-delayed-unblock-lifts-a-later-block.md) | A delayed unblock lifts a block that another program confirmed later | Open |
| [ledger-2220](bugs/ledger-2220-a-refused-opening-succeeds-when-retried.md) | A refused opening creates its money when it is retried | Open |
| [ledger-2221](bugs/ledger-2221-a-cursor-past-a-lost-cut-off-is-accepted.md) | A feed cursor past a lost cut-off is accepted once that number is taken again | Open |
| [ledger-2222](bugs/ledger-2222-a-restore-reuses-the-audit-logs-numbers.md) | After a restore, a reader of the audit log misses new entries | Open |
| [ledger-2232](bugs/ledger-2232-a-clock-counts-as-synchronized-once-ntpd-starts.md) | A clock counts as synchronized as soon as ntpd starts | Fixed |
| [ledger-2420](bugs/ledger-2420-a-small-step-back-let-late-payments-settle.md) | After a small step back of every clock, late payments settled | Fixed |
| [ledger-2421](bugs/ledger-2421-a-short-loss-of-time-hid-in-the-allowed-skew.md) | A reverted leader could settle a payment that was under 50 ms late | Fixed |
| [ledger-2424](bugs/ledger-2424-a-machine-on-trial-answered-from-its-own-results.md) | A machine on trial answered members from its own results | Fixed |
| [ledger-2461](bugs/ledger-2461-a-slow-witness-stops-the-settlement-time.md) | After a full restart, a slow clock at the witness stops the settlement time | Open |
| [liveness-1367](bugs/liveness-1367-the-witness-missed-a-calls-deadline.md) | The witness did not reply to a call by its deadline | Fixed |
| [liveness-949](bugs/liveness-949-a-dead-site-with-spare-machines-got-the-grant.md) | A site that had just died got the grant, if two of its machines held no replica | Fixed |
| [liveness-1022](bugs/liveness-1022-an-overloaded-leader-answered-every-call-too-late.md) | An overloaded leader answered every call too late | Fixed |
| [liveness-1026](bugs/liveness-1026-a-lone-site-and-the-witness-waited-for-each-other.md) | A restarted lone site and the witness waited for each other | Fixed |
| [liveness-2008](bugs/liveness-2008-copies-of-members-calls-kept-a-backlog-full.md) | Copies of members' calls kept a leader's backlog full | Fixed |
| [liveness-2096](bugs/liveness-2096-recalls-never-come-over-a-long-or-thin-line.md) | Recalls never come over a long or a thin line | Fixed |
| [liveness-2120](bugs/liveness-2120-a-feed-that-fell-behind-stayed-behind.md) | A large bank's feed that fell behind stayed behind, and its holds expired | Fixed |
| [liveness-2121](bugs/liveness-2121-drills-passed-while-prompt-holds-expired.md) | Drills passed while prompt holds expired | Fixed |
| [liveness-2122](bugs/liveness-2122-a-replay-refused-holds-at-a-restarted-node.md) | A replay of history refused a bank's holds at a node that had restarted | Fixed |
| [liveness-2123](bugs/liveness-2123-a-slow-grpc-reader-has-its-holds-refused.md) | A slow reader with a stock gRPC library has its incoming holds refused for some seconds | Open |
| [liveness-2158](bugs/liveness-2158-listing-holds-stalls-every-bank.md) | Listing many holds takes healthy nodes out of service | Fixed |
| [liveness-2159](bugs/liveness-2159-an-overload-sends-a-lone-sites-leaders-round.md) | An overload sends a lone site's leaders round and round | Narrowed |
| [liveness-2163](bugs/liveness-2163-a-split-vote-after-an-eviction.md) | A split vote after an eviction makes the pause too long | Fixed |
| [liveness-2363](bugs/liveness-2363-a-site-voted-while-it-was-still-copying.md) | A returning site voted in some groups while it was still copying the others | Fixed |
| [liveness-2364](bugs/liveness-2364-six-healthy-nodes-wait-for-a-dead-witness.md) | Six healthy nodes wait for a dead witness | Open |
| [liveness-2365](bugs/liveness-2365-a-site-dies-while-the-witness-restarts.md) | A site that dies while the witness restarts stops the ledger until operators vouch | Open |
| [liveness-2366](bugs/liveness-2366-a-hold-down-prolonged-an-outage.md) | Beside a witness in its reserve, a site's return did not end the refusals | Fixed |
| [liveness-2457](bugs/liveness-2457-one-slow-relay-expires-payments.md) | One slow relay lets most of a bank's incoming payments expire | Fixed |
| [liveness-2460](bugs/liveness-2460-mended-relays-jam-an-inbox.md) | A lone site's relay that has mended a message calls none absent | Fixed |
| [liveness-2462](bugs/liveness-2462-a-slow-site-may-not-end-the-refusals.md) | Beside a witness in its reserve, a site that was judged slow may not vote again | Open |
| [membership-1](bugs/membership-1-two-witnesses-grant-both-sites.md) | With a cloned or reinstalled witness beside the old one, both sites got the grant | Fixed |
| [membership-2](bugs/membership-2-move-deletes-the-only-copy.md) | A move went on during a link cut, and deleted its site's only copy of a transfer | Fixed |
| [membership-3](bugs/membership-3-empty-disk-never-joins.md) | After a hardware refresh, a node that lost its disk never joined again | Fixed |
| [membership-4](bugs/membership-4-commands-unsafe-to-repeat.md) | `machines add`, `replace` and `remove` were not safe to run again | Fixed |
| [membership-5](bugs/membership-5-cloned-data-node-is-in-two-quorums.md) | A cloned data node and its original could be in different quorums | Fixed |
| [membership-6](bugs/membership-6-reverted-node-stops-its-peers.md) | A reverted node made every peer that had restarted since its snapshot exit, and stay down | Fixed |
| [membership-7](bugs/membership-7-topology-from-a-revoked-key.md) | A node with an empty disk took its topology from a revoked key, and passed it on | Fixed |
| [membership-8](bugs/membership-8-witness-cloned-with-its-memory.md) | A witness that is cloned with its memory can give the other site the grant | Partly fixed |
| [membership-9](bugs/membership-9-late-heartbeats-look-like-a-clone.md) | Late heartbeats made an ordinary restart look like a clone | Fixed |
| [membership-10](bugs/membership-10-a-held-reply-is-one-tick-late.md) | A chain that was given up at its deadline was answered one tick later | Fixed |
| [membership-11](bugs/membership-11-the-witness-forgets-a-clone.md) | The witness could forget a clone, and a transfer was lost | Fixed |
| [membership-12](bugs/membership-12-a-false-witness-stops-every-commit-with-claims.md) | A false witness could stop every commit by making one claim after another | Fixed |
| [membership-13](bugs/membership-13-a-nodes-own-lost-claim-looks-like-a-clone.md) | A claim from a fast clock and a lost disk is taken for a clone's | Fixed |
| [membership-14](bugs/membership-14-a-replacement-does-not-await-its-revocation.md) | `machines replace` and `remove` counted a revocation as done once one node had saved it | Fixed |
| [membership-15](bugs/membership-15-running-nodes-are-shown-as-down.md) | The status waited for nodes to come back that were running | Fixed |
| [membership-16](bugs/membership-16-a-node-that-begins-again-reuses-its-call-numbers.md) | A reverted node that began again in place took old answers for new calls | Fixed |
| [membership-19](bugs/membership-19-a-removed-node-deleted-its-lost-commits.md) | Removing a node that had withdrawn with lost commits deleted their only record | Fixed |
| [membership-24](bugs/membership-24-a-move-leaves-only-fallbacks-that-lack-a-transfer.md) | A move during a catch-up left its site with only fallbacks that lacked a transfer | Fixed |
| [membership-27](bugs/membership-27-a-removal-locks-out-a-replacement.md) | A waiting removal reported success, and locked out its machine's replacement | Fixed |
| [membership-32](bugs/membership-32-replace-again-replaces-nothing.md) | `machines replace --again` with an out-of-date file reported success, and replaced nothing | Fixed |
| [membership-33](bugs/membership-33-replace-at-a-second-host-revokes-the-new-machine.md) | `machines replace`, run again at another admin host while the new machine is down, revokes that machine's certificate | Fixed |
| [membership-34](bugs/membership-34-a-stale-mark-of-a-replacement.md) | An admin host whose own replacement had come to nothing took another host's for it, and revoked the new machine's certificate | Fixed |
| [membership-35](bugs/membership-35-a-repeated-replacement-revokes-a-later-one.md) | A finished replacement that was run again revoked the certificate of a later one | Fixed |
| [membership-37](bugs/membership-37-two-hosts-replace-one-machine-at-once.md) | Two admin hosts that replace one machine at once both succeed, and one revokes the other's certificate | Fixed |
| [membership-762](bugs/membership-762-a-removal-under-way-was-refused.md) | `machines remove` reported a refusal while its removal was under way | Fixed |
| [membership-932](bugs/membership-932-a-cut-off-node-confirmed-an-add.md) | A node that was cut off confirmed an add that had not been made | Fixed |
| [operations-1](bugs/operations-1-catching-up-destroys-the-only-consistent-copy.md) | A site that was catching up overwrote its only consistent copy, so losing the other site lost what both had saved | Fixed |
| [operations-2](bugs/operations-2-a-given-up-site-goes-on-settling.md) | A site that was given up went on settling, although it had met the new ledger | Fixed |
| [operations-3](bugs/operations-3-recover-gives-up-a-site-that-has-returned.md) | `recover` gave up a site that came back while the command waited at its prompt | Fixed |
| [operations-4](bugs/operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md) | One fast clock made the time from which members must resend false | Fixed |
| [operations-5](bugs/operations-5-a-long-audit-log-stops-all-backups.md) | Once the audit log passed 64 MiB, no backup ever succeeded again | Fixed |
| [operations-6](bugs/operations-6-a-truncated-witness-log-hides-the-grant.md) | `recover` said that nothing can be lost after the witness's log was truncated | Fixed |
| [operations-7](bugs/operations-7-a-recovery-waits-for-the-empty-site.md) | A recovery gave the grant to the site with empty disks, and service waited for a full copy | Fixed |
| [operations-8](bugs/operations-8-corrupt-receipt-halts-a-partition.md) | One corrupt bit in a receipt, and then a power loss, halts a partition for good | Fixed |
| [operations-10](bugs/operations-10-an-empty-fallback-after-a-damaged-checkpoint.md) | A replica that repaired a damaged checkpoint while its site was behind got an empty fallback | Fixed |
| [operations-12](bugs/operations-12-a-rehearsal-has-the-real-clusters-keys.md) | A rehearsal's machines got keys that were valid in the real cluster | Fixed |
| [operations-13](bugs/operations-13-a-rehearsal-writes-the-newest-backup.md) | A rehearsal could write the newest backup of the real ledger | Fixed |
| [operations-14](bugs/operations-14-the-vault-lacks-the-signers-certificate.md) | The offline files of the deployment guide were not enough for a restore | Fixed |
| [operations-15](bugs/operations-15-the-witness-prevents-its-revocation.md) | A witness that claimed a later ledger stopped backups and revocations | Fixed |
| [operations-18](bugs/operations-18-a-silent-site-slows-a-backup.md) | A backup was slow while a site was silent | Fixed |
| [operations-19](bugs/operations-19-a-backup-kept-asking-nodes-that-were-cut-off.md) | A backup kept asking for its cut at nodes that had been cut off | Fixed |
| [operations-20](bugs/operations-20-the-lab-killed-paused-machines.md) | In a lab, the end of one machine could kill the paused ones and the relay | Fixed |
| [operations-21](bugs/operations-21-the-first-two-clocks-dated-a-note.md) | The first two clocks that a node heard dated its note, although it had heard right ones since | Fixed |
| [operations-22](bugs/operations-22-a-stored-note-misses-a-clocks-correction.md) | A note from before a restart does not follow a correction of the clock | Fixed |
| [operations-23](bugs/operations-23-a-false-witness-uses-up-the-terms.md) | A false witness could make a recovery use up the ledger's terms | Fixed |
| [operations-25](bugs/operations-25-a-recovery-forgets-a-revocation.md) | A recovery made a revoked certificate work again, although the surviving witness had the revocation | Fixed |
| [operations-26](bugs/operations-26-a-backup-writes-through-links.md) | Whoever could write to the backup directory could have any of the operator's files overwritten | Fixed |
| [operations-27](bugs/operations-27-a-recovery-follows-the-nodes-links.md) | Whoever had taken over a node could become root on its machine during a recovery | Fixed |
| [operations-28](bugs/operations-28-a-backup-trusts-a-failed-fsync.md) | A backup that was run again after a failed fsync reported success, and could not be restored | Fixed |
| [operations-29](bugs/operations-29-a-recovery-trusts-a-failed-fsync.md) | A recovery that was run again after a failed fsync gave the new ID to a log that was not on the disk | Fixed |
| [operations-30](bugs/operations-30-a-power-loss-hides-a-certificate.md) | A power loss at the admin host could lose the record of a certificate that had been handed over | Fixed |
| [operations-31](bugs/operations-31-an-obsolete-site-revokes-through-the-witness.md) | A false witness can bring the recovered ledger a revocation that the obsolete site made afterwards | Fixed |
| [operations-40](bugs/operations-40-a-resumed-recovery-forgets-a-revocation.md) | A recovery that was resumed without the witness could lose a revocation that the witness had | Fixed |
| [operations-41](bugs/operations-41-a-failed-rewrite-leaves-its-draft.md) | A fallback's log that could not be rewritten left its draft on the disk | Fixed |
| [operations-43](bugs/operations-43-a-recovery-ends-an-outage-too-early.md) | A recovery released the grant during a catch-up, so the site that was behind deleted its fallbacks | Fixed |
| [operations-44](bugs/operations-44-a-new-holder-keeps-no-fallbacks.md) | A site to which a recovery gave the grant caught up without fallbacks | Fixed |
| [operations-47](bugs/operations-47-a-recovery-trusted-the-outbid-copy-of-a-disk.md) | A recovery saw no risk, although a survivor's machine had run on with another copy of its disk | Partly fixed |
| [operations-48](bugs/operations-48-a-recovery-misread-the-claims.md) | A recovery's comparison of claims missed an old disk by a tie-break, and named sound ones | Fixed |
| [operations-49](bugs/operations-49-fallbacks-outlast-a-closed-grant.md) | Fallbacks outlasted a grant that was closed but not released, and a recovery went back to them | Fixed |
| [operations-50](bugs/operations-50-a-leftover-fallback-looks-like-a-second-history.md) | A fallback that one recovery had left behind made the next refuse, as if there were two histories | Fixed |
| [operations-51](bugs/operations-51-a-false-witness-inflates-the-plan.md) | A false witness's statements could make a recovery's plan as large as it liked | Fixed |
| [operations-52](bugs/operations-52-a-second-recovery-states-no-time.md) | A second recovery said that transfers of any age may be lost, although the survivors had been caught up | Fixed |
| [operations-58](bugs/operations-58-the-status-called-disks-empty-that-were-behind.md) | The status spoke of empty disks, although the replicas were only behind a recovery | Fixed |
| [operations-59](bugs/operations-59-a-removal-wrote-back-an-old-cluster-file.md) | A removal that had waited wrote back the cluster file from its start | Fixed |
| [operations-60](bugs/operations-60-verify-fails-with-a-machine-that-holds-nothing.md) | `verify` never passed while a machine held no replica | Fixed |
| [operations-61](bugs/operations-61-an-eviction-counts-machines-and-not-replicas.md) | An eviction was accepted although the other site could not serve one partition | Fixed |
| [operations-62](bugs/operations-62-a-drain-of-a-site-misses-an-added-machine.md) | `drain a` said that the site was drained, while a machine that the cluster file lacked served on | Fixed |
| [operations-63](bugs/operations-63-a-bundle-from-an-old-file-stops-the-next-start.md) | A bundle from an out-of-date cluster file was installed, and the node could then not restart | Fixed |
| [operations-64](bugs/operations-64-a-delayed-request-undoes-a-later-drain.md) | A delayed request of an earlier command undid a later rate limit or drain, at every node | Fixed |
| [operations-65](bugs/operations-65-two-recoveries-each-convert-some-directories.md) | Two runs of `recover` at once converted directories to two different ledgers | Fixed |
| [operations-66](bugs/operations-66-a-fallback-keeps-epochs-that-were-given-up.md) | A second recovery put back a checkpoint with transfers that the first had given up | Fixed |
| [operations-67](bugs/operations-67-recoveries-with-different-witnesses.md) | Two runs of `recover` with different witnesses each convert some directories | Fixed |
| [operations-70](bugs/operations-70-an-absurd-time-keeps-changes-from-being-undone.md) | After one change with an absurd time, no command could undo a drain or clear a limit | Fixed |
| [operations-74](bugs/operations-74-a-late-removal-revoked-a-new-machine.md) | A removal that ended late revoked the certificate of a new machine with the same name | Fixed |
| [operations-76](bugs/operations-76-a-rehearsals-backup-becomes-a-real-ledger.md) | A rehearsal's backup could be restored as a real ledger | Fixed |
| [operations-77](bugs/operations-77-a-refused-restore-takes-a-lab-apart.md) | `lab restore` took a rehearsal's lab apart, and then refused its backup | Fixed |
| [operations-80](bugs/operations-80-add-at-a-second-host-revokes-the-new-machine.md) | `machines add` for a name that was used before, run again at another admin host, revokes the new machine's certificate | Fixed |
| [operations-86](bugs/operations-86-a-congested-link-falsifies-the-time-to-resend-from.md) | After a congested link, `recover` named too late a time, and transfers from before it were lost | Fixed |
| [operations-87](bugs/operations-87-the-status-did-not-name-a-late-node.md) | The status showed nothing wrong while a node behind a congested link refused every call | Fixed |
| [operations-90](bugs/operations-90-an-abandoned-run-blocks-a-resumed-recovery.md) | A directory that an abandoned run had converted blocked a resumed recovery, which named no way out | Fixed |
| [operations-91](bugs/operations-91-one-grant-covers-two-outages.md) | A recovery lost transfers that both sites had saved, if one grant covered two outages | Fixed |
| [operations-95](bugs/operations-95-the-runbook-could-pay-twice.md) | Three procedures of the runbook could pay twice | Fixed |
| [operations-96](bugs/operations-96-a-recovery-changed-outcomes-in-silence.md) | `recover` reported no loss although outcomes could change | Fixed |
| [operations-97](bugs/operations-97-yes-accepted-any-loss.md) | `recover --yes` accepted a loss of any age | Fixed |
| [operations-100](bugs/operations-100-a-resumed-recovery-fenced-nothing.md) | A resumed recovery with other survivors converted them without fencing the lost machines | Fixed |
| [operations-101](bugs/operations-101-the-advice-after-a-restore-could-pay-twice.md) | The advice after a restore could pay twice | Fixed |
| [operations-102](bugs/operations-102-a-recovery-can-miss-a-wrong-result.md) | A recovery misses a wrong result unless every partition has that epoch's receipt | Fixed |
| [operations-103](bugs/operations-103-twelve-starved-nodes-collapse.md) | Twelve nodes that share too few cores collapse in an overload | Open |
| [operations-107](bugs/operations-107-a-failed-backup-raised-no-alert.md) | A failed backup raised no alert | Fixed |
| [operations-130](bugs/operations-130-recover-takes-a-refusal-for-death.md) | `recover` gave up a serving site whose nodes refused its certificate | Fixed |
| [operations-131](bugs/operations-131-a-sealed-survivor-ends-the-checks.md) | One sealed survivor turned off the checks of `recover` | Fixed |
| [operations-132](bugs/operations-132-a-backup-records-old-addresses.md) | `restore` overlooked machines that had moved | Fixed |
| [operations-133](bugs/operations-133-a-damaged-file-counts-as-absent-in-a-backup.md) | A damaged manifest or certificate counted as absent | Fixed |
| [operations-134](bugs/operations-134-doubtful-steps-are-not-listed.md) | The list of doubtful transfers lacked every payment with a term, and was not synced | Fixed |
| [operations-135](bugs/operations-135-a-resent-payment-reaches-another-bank.md) | After a loss, a resent payment could reach another bank, and a member's block was gone | Fixed |
| [operations-139](bugs/operations-139-an-interrupted-full-backup-starts-over.md) | An interrupted backup started over, if the cluster did not continue from the last one | Fixed |
| [operations-140](bugs/operations-140-two-backups-cancel-each-other.md) | Two backups at once cancelled each other's cuts | Fixed |
| [operations-141](bugs/operations-141-a-site-of-the-earlier-release-is-never-told.md) | A site that was given up amid an upgrade never learned of its successor | Fixed |
| [operations-146](bugs/operations-146-a-block-is-listed-as-an-unblock.md) | A recovery listed a member's block as an unblock | Fixed |
| [operations-287](bugs/operations-287-a-slow-backup-is-audited-twice.md) | A backup that needed a second cut was audited as two | Fixed |
| [operations-421](bugs/operations-421-a-site-that-was-given-up-took-a-new-witness.md) | A site that a recovery had given up took a new witness, and served a second ledger | Fixed |
| [operations-423](bugs/operations-423-a-restore-hid-a-stored-loss.md) | A restore dropped the finding of a lost history | Partly fixed |
| [operations-480](bugs/operations-480-the-console-misreported-payments.md) | The console misreported holds, returns, legs and references | Fixed |
| [operations-481](bugs/operations-481-the-console-showed-a-lost-ledger.md) | The console showed a lost ledger as current, and did not follow the machines | Fixed |
| [operations-482](bugs/operations-482-the-console-understated-outages.md) | The console understated outages, and hid approved proposals | Fixed |
| [operations-483](bugs/operations-483-alerts-missed-two-dangers.md) | Nobody was paged when the next fault would stop service, and a node's old view raised a page | Fixed |
| [operations-484](bugs/operations-484-failing-scans-were-not-named.md) | The status did not name a disk on which only scans fail | Fixed |
| [operations-487](bugs/operations-487-two-findings-raised-no-alert.md) | A failed check during a cut, and a stored loss, raised no alert | Fixed |
| [operations-520](bugs/operations-520-a-test-froze-the-witness-for-too-long.md) | A test of the log froze the witness for too long | Fixed |
| [operations-521](bugs/operations-521-a-restored-lab-lost-its-ports.md) | A lab lost its ports during a restore | Fixed |
| [operations-525](bugs/operations-525-tests-assumed-who-wins-a-cut.md) | Tests of recovery assumed that site A wins a cut | Fixed |
| [operations-554](bugs/operations-554-the-drill-of-expiries-needed-a-quiet-machine.md) | `drill mass-expiry` could not run on a starved machine | Fixed |
| [operations-573](bugs/operations-573-an-earlier-loss-struck-again.md) | After two recoveries, the first loss took effect again in mid service | Fixed |
| [operations-574](bugs/operations-574-a-restore-kept-the-nodes-out-of-a-folder.md) | A restore made directories in a folder store that the nodes could not write to | Fixed |
| [operations-576](bugs/operations-576-a-refusal-named-the-wrong-partition.md) | A refused recovery named the wrong partition as behind | Fixed |
| [operations-615](bugs/operations-615-a-hanging-witness-raised-no-alert.md) | A witness whose writes took ten seconds raised no alert | Fixed |
| [operations-630](bugs/operations-630-false-alerts.md) | Alerts about verdicts and failovers were silenced, or fired without cause | Fixed |
| [operations-633](bugs/operations-633-regressions-beside-rules-6.md) | Fixes of restores, audit notes, owners and certificates broke plain use | Fixed |
| [operations-681](bugs/operations-681-an-earlier-program-planned-a-recovery.md) | An earlier program planned a recovery under rules that it did not know | Fixed |
| [operations-722](bugs/operations-722-other-notes-hold-up-a-backup.md) | With full disks, other acts kept backups from starting | Fixed |
| [operations-741](bugs/operations-741-a-restore-by-another-user-stopped-uploads.md) | After a restore by another user, nodes could not upload, and called a refusal damage | Fixed |
| [operations-744](bugs/operations-744-backups-that-overlap.md) | Backups that overlapped, with each other or with a check, misled the admin host | Fixed |
| [operations-745](bugs/operations-745-no-alert-for-a-site-that-is-cut-within.md) | No alert fired for a site whose machines could not reach each other | Fixed |
| [operations-747](bugs/operations-747-a-lost-object-silenced-the-alerts-on-duties.md) | After a restart, a lost object silenced the alerts on duties | Fixed |
| [operations-749](bugs/operations-749-a-power-loss-took-the-first-bundles.md) | A power loss after the first `pack` took its bundles | Fixed |
| [operations-764](bugs/operations-764-undoing-an-eviction-waited-for-a-cut-off-node.md) | `evict --undo` reported an outage if one running node was cut off or revoked | Fixed |
| [operations-829](bugs/operations-829-an-interrupted-pack-spoilt-the-next-bundle.md) | After an interrupted `pack`, that node's next replacement or rotation failed | Fixed |
| [operations-863](bugs/operations-863-a-restore-dropped-the-filters-memory.md) | A restore dropped `filter_memory_mib` | Fixed |
| [operations-864](bugs/operations-864-wrong-advice-after-an-interrupted-command.md) | An interrupted `install` advised deleting its bundle | Fixed |
| [operations-890](bugs/operations-890-a-partial-verification-ends-the-alert.md) | A verification that read no object ended the alert for a damaged one | Fixed |
| [operations-891](bugs/operations-891-a-repeated-recovery-starts-without-the-old-history.md) | A repeated recovery started survivors that lacked the old history | Fixed |
| [operations-947](bugs/operations-947-no-alert-for-a-split-site.md) | No alert fired for a site whose only way to the witness was a node cut off from it | Fixed |
| [operations-948](bugs/operations-948-the-upgrade-left-out-the-backup-host.md) | The steps of an upgrade left out the hosts that take backups | Fixed |
| [operations-952](bugs/operations-952-the-status-hides-the-witnesss-full-disk.md) | The status does not show that the witness's disk is full | Fixed |
| [operations-955](bugs/operations-955-a-lab-looked-for-its-stores-elsewhere.md) | `lab restore` announced a loss of unknown age beside sound object stores | Fixed |
| [operations-1171](bugs/operations-1171-recover-trusted-an-old-witness.md) | `recover` trusted a witness that the survivors showed to be old | Fixed |
| [operations-1611](bugs/operations-1611-the-list-after-a-loss-lacked-stops-and-caps.md) | After a loss, the commands did not say to repeat stops of debits and caps | Fixed |
| [operations-1613](bugs/operations-1613-a-members-settlement-did-not-add-up.md) | `settlement` told a member that the books do not add up | Fixed |
| [operations-1650](bugs/operations-1650-a-promotion-left-the-operator-without-a-certificate.md) | A promotion left the operator without a valid certificate | Fixed |
| [operations-1870](bugs/operations-1870-memory-still-grows-after-two-hours.md) | A node's memory still grows after two hours of payments | Partly fixed |
| [operations-1910](bugs/operations-1910-a-recovery-compares-only-the-standbys-epoch.md) | A recovery compares only the standby's epoch with the survivors' | Fixed |
| [operations-2033](bugs/operations-2033-an-install-erased-the-machines-settings.md) | an install erased the machine's own settings | Fixed |
| [operations-2077](bugs/operations-2077-the-central-banks-file-has-an-altered-agent.md) | The central bank's file has an altered agent | Fixed |
| [operations-2151](bugs/operations-2151-recover-revives-a-moved-ledger.md) | A recovery revives a ledger that has moved | Fixed |
| [operations-2152](bugs/operations-2152-a-moved-ledger-confirms-backups-and-revocations.md) | A ledger that has moved confirms backups and revocations | Fixed |
| [operations-2153](bugs/operations-2153-a-moved-ledger-moves-again.md) | A ledger that has moved takes a new standby, and moves again | Fixed |
| [operations-2164](bugs/operations-2164-a-recovery-refuses-the-standby-that-still-follows.md) | A recovery refuses the standby that still follows the ledger | Fixed |
| [operations-2165](bugs/operations-2165-another-directory-hid-a-failed-check-and-a-loss.md) | Another directory of backups hid a failed check, and a loss | Fixed |
| [operations-2180](bugs/operations-2180-a-repeated-promotion-ignored-a-ledger-that-served.md) | A repeated promotion ignored an old ledger that served again | Fixed |
| [operations-2181](bugs/operations-2181-a-recovery-took-an-earlier-standby.md) | A recovery took an earlier standby for the present one | Fixed |
| [operations-2182](bugs/operations-2182-a-promoted-rehearsal-passed-for-the-real-ledger.md) | A promoted rehearsal passed for the real ledger | Fixed |
| [operations-2183](bugs/operations-2183-a-recovery-revoked-its-own-survivors.md) | A recovery revoked its own survivors | Fixed |
| [operations-2184](bugs/operations-2184-two-promotions-converted-to-two-ledgers.md) | Two promotions at once converted machines to two ledgers | Fixed |
| [operations-2185](bugs/operations-2185-a-promotion-told-the-operator-to-empty-serving-machines.md) | A repeated promotion told the operator to empty the serving machines | Fixed |
| [operations-2187](bugs/operations-2187-a-rotten-block-at-the-standby.md) | One rotten block at the standby stopped a recovery, or a promoted ledger | Partly fixed |
| [operations-2188](bugs/operations-2188-a-backup-saw-a-loss-and-hid-it.md) | A backup saw a loss, and hid it | Fixed |
| [operations-2189](bugs/operations-2189-a-damaged-backup-was-built-on-and-its-alert-ended.md) | A damaged backup was built on, and an older copy ended its alert | Fixed |
| [operations-2190](bugs/operations-2190-verify-said-sound-without-reading-a-store.md) | `verify` said `sound` without reading a store | Fixed |
| [operations-2192](bugs/operations-2192-a-restriction-that-the-standby-lacked-exited-with-0.md) | A restriction that the standby lacked exited with 0 | Fixed |
| [operations-2225](bugs/operations-2225-a-bookings-id-can-be-used-up.md) | A net can never be booked once its booking's ID is used for something else | Fixed |
| [operations-2226](bugs/operations-2226-one-huge-net-stops-every-settlement.md) | One huge net stops every member's settlement | Fixed |
| [operations-2227](bugs/operations-2227-the-recipe-for-a-default-credits-twice.md) | The manual's recipe for a default credits the bank twice | Fixed |
| [operations-2231](bugs/operations-2231-two-runs-of-seal-make-replace-a-seal.md) | Two runs of `seal make` at once replace a seal | Fixed |
| [operations-2233](bugs/operations-2233-one-slow-clock-hides-the-standbys-lag.md) | One slow clock hides the standby's lag | Fixed |
| [operations-2241](bugs/operations-2241-a-new-root-shuts-out-release-8-commands.md) | A new root shuts out members that use the command of release 8 | Open |
| [operations-2242](bugs/operations-2242-a-new-standby-is-revoked-from-the-start.md) | A new standby's certificate can be revoked from the start | Fixed |
| [operations-2243](bugs/operations-2243-no-alert-while-payments-are-paused.md) | No alert fires while every payment is paused | Open |
| [operations-2244](bugs/operations-2244-a-used-proposal-is-shown-as-awaiting-approval.md) | After a loss, a proposal that was used is listed as awaiting approval | Fixed |
| [operations-2245](bugs/operations-2245-an-empty-node-without-stores-waits-in-silence.md) | An empty node whose cluster file lacks `history` waits for ever | Open |
| [operations-2246](bugs/operations-2246-an-approved-import-hides-its-wait-for-the-clocks.md) | An approved import hides that it waits for the clocks | Fixed |
| [operations-2247](bugs/operations-2247-the-console-disagrees-with-the-status.md) | The console can look healthy when the status does not, and can give wrong advice | Open |
| [operations-2455](bugs/operations-2455-a-promoted-standby-has-no-mark.md) | The manual left a promoted standby without a mark, and promised too much of a standby | Partly fixed |
| [promises-1](bugs/promises-1-power-loss-without-one-machine.md) | After a power loss, the cluster resumed without an acknowledged transfer, and its money was spent twice | Fixed |
| [promises-2](bugs/promises-2-a-node-with-lost-commits-waited-silently.md) | A node that held commits which the others had lost waited silently | Partly fixed |
| [promises-4](bugs/promises-4-recovery-pays-a-declined-transfer.md) | A disaster recovery paid a transfer that had been answered `declined` | Fixed |
| [promises-5](bugs/promises-5-commits-that-a-recovery-gave-up-came-back.md) | Commits that a recovery had given up came back from a log that followed a gap | Fixed |
| [promises-9](bugs/promises-9-the-simulator-ordered-two-copies-by-their-starts.md) | The simulator took the copy of a machine that started last for the later one | Fixed |
| [promises-10](bugs/promises-10-simulated-dry-runs-skipped-the-comparison-of-clocks.md) | The simulator's dry runs skipped the command's comparison of clocks | Fixed |
| [promises-11](bugs/promises-11-the-simulator-expected-a-recovery-to-see-an-unknown-twin.md) | The simulator expected a recovery to recognise an old disk of which no survivor had any news | Fixed |
| [promises-12](bugs/promises-12-two-plants-escaped-their-tests.md) | Two planted bugs escaped the tests that were named for them | Fixed |
| [promises-13](bugs/promises-13-a-test-of-the-log-raced-with-the-grant.md) | A test of the log failed now and then | Fixed |
| [promises-14](bugs/promises-14-a-script-no-longer-reached-its-situation.md) | A script passed without reaching its situation | Fixed |
| [promises-15](bugs/promises-15-a-verification-spans-a-migration.md) | A verification that spans a migration calls a sound cluster unsound | Fixed |
| [promises-16](bugs/promises-16-a-resent-step-is-forbidden.md) | The manual did not say that a resent step can be `forbidden` | Fixed |
| [promises-145](bugs/promises-145-withholding-undoes-settled-transfers.md) | A recovery that withheld requests undid settled transfers, and erased declines | Fixed |
| [promises-403](bugs/promises-403-an-intact-witness-had-missed-a-leader.md) | A recovery beside a witness that had merely been down paid a declined transfer | Fixed |
| [promises-404](bugs/promises-404-a-recovery-makes-a-refused-opening.md) | A recovery made an opening that had been refused, and a payment reached another member | Fixed |
| [promises-486](bugs/promises-486-tests-had-become-weaker.md) | Tests and promises had become weaker after failing runs | Fixed |
| [promises-522](bugs/promises-522-a-doubtful-opening-takes-anothers-number.md) | An opening in doubt takes another member's number | Fixed |
| [promises-555](bugs/promises-555-a-test-of-approvals-needed-prompt-answers.md) | A test of approvals needed prompt answers | Fixed |
| [promises-556](bugs/promises-556-a-hold-keeps-an-empty-account-open.md) | Another member's hold keeps an empty account from being closed | Fixed in the manual |
| [promises-631](bugs/promises-631-promises-had-gained-excuses.md) | Five promises had gained excuses | Partly fixed |
| [promises-702](bugs/promises-702-the-remaining-weakened-tests.md) | More tests had become weaker after failing runs | Fixed |
| [promises-748](bugs/promises-748-three-tests-measured-the-machine.md) | Three tests measured the machine, and failed on a starved one | Partly fixed |
| [promises-840](bugs/promises-840-the-simulator-took-the-last-whole-copy.md) | The simulator took a recovery's last whole copy away | Fixed |
| [promises-841](bugs/promises-841-the-last-four-weakened-tests.md) | Four tests were still weaker than before a failing run | Fixed |
| [promises-880](bugs/promises-880-a-script-did-not-wait-for-the-dedup-window.md) | A script did not wait until its transfer had left the dedup window | Fixed |
| [promises-945](bugs/promises-945-a-script-did-not-wait-for-a-checkpoint.md) | A script did not wait for the checkpoints that it needs | Fixed |
| [promises-946](bugs/promises-946-the-plants-failed-behind-a-link.md) | The planted bugs could not run if `target` was a symbolic link | Fixed |
| [promises-780](bugs/promises-780-a-slow-bench-passed.md) | `meridian bench` passed however slow its transfers were | Fixed |
| [promises-1181](bugs/promises-1181-four-plants-escape-their-scripts.md) | Four planted bugs escape their scripts | Fixed |
| [promises-1412](bugs/promises-1412-two-tests-relied-on-luck.md) | Two fault tests relied on luck to reach their situation | Fixed |
| [promises-1410](bugs/promises-1410-a-drill-took-a-resent-confirmation-for-no-pause.md) | A drill took a resent confirmation for the lack of a pause | Fixed |
| [promises-1451](bugs/promises-1451-a-scenario-never-lifted-its-block.md) | The Go checker's payments never lifted their block | Fixed |
| [replication-1](bugs/replication-1-power-loss-without-one-machine.md) | After a power loss, a group resumed without the machine that had the only copy of a transfer | Fixed |
| [replication-2](bugs/replication-2-a-quorum-of-empty-disks.md) | The ledger resumed as `normal` although a quorum of its disks was plainly empty | Fixed |
| [replication-3](bugs/replication-3-running-learners-had-the-transfer.md) | A leader was elected without a transfer that running learners held | Fixed |
| [replication-4](bugs/replication-4-recover-trusts-disks-seen-to-be-old.md) | `recover` said that nothing can be lost, although the disks proved that two were old | Fixed |
| [replication-5](bugs/replication-5-reverted-machine-votes-at-once.md) | A virtual machine that was reverted with its memory voted at once, on its old disk | Fixed |
| [replication-6](bugs/replication-6-the-side-without-the-witness-settled.md) | During a cut, the site that held the grant settled transfers although it reached no witness | Fixed |
| [replication-7](bugs/replication-7-a-partition-went-on-beside-a-waiting-one.md) | A partition went on with bad disks while another waited for the right ones | Fixed |
| [replication-8](bugs/replication-8-the-wrong-nodes-withdraw.md) | A node that returned with lost commits of a later term made all the others withdraw | Fixed |
| [replication-9](bugs/replication-9-recover-kept-the-lost-history.md) | A recovery kept a lost history in place of the one that had gone on | Fixed |
| [replication-10](bugs/replication-10-a-lost-history-raised-the-epoch.md) | A node with a lost history made the ledger execute every epoch up to its own | Fixed |
| [replication-11](bugs/replication-11-the-runbook-emptied-both-histories.md) | When both histories served, the runbook had the operator empty every node | Fixed |
| [replication-12](bugs/replication-12-each-entry-copied-the-list-of-terms.md) | Each committed entry made a copy of the log's whole list of terms | Fixed |
| [replication-14](bugs/replication-14-a-late-clock-reading-after-a-restart.md) | A restarted leader took a late clock reading for a recent one | Fixed |
| [replication-15](bugs/replication-15-emptied-nodes-rejoin-a-partition-that-kept-its-leader.md) | While one partition waits for its volumes, the emptied nodes rejoin another that kept its leader | Fixed |
| [replication-18](bugs/replication-18-a-reverted-leader-reuses-its-term.md) | A leader that is reverted with its memory logs other entries under the same term and index | Fixed |
| [replication-19](bugs/replication-19-two-partitions-wait-for-each-other.md) | Two restarted nodes each waited for the other's partition | Fixed |
| [replication-20](bugs/replication-20-the-ledger-adopts-a-lost-topology.md) | A node that returns from a lost history makes the ledger adopt that history's moves | Partly fixed |
| [replication-21](bugs/replication-21-moves-made-a-node-forget-its-withdrawal.md) | Ordinary moves made a node forget that it had withdrawn with lost commits | Fixed |
| [replication-22](bugs/replication-22-a-node-deleted-the-only-lost-commits.md) | A node that had got all its replicas in a lost history deleted the only copy of that history | Fixed |
| [replication-23](bugs/replication-23-an-innocent-node-stops-as-reverted.md) | A node that had never been reverted stopped as if it had been | Fixed |
| [replication-37](bugs/replication-37-an-idle-nodes-log-keeps-growing.md) | The log of an idle node kept growing, although almost nothing in it was needed | Fixed |
| [replication-38](bugs/replication-38-a-lost-replacement-makes-a-node-look-reverted.md) | A replacement that was lost with its history made an honest node stop as reverted | Fixed |
| [replication-40](bugs/replication-40-an-emptied-node-polled-before-a-stall-could-be-seen.md) | An emptied node rejoined a partition by a poll, before the stall of another could be seen | Fixed |
| [replication-41](bugs/replication-41-a-voter-and-the-leaders-wait-for-each-other.md) | After a power loss, a voter with an old disk and the leaders waited for each other | Fixed |
| [replication-44](bugs/replication-44-a-false-hash-from-the-witness-blocks-an-election.md) | A false hash from the witness blocks an election, even after that witness has been stopped | Fixed |
| [replication-47](bugs/replication-47-restarts-kept-an-idle-log-growing.md) | The log of an idle node kept growing if the node often restarted | Fixed |
| [replication-53](bugs/replication-53-a-commit-is-announced-late-after-a-restart.md) | After a restart behind a partial cut, one site learnt of every commit a tick late | Fixed |
| [replication-61](bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md) | A site on disks from when it served alone served again, if the witness had missed the release or lost its disk | Fixed |
| [replication-62](bugs/replication-62-a-site-serves-on-after-the-release-of-its-grant.md) | A site that had resumed on old disks went on settling after the release of its grant | Fixed |
| [replication-63](bugs/replication-63-a-given-up-site-answers-stale-reads.md) | A site that a recovery had given up went on answering reads | Fixed |
| [replication-64](bugs/replication-64-the-pause-for-a-snapshot-hid-the-revert.md) | The pause for a snapshot hid a later revert to that snapshot | Fixed |
| [replication-65](bugs/replication-65-an-empty-machine-answered-for-its-site.md) | One empty machine answered for its whole site, and old disks served | Fixed |
| [replication-66](bugs/replication-66-freezes-in-turn-make-a-lone-site-wait.md) | Freezes in turn make a lone site wait for the dead one | Fixed, or ended by a vouch |
| [replication-67](bugs/replication-67-a-leader-was-slow-to-notice-a-fetched-checkpoint.md) | A leader was slow to notice that a follower had fetched a checkpoint | Fixed |
| [replication-68](bugs/replication-68-a-stall-made-the-link-look-congested.md) | One stall made the link look congested for as long as a replica caught up | Fixed |
| [replication-77](bugs/replication-77-the-last-whole-copy-is-replaced.md) | The last whole copy of the history can be replaced | Fixed |
| [replication-78](bugs/replication-78-a-recovery-gives-up-a-copy-that-it-could-fill.md) | A recovery gives up a copy whose gap it could fill | Fixed |
| [replication-79](bugs/replication-79-a-copied-run-covers-unsynced-records.md) | A copied run of the index covers records that are not synced | Fixed |
| [replication-80](bugs/replication-80-no-alert-for-missing-history.md) | No alert fires while the history has fewer copies | Fixed |
| [replication-81](bugs/replication-81-a-slow-disk-hides-among-busy-nodes.md) | A slow disk hides among busy nodes | Fixed |
| [replication-82](bugs/replication-82-elections-outran-disks-that-had-become-slow.md) | Elections outran disks that had just become slow | Fixed |
| [replication-83](bugs/replication-83-a-node-took-clients-before-its-archive-had-caught-up.md) | A returning node took its clients back before its archive had caught up | Fixed |
| [replication-110](bugs/replication-110-an-empty-witness-ends-a-wait-that-guards-transfers.md) | Starting the witness empty, as the manual advised, lost acknowledged transfers in silence | Partly fixed |
| [replication-111](bugs/replication-111-the-ledger-resumed-without-its-learners.md) | After a full stop the ledger resumed without a learner that had the last copy of a transfer | Fixed |
| [replication-112](bugs/replication-112-a-restored-cluster-served-on-one-copy-of-its-history.md) | A restored or refilled site voted with one copy of the old history | Fixed |
| [replication-113](bugs/replication-113-a-given-up-machine-vouched-for-a-given-up-site.md) | One machine of the other site kept a lone site answering after a recovery had given both up | Fixed |
| [replication-114](bugs/replication-114-emptying-a-node-hides-the-transfers-that-it-held.md) | Emptying the node that holds lost transfers leaves no trace of the loss | Fixed |
| [replication-115](bugs/replication-115-half-a-sector-at-the-witness-needed-a-recovery.md) | A power loss that left half a sector at the witness stopped the ledger until a recovery | Fixed |
| [replication-116](bugs/replication-116-unevenly-slow-disks-were-evicted-late.md) | A site whose disks were all too slow, but unevenly, was evicted after six seconds | Fixed |
| [replication-424](bugs/replication-424-half-a-sector-still-needs-a-recovery.md) | Half a sector at the witness still needs a recovery in two cases | Fixed |
| [replication-531](bugs/replication-531-what-a-copy-can-still-do.md) | Two reverted machines can lose a transfer, and a reverted leader gives early times | Open |
| [replication-532](bugs/replication-532-two-slow-machines-of-a-site-need-the-witness.md) | With two slow machines in one site, some answers take 20 ms | Fixed |
| [replication-533](bugs/replication-533-rules-that-no-test-needed.md) | Some safety rules had no test that needed them alone | Partly fixed |
| [replication-534](bugs/replication-534-needless-waits-of-wide-quorums.md) | Wide quorums brought six needless waits | Partly fixed |
| [replication-634](bugs/replication-634-an-excuse-ends-too-soon.md) | A short absence of the witness keeps a site without its learner from taking over | Partly fixed |
| [replication-660](bugs/replication-660-a-restarted-witness-waited-for-a-dead-voter.md) | With one machine left in a site, a restart of the witness stopped the ledger | Fixed |
| [replication-900](bugs/replication-900-a-frozen-witness-vouched-for-old-disks.md) | A witness that froze while a site was down vouched for the other site's old disks | Fixed |
| [replication-920](bugs/replication-920-three-frozen-voters-wait-for-a-dead-learner.md) | With one machine dead, freezes of three voters make the ledger wait for it | Fixed, or ended by a vouch |
| [replication-956](bugs/replication-956-a-site-dies-beside-a-frozen-witness.md) | The ledger waits for a site that died while the witness was frozen | Fixed, or ended by a vouch |
| [replication-1061](bugs/replication-1061-a-voter-cut-from-its-neighbours.md) | A voter that was cut from its neighbours kept its site from taking over | Fixed |
| [replication-1023](bugs/replication-1023-a-check-counted-the-lost-sites-voters.md) | The simulator's check of the witness gate counted the lost site's voters | Fixed |
| [replication-1024](bugs/replication-1024-a-shrink-overtook-the-naming-of-the-heir.md) | The voters shrank before the heir was named | Fixed |
| [replication-1025](bugs/replication-1025-a-stored-loss-was-read-one-byte-early.md) | A stored finding of a loss was read one byte early | Fixed |
| [replication-1161](bugs/replication-1161-a-standby-machine-that-is-behind-ends-the-wait.md) | A standby's machine that is empty or behind ends the wait after a full stop | Fixed |
| [replication-1172](bugs/replication-1172-a-restart-of-the-witness-stranded-a-handover.md) | A restart of the witness stranded a handover | Fixed |
| [replication-1173](bugs/replication-1173-the-status-promises-a-handover-to-a-split-site.md) | The status promises a handover to a site whose machines are cut from each other | Fixed |
| [replication-2000](bugs/replication-2000-the-witness-acknowledged-entries-that-it-dropped.md) | The witness acknowledged entries that it dropped | Fixed |
| [replication-2002](bugs/replication-2002-a-full-witness-that-restarted-stayed-full.md) | A full witness that restarted stayed full | Fixed |
| [replication-2003](bugs/replication-2003-an-emptied-witness-never-protected-a-cut-site-again.md) | An emptied witness never protected a cut site again | Fixed |
| [replication-2004](bugs/replication-2004-protected-was-guessed-from-heartbeats.md) | "Protected" was guessed from heartbeats | Fixed |
| [replication-2005](bugs/replication-2005-a-deposed-leader-kept-the-heir-from-taking-over.md) | A deposed leader kept the heir from taking over | Fixed |
| [replication-2006](bugs/replication-2006-a-lone-site-outran-its-witness.md) | A lone site outran its witness | Fixed |
| [replication-2007](bugs/replication-2007-the-heir-answered-during-a-cut.md) | The heir answered during a cut | Fixed |
| [replication-2030](bugs/replication-2030-an-emptied-heir-let-the-former-holder-go-on.md) | the former holder went on without what its heir had acknowledged | Fixed |
| [replication-2032](bugs/replication-2032-rolled-back-disks-paid-twice.md) | rolled-back disks paid twice, past each defence | Partly fixed |
| [replication-2034](bugs/replication-2034-a-named-follower-could-never-end-the-wait.md) | a named follower could never end the wait | Fixed |
| [replication-2036](bugs/replication-2036-copies-from-before-an-outage-of-the-marks-store.md) | copies from just before an outage of the mark's store pass for the newest | Open |
| [replication-2422](bugs/replication-2422-a-restored-process-went-unnoticed-on-bare-metal.md) | On bare metal, a process that was restored from a checkpoint went unnoticed | Fixed |
| [replication-2423](bugs/replication-2423-an-emptied-node-voted-without-the-old-history.md) | An emptied node voted before it had the old history | Fixed |
| [replication-2452](bugs/replication-2452-a-word-from-those-who-saw-nothing.md) | Rolled-back disks resume on the word of something that saw nothing | Fixed |
| [replication-2453](bugs/replication-2453-a-refilled-leader-takes-the-other-site-for-empty.md) | A refilled leader takes the other site for empty, and goes on unprotected | Fixed |
| [replication-2454](bugs/replication-2454-starts-that-the-mark-does-not-guard.md) | Three starts that the mark does not guard | Open |
| [security-1](bugs/security-1-revoked-certificate-at-a-stale-node.md) | A revoked certificate still worked at a node that had missed the revocation | Fixed |
| [security-2](bugs/security-2-the-witnesss-key-creates-money.md) | The witness's key could create money, retire every node and revoke the operators | Fixed |
| [security-3](bugs/security-3-one-member-exhausts-memory.md) | One member could exhaust a node's memory with a few kilobytes, and a client that took no replies was never closed | Fixed |
| [security-4](bugs/security-4-an-outsider-keeps-members-from-connecting.md) | One outsider without a certificate kept members from connecting | Fixed |
| [security-5](bugs/security-5-revoking-nodes-stops-the-ledger.md) | `certs revoke --node` stopped the ledger without asking | Fixed |
| [security-6](bugs/security-6-an-operator-leaves-no-trace.md) | An operator's transfers and backups left no trace | Fixed |
| [security-7](bugs/security-7-a-forged-backup-is-restored.md) | A forged backup was called sound, and was restored | Fixed |
| [security-8](bugs/security-8-a-restore-is-readable-by-all-users.md) | `restore` left every payment and the placement key readable by all users | Fixed |
| [security-9](bugs/security-9-bundle-writes-outside.md) | An edited install bundle wrote any file under /etc, as root | Fixed |
| [security-10](bugs/security-10-expired-node-keeps-its-links.md) | A node whose certificate had expired kept its links to its peers | Fixed |
| [security-11](bugs/security-11-a-revoked-key-vouches-for-itself.md) | A revoked key could vouch for itself at a node that was out of touch | Fixed |
| [security-12](bugs/security-12-a-held-connection-outlasts-a-revocation.md) | A connection that a thief held open outlasted the revocation | Fixed |
| [security-13](bugs/security-13-the-witness-uses-up-the-outages.md) | The witness's key could use up the numbers by which fallbacks are named | Fixed |
| [security-15](bugs/security-15-idle-streams-keep-a-member-refused.md) | Idle streams could keep an honest member over its memory budget for ever | Fixed |
| [security-16](bugs/security-16-a-key-with-the-nodes-own-name.md) | A node took a topology from a key with its own name | Fixed |
| [security-17](bugs/security-17-a-late-thread-lets-a-revoked-key-through.md) | A node that had saved a revocation could still read from the revoked key | Fixed |
| [security-18](bugs/security-18-a-stale-status-confirms-a-revocation.md) | `certs revoke` succeeded on the word of nodes that had not noticed a cut yet | Fixed |
| [security-19](bugs/security-19-a-false-witness-shortens-a-recovery.md) | A false witness can make a recovery give up acknowledged transfers | Fixed |
| [security-20](bugs/security-20-a-node-that-answers-counts-as-stopped.md) | A revocation succeeded without a node that was named as stopped, although that node answered | Fixed |
| [security-21](bugs/security-21-a-witness-vouches-without-proof.md) | A witness that knew of a revocation vouched for the revoked key | Fixed |
| [security-22](bugs/security-22-an-unproved-revocation-keeps-nodes-apart.md) | A revocation that only the witness had kept two data nodes from connecting | Fixed |
| [security-24](bugs/security-24-a-peer-without-an-address-counts-as-heard.md) | A node counted peers for which it had no address as heard, and acted for a revoked operator | Fixed |
| [security-25](bugs/security-25-revocations-in-a-row-stop-the-ledger.md) | Revocations that followed each other closely stopped the ledger without `force` | Fixed |
| [security-26](bugs/security-26-a-false-witness-fills-the-console.md) | A false witness could give the console a false status, and false balances and outcomes | Fixed |
| [security-27](bugs/security-27-http2-without-a-preface-stays-open.md) | A connection that never began HTTP/2 was never closed | Fixed |
| [security-28](bugs/security-28-superseded-shuts-out-a-node-that-is-out-of-touch.md) | `certs revoke --superseded` revoked the certificate that a node still presented | Fixed |
| [security-29](bugs/security-29-an-empty-witness-confirms-a-stale-site.md) | A site that had missed a revocation served the revoked operator, once the witness had lost its disk | Fixed |
| [security-30](bugs/security-30-a-slow-witness-exhausts-threads.md) | A false witness could tie up any number of a data node's threads | Fixed |
| [security-31](bugs/security-31-a-node-that-rejects-the-operator-counts-as-stopped.md) | `--stopped` was accepted for a running node that rejected the operator's certificate | Fixed |
| [security-32](bugs/security-32-a-node-that-catches-up-counts-as-a-voter.md) | The check before a revocation counted on a node that was still catching up | Fixed |
| [security-41](bugs/security-41-false-news-could-not-be-revoked-after-a-restart.md) | After a restart with a node down, the documented way out of false news of a replaced ledger was refused | Fixed |
| [security-42](bugs/security-42-the-voters-resumed-without-a-revocation.md) | After the loss of two disks, the voters resumed without a revocation that had succeeded | Fixed |
| [security-43](bugs/security-43-one-read-proved-only-one-partitions-quorum.md) | A revocation succeeded on one read, which proves the quorum of only one partition | Fixed |
| [security-44](bugs/security-44-a-revocation-by-name-misses-other-hosts-certificates.md) | A revocation by name succeeded, and missed the certificates that another admin host had issued | Fixed |
| [security-45](bugs/security-45-a-replaced-machine-keeps-a-valid-certificate.md) | `machines replace` said that the old certificate was revoked, and it was not | Fixed |
| [security-46](bugs/security-46-a-restore-leaves-an-old-nodes-key-valid.md) | A restore from the vault left valid the key of a node that was down at the last backup | Fixed |
| [security-47](bugs/security-47-one-member-fills-the-memory-pool.md) | One member could make a node refuse every other for lack of memory | Fixed |
| [security-48](bugs/security-48-an-expired-certificate-outlasts-a-clocks-correction.md) | An expired certificate went on paying on an open connection, after the node's clock had been corrected | Fixed |
| [security-49](bugs/security-49-superseded-shuts-out-nodes-that-do-not-answer.md) | `certs revoke --superseded` shut out four nodes without `--force`, if another admin host had issued their certificates | Fixed |
| [security-50](bugs/security-50-superseded-misses-a-rotation-at-another-host.md) | `certs revoke --superseded` succeeds and leaves the old certificate valid, if the last rotation was at another admin host | Fixed |
| [security-51](bugs/security-51-a-fast-clock-at-a-restore-revokes-later-certificates.md) | After a restore on a host whose clock is ahead, every node's next certificate is revoked from the start | Fixed |
| [security-54](bugs/security-54-a-revocation-by-name-misses-a-fast-hosts-certificate.md) | A revocation by name succeeds and misses a certificate, if the admin hosts' clocks differ | Fixed |
| [security-56](bugs/security-56-a-revoked-certificate-works-behind-a-congested-link.md) | A revoked certificate still moved money through a node behind a congested link | Fixed |
| [security-57](bugs/security-57-a-restore-leaves-certificates-unlisted.md) | After a restore, certificates work that cannot be listed or revoked by name | Fixed |
| [security-58](bugs/security-58-a-rotation-cuts-a-bank-off.md) | The end of a rotation cuts off a bank that uses its old certificate | Fixed |
| [security-59](bugs/security-59-a-signing-request-gives-an-unusable-certificate.md) | An ordinary signing request gives a certificate that nobody can use | Fixed |
| [security-60](bugs/security-60-commands-undo-each-others-changes.md) | Commands that run at once drop each other's changes to the cluster file | Fixed |
| [security-61](bugs/security-61-a-dated-folder-passes-for-a-backup.md) | A folder that is named for a date passes for the newest backup | Fixed |
| [security-62](bugs/security-62-a-colleagues-backup-is-called-unusable.md) | Another operator's sound backup "cannot be restored" | Fixed |
| [security-63](bugs/security-63-a-rotation-leaves-an-old-certificate-valid.md) | The end of a rotation leaves an old certificate valid | Fixed |
| [security-64](bugs/security-64-a-stale-file-gives-a-revoked-certificate.md) | A former ledger's file gives a certificate that is revoked from the start | Fixed |
| [security-65](bugs/security-65-revoking-a-misspelt-name-succeeds.md) | Revoking a misspelt name succeeds | Fixed |
| [security-66](bugs/security-66-a-revocation-waited-behind-a-drain.md) | A revocation waited behind a drain | Fixed |
| [security-74](bugs/security-74-a-flood-of-notes-hides-an-act.md) | A flood of notes hides an act from the audit log | Fixed |
| [security-75](bugs/security-75-a-backup-from-a-drained-node-is-not-audited.md) | A backup from a drained node is not audited | Fixed |
| [security-76](bugs/security-76-large-proposals-cause-a-failover.md) | Large proposals cause a failover | Fixed |
| [security-118](bugs/security-118-the-witness-confirmed-a-revocation-that-it-could-not-prove.md) | The witness confirmed a revocation that it could not prove after a crash | Fixed |
| [security-137](bugs/security-137-a-restore-makes-a-second-key.md) | A restore silently gave its operator a second key, with every role | Fixed |
| [security-138](bugs/security-138-a-loss-undoes-the-two-person-rule.md) | A restore or a recovery turned the two-person rule off, and revived a cancelled proposal | Partly fixed |
| [security-189](bugs/security-189-an-ordered-batch-of-approved-transfers-is-refused.md) | An ordered batch was refused although every transfer in it was approved | Fixed |
| [security-190](bugs/security-190-a-revoked-keys-vote-still-counts.md) | A revoked operator's vote still counted | Fixed |
| [security-191](bugs/security-191-an-approval-does-not-bind-the-owner.md) | An approval did not bind the account's owner | Fixed |
| [security-240](bugs/security-240-replays-of-a-late-return-stalled-every-node.md) | One member's replays of a 64th return stalled every node | Fixed |
| [security-241](bugs/security-241-payments-and-positions-counted-as-small-calls.md) | Payments and positions counted as small calls, and a batch had no limit | Fixed |
| [security-280](bugs/security-280-a-rotation-gives-a-viewer-every-role.md) | A rotation gave a viewer every role | Fixed |
| [security-281](bugs/security-281-a-replacement-after-a-restore-revokes-nothing.md) | After a restore, `machines replace` revoked and issued nothing | Fixed |
| [security-282](bugs/security-282-blocking-work-had-no-bound.md) | A caller could fill the pool of threads, and block its own revocation | Fixed |
| [security-283](bugs/security-283-a-viewer-locks-every-operator-out.md) | A viewer could lock every operator out | Fixed |
| [security-284](bugs/security-284-a-full-list-of-revocations.md) | A full list of revocations kept every stolen key valid | Fixed |
| [security-285](bugs/security-285-a-silent-grpc-call-over-http1.md) | A gRPC call over HTTP/1.1 could wait for its body for ever | Fixed |
| [security-286](bugs/security-286-a-long-list-of-limits-stops-the-ledger.md) | A long list of rate limits stopped the ledger, and kept its author from being revoked | Fixed |
| [security-400](bugs/security-400-a-restore-takes-an-older-backup.md) | A restore took an older backup, because the newest had been deleted | Fixed |
| [security-401](bugs/security-401-a-copy-stays-out-of-the-audit-log.md) | An operator could copy the ledger, and keep that out of the audit log | Partly fixed |
| [security-402](bugs/security-402-earlier-rules-end-the-two-person-rule.md) | A restore that took the rules back turned the two-person rule off | Fixed |
| [security-420](bugs/security-420-unwritten-statements-counted-as-saved.md) | The witness counted its statements as saved although the write had failed | Fixed |
| [security-461](bugs/security-461-four-members-fill-the-memory-pool.md) | Four members could make a node refuse every other for lack of memory | Fixed |
| [security-462](bugs/security-462-all-nodes-expire-at-once.md) | Every node's certificate expired in the same second | Fixed |
| [security-463](bugs/security-463-keys-of-an-abandoned-restore.md) | A revocation by name misses the certificates of an abandoned successor | Partly fixed |
| [security-464](bugs/security-464-one-operator-revokes-the-others.md) | One operator with the role `cluster` can revoke all the others, or stop the ledger | Partly fixed |
| [security-465](bugs/security-465-clients-check-no-revocations.md) | A client believes a node whose key has been revoked | Open |
| [security-466](bugs/security-466-a-member-uses-up-anothers-id.md) | A member can use up another's transfer ID, if it can guess it | Open |
| [security-467](bugs/security-467-stopped-nodes-vouch-for-a-revoked-key.md) | Nodes that have all missed a revocation vouch for the key to each other | Open |
| [security-468](bugs/security-468-advisories-are-not-checked.md) | `cargo deny check advisories` has never given a result | Fixed |
| [security-469](bugs/security-469-the-audit-log-can-miss-a-change-of-machines.md) | The audit log can miss who changed a machine or began a verification | Fixed |
| [security-470](bugs/security-470-an-approval-from-before-the-upgrade.md) | An approval from before the upgrade did not bind the account's owner | Fixed |
| [security-510](bugs/security-510-an-interrupted-addition-leaves-a-key-beyond-revocation.md) | After an interrupted `machines add`, another host's revocation missed the machine's key | Fixed |
| [security-513](bugs/security-513-a-recovery-admits-an-abandoned-restores-keys.md) | A recovery makes the nodes' keys of an abandoned restore valid again | Fixed |
| [security-514](bugs/security-514-a-replacement-ends-the-early-expiry.md) | Once site B's last node has been replaced, the other certificates expire together, and first | Fixed |
| [security-524](bugs/security-524-a-recovery-forgets-the-last-backup.md) | After a recovery, a host forgets its last backup | Fixed |
| [security-575](bugs/security-575-two-changes-of-a-setting-in-the-wrong-order.md) | The audit log can have two changes of one setting in the wrong order | Partly fixed |
| [security-592](bugs/security-592-a-loop-of-amendments-stopped-payments.md) | A loop of small changes to the policy stopped every member's payments | Fixed |
| [security-635](bugs/security-635-gaps-in-the-limit-on-revocations.md) | One operator can still stop a healthy ledger, and a confirmation uses up the allowance | Fixed |
| [security-763](bugs/security-763-gaps-in-the-rule-of-the-spare-node.md) | One operator can still revoke nodes that the ledger cannot spare | Fixed |
| [security-825](bugs/security-825-one-operator-throttled-every-member.md) | One operator could hold every member to one call a second | Fixed |
| [security-826](bugs/security-826-machines-that-never-ran-held-up-a-revocation.md) | Machines that never ran kept a revocation from succeeding | Fixed |
| [security-827](bugs/security-827-one-operator-suspends-every-member.md) | One operator with the role `treasury` can suspend every member | Open |
| [security-828](bugs/security-828-a-copied-cluster-file-forgot-the-rule.md) | A host forgot its `approvals on` when it got another host's cluster file | Fixed |
| [security-860](bugs/security-860-a-new-default-undid-a-members-limit.md) | A change of the default rate limit undid a member's own | Fixed |
| [security-861](bugs/security-861-a-restore-from-an-old-file-refuses-a-valid-key.md) | A restore from an old cluster file and backup refuses a valid key | Partly fixed |
| [security-862](bugs/security-862-a-repeated-approvals-off-forgot-the-rule.md) | Repeating an old `approvals off` made a host forget the rule | Fixed |
| [security-885](bugs/security-885-a-replacement-could-not-be-confirmed.md) | A second operator could not confirm a replacement | Fixed |
| [security-886](bugs/security-886-slow-links-double-the-allowance.md) | On slow links, one operator can revoke two others | Partly fixed |
| [security-887](bugs/security-887-a-far-witness-holds-up-a-revocation.md) | With a site down and a far witness, revoking a node needs `--force` | Fixed |
| [security-888](bugs/security-888-old-nodes-obeyed-a-revoked-operator.md) | Amid an upgrade, a revocation succeeded although old nodes still obeyed the key | Fixed |
| [security-892](bugs/security-892-a-new-default-races-a-limit.md) | A new default rate limit can race one operator's limit | Fixed |
| [security-893](bugs/security-893-one-operator-replaces-an-absent-machine.md) | One operator can replace a briefly absent machine for good | Fixed |
| [security-910](bugs/security-910-a-replacement-left-the-old-machine-in.md) | A replacement could succeed and leave the old machine in | Fixed |
| [security-911](bugs/security-911-a-restarted-node-took-the-rule-for-off.md) | A node that had just restarted took the two-person rule for off | Fixed |
| [security-931](bugs/security-931-a-node-that-is-behind-takes-the-rule-for-off.md) | A node that is behind takes the two-person rule for off | Fixed |
| [security-912](bugs/security-912-a-revocation-relied-on-a-cut-off-site.md) | A revocation relied on a site that could not reach the witness | Fixed |
| [security-965](bugs/security-965-a-site-that-is-behind-demands-a-second-operator.md) | At a site that was catching up, a large revocation needs a second operator even without the rule | Fixed |
| [security-1631](bugs/security-1631-an-earlier-ca-pem-brought-a-retired-root-back.md) | An earlier `ca.pem` brought a retired root back | Fixed |
| [security-1651](bugs/security-1651-the-standbys-earlier-certificate-stays-valid.md) | The command that ends the standby's rotation fails | Fixed |
| [security-2076](bugs/security-2076-any-local-user-pays-through-a-gateway.md) | Any user of a gateway's machine can pay in the bank's name | Fixed |
| [security-2103](bugs/security-2103-an-erased-message-stays-in-the-log.md) | An erased message stays in a relay's files | Fixed |
| [security-2104](bugs/security-2104-every-local-user-reads-a-relays-files.md) | Every local user can read a relay's messages | Fixed |
| [security-2105](bugs/security-2105-a-viewer-reads-every-message.md) | Any operator reads every ISO 20022 message, unrecorded | Fixed |
| [security-2106](bugs/security-2106-a-relay-serves-a-revoked-key.md) | A relay serves a key after its revocation has succeeded | Fixed |
| [security-2110](bugs/security-2110-a-relay-believes-a-ledger-that-has-moved.md) | A relay believes a ledger that has moved | Fixed |
| [security-2154](bugs/security-2154-one-request-closes-or-reopens-the-ledger.md) | One request closes the ledger for good, or reopens one that has moved | Fixed |
| [security-2161](bugs/security-2161-a-recovery-loses-a-revocation.md) | A recovery loses a confirmed revocation | Open |
| [security-2223](bugs/security-2223-some-refused-acts-are-not-audited.md) | Some refused acts of an operator are missing from the audit log | Open |
| [security-2224](bugs/security-2224-a-machine-is-added-without-an-audit-entry.md) | A machine can be added without an audit entry | Open |
| [security-2229](bugs/security-2229-a-seal-shows-another-members-balance.md) | A seal can tell one member another's balance | Open |
| [security-2230](bugs/security-2230-seal-make-signs-over-an-altered-seal.md) | `seal make` signs over an altered seal | Fixed |
| [security-2236](bugs/security-2236-a-refreshed-file-revokes-in-the-old-ledger.md) | After a promotion, a second admin host revokes keys in the old ledger | Fixed |
| [security-2237](bugs/security-2237-a-revoked-standby-key-stops-the-ledger.md) | A standby's revoked key can stop the ledger | Open |
| [security-2238](bugs/security-2238-a-wrong-id-ends-every-standby.md) | One operator ends the standby with a wrong ID, and a restore can then panic | Open |
| [security-2239](bugs/security-2239-a-promotion-uses-up-its-operators-revocation.md) | Whoever promotes the standby cannot revoke a stolen key that day | Partly fixed |
| [security-2240](bugs/security-2240-a-retired-root-comes-back.md) | A restore or a promotion brings a retired root back | Partly fixed |
| [storage-1](bugs/storage-1-forged-log-batch.md) | One member's batch made every node discard its healthy log at the next start | Fixed |
| [storage-2](bugs/storage-2-failed-fsync-is-trusted.md) | After a failed fsync, a restart trusted bytes that never reached the disk | Fixed |
| [storage-3](bugs/storage-3-passing-error-taken-for-damage.md) | One passing error during a start was taken for damage, and the node emptied itself | Fixed |
| [storage-4](bugs/storage-4-one-flipped-bit-discards-every-log.md) | One flipped bit in a checkpoint cost a node its intact log, for every partition | Fixed |
| [storage-5](bugs/storage-5-deleted-index-stops-the-node.md) | Deleting the ID index under a running node stopped the node later | Fixed |
| [storage-10](bugs/storage-10-small-files-have-no-checksum.md) | One flipped bit could unseal a data directory, or change the news that its ledger was replaced | Fixed |
| [storage-11](bugs/storage-11-a-read-error-in-the-scrub-stops-the-node.md) | A read error in the scrub stopped the node, so a bad sector was never repaired | Fixed |
| [storage-12](bugs/storage-12-the-scrub-misses-damage.md) | The scrub skipped checkpoints, and began again after each start | Fixed |
| [storage-13](bugs/storage-13-the-audit-log-stays-in-memory.md) | The audit log and the cut-offs stay in memory for ever | Fixed |
| [storage-14](bugs/storage-14-a-salvage-splices-two-logs.md) | A salvage replaced a damaged entry with one from before the log was cleared | Fixed |
| [storage-15](bugs/storage-15-one-sector-costs-two-writes.md) | One bad sector across the last two writes passed for a torn write | Fixed |
| [storage-16](bugs/storage-16-a-stranded-log-joins-another-history.md) | A node with lost commits and a damaged checkpoint gave them up, or joined them to the other history | Fixed |
| [storage-17](bugs/storage-17-damaged-ends-stop-the-ledger.md) | Two damaged ends stopped the ledger, although a third replica had every entry | Fixed |
| [storage-18](bugs/storage-18-a-damaged-last-write-passes-for-a-torn-one.md) | Damage to the very last write of a log passes for a torn write | Fixed |
| [storage-19](bugs/storage-19-a-deleted-log-file-passes-for-an-old-disk.md) | A log whose newest file had been deleted passed for an old disk, so a quorum could lose transfers without a word | Fixed |
| [storage-20](bugs/storage-20-a-damaged-plan-shuts-out-a-survivor.md) | A damaged `recovery` file kept an intact survivor out of the next recovery | Fixed |
| [storage-21](bugs/storage-21-two-sources-undo-each-other.md) | A gap was never closed if one of its two sources had a replaced entry | Fixed |
| [storage-22](bugs/storage-22-a-missing-log-without-a-note.md) | A node whose only log file was deleted passed for an old disk, unless it had the note `up-to-date` | Fixed |
| [storage-23](bugs/storage-23-a-missing-log-passes-for-a-new-one.md) | With `log/` missing on every machine, the cluster resumed from its checkpoints | Fixed |
| [storage-24](bugs/storage-24-a-corrupt-record-stops-every-fetch.md) | One corrupt record at the end of a replica's archive made every fetch fail | Fixed |
| [storage-25](bugs/storage-25-a-recovery-trusts-a-missing-log.md) | A recovery could take a directory whose log was missing for a whole one | Fixed |
| [storage-38](bugs/storage-38-an-emptied-witness-counted-again-too-early.md) | An emptied witness stopped counting as lost before it had a position, so a transfer could be lost | Fixed |
| [storage-39](bugs/storage-39-a-lost-disk-counted-again-once-its-log-grew.md) | A lost disk counted again as soon as its log grew, so a transfer could be lost | Fixed |
| [storage-40](bugs/storage-40-the-status-asked-for-the-wrong-sites-disks.md) | The status asked for the disks of the wrong site | Fixed |
| [storage-41](bugs/storage-41-a-test-of-the-scrub-depended-on-timing.md) | A test of the scrub failed now and then | Fixed |
| [storage-42](bugs/storage-42-a-checkpoint-hid-an-old-disk.md) | A peer's checkpoint hid that a damaged disk was also old, so a transfer could be lost | Fixed |
| [storage-46](bugs/storage-46-the-scrub-falls-behind.md) | At full load the scrub falls ever further behind the archives | Fixed |
| [storage-47](bugs/storage-47-overwritten-entries-came-back.md) | A start brought overwritten entries back, if all the others had been compacted | Fixed |
| [storage-50](bugs/storage-50-a-migration-strands-a-recovery.md) | A migration strands an interrupted recovery | Fixed |
| [storage-60](bugs/storage-60-another-format-passed-for-damage.md) | Another release's files passed for damage | Fixed |
| [storage-61](bugs/storage-61-a-dropped-writes-entries-come-back.md) | Entries of a dropped write come back | Fixed |
| [storage-76](bugs/storage-76-an-idle-node-kept-its-compacted-log.md) | An idle node kept the files of its compacted log | Fixed |
| [storage-92](bugs/storage-92-a-run-that-was-rewritten-alone-deleted-itself.md) | A run that was rewritten alone deleted its own file | Fixed |
| [storage-93](bugs/storage-93-a-deletion-waited-for-a-whole-checkpoint-for-ever.md) | A deletion waited for a whole checkpoint that never came | Fixed |
| [storage-94](bugs/storage-94-a-gap-stayed-open-while-one-store-was-down.md) | A new machine never became whole while one store was down | Fixed |
| [storage-95](bugs/storage-95-a-gap-in-the-stores-needed-a-peer.md) | A gap that lay wholly in the stores could be closed only with a peer | Fixed |
| [storage-96](bugs/storage-96-old-retries-held-a-gateways-room-while-the-stores-hung.md) | One member's old retries delayed everyone while the stores hung | Fixed |
| [storage-97](bugs/storage-97-many-accounts-kept-old-history-on-the-disk.md) | With many accounts, old history stayed on the disk | Fixed |
| [storage-98](bugs/storage-98-an-s3-servers-answer-could-stop-a-node.md) | An S3 server's answer could stop a node | Fixed |
| [storage-99](bugs/storage-99-a-bucket-with-object-lock-took-no-upload.md) | A bucket with Object Lock took no upload | Fixed |
| [storage-100](bugs/storage-100-a-lost-watermark-could-fill-the-disk.md) | A lost watermark could fill the disk | Fixed |
| [storage-101](bugs/storage-101-a-long-merge-could-hold-up-the-indexs-flushes.md) | A long merge could hold up the index's flushes | Fixed |
| [storage-103](bugs/storage-103-a-damaged-increment-cost-a-copy-that-the-log-could-mend.md) | A damaged increment cost a copy that the log could mend | Fixed |
| [storage-117](bugs/storage-117-copies-damaged-apart-were-never-mended.md) | An object whose copies were damaged in different blocks was never mended | Fixed |
| [storage-142](bugs/storage-142-backup-upload-seals-another-history.md) | `backup upload` put another history under a live object's name | Fixed |
| [storage-143](bugs/storage-143-a-fallback-keeps-a-gap-open-after-a-recovery.md) | After a recovery, a fallback could keep a gap in the archive open for ever | Fixed |
| [storage-144](bugs/storage-144-some-fallbacks-cannot-be-used.md) | A recovery cannot use some fallbacks | Fixed |
| [storage-194](bugs/storage-194-questions-about-today-read-old-records.md) | With the object stores down, a feed that was up to date delivered no new payment | Fixed |
| [storage-200](bugs/storage-200-a-transfer-id-passes-for-an-archive-record.md) | One member's transfer ID stopped five nodes at the next state transfer | Fixed |
| [storage-201](bugs/storage-201-a-backfill-copies-a-damaged-run-for-ever.md) | A backfill copied one damaged index file for ever | Fixed |
| [storage-202](bugs/storage-202-a-failed-read-stops-a-running-node.md) | One unreadable sector stopped a node, again after every start | Fixed |
| [storage-203](bugs/storage-203-a-deletion-takes-index-damage-for-a-failed-write.md) | One flipped bit in the ID index stopped a node at every start | Fixed |
| [storage-204](bugs/storage-204-a-copy-that-has-rotted-in-s3-is-never-mended.md) | A copy that had rotted in S3 was neither mended nor reported | Fixed |
| [storage-205](bugs/storage-205-verify-calls-a-damaged-store-sound.md) | `verify` met damage in a store, skipped the rest of it, and said `sound` | Fixed |
| [storage-206](bugs/storage-206-verify-misses-an-id-that-was-decided-twice.md) | `verify` found nothing wrong with an ID that was decided twice | Fixed |
| [storage-207](bugs/storage-207-rot-outruns-the-sample-of-objects.md) | An object could rot in one store for ever | Fixed |
| [storage-209](bugs/storage-209-a-new-store-is-not-filled-from-full-ones.md) | A new store was never filled from stores that were full | Fixed |
| [storage-210](bugs/storage-210-a-refilled-site-needs-its-lost-store.md) | A site that had lost its store did not always get its history back | Fixed |
| [storage-211](bugs/storage-211-a-full-table-makes-a-lookup-read-the-segment.md) | In a quiet partition, an old lookup read 20 MB for each segment | Fixed |
| [storage-212](bugs/storage-212-a-lost-end-passes-for-a-tear.md) | A lost end of the log could pass for a tear or an old disk | Fixed |
| [storage-213](bugs/storage-213-increments-are-stacked-on-a-damaged-checkpoint.md) | A checkpoint that a fetch or `verify` had found damaged still got increments | Fixed |
| [storage-214](bugs/storage-214-two-replicas-wait-for-each-other-at-a-gaps-end.md) | Two replicas waited for each other if the only whole copy ended at a gap's end | Fixed |
| [storage-215](bugs/storage-215-many-partitions-outgrow-the-reserve-of-open-files.md) | With many partitions, connections could take the files that the store needs | Fixed |
| [storage-242](bugs/storage-242-blocks-and-proposals-used-up-the-reserve.md) | Blocks, unblocks and proposals used up the reserve of disk | Fixed |
| [storage-243](bugs/storage-243-full-disks-refused-the-replay-of-an-opening.md) | Full disks refused the replay of an opening | Fixed |
| [storage-244](bugs/storage-244-reads-used-up-the-reserve.md) | Reads used up the reserve of disk while a node was down | Fixed |
| [storage-245](bugs/storage-245-disks-that-filled-in-turn-ended-their-nodes.md) | Disks that filled one after another ended their nodes one by one | Fixed |
| [storage-280](bugs/storage-280-two-s3-tests-share-a-port.md) | Two tests of S3 sometimes shared a server | Fixed |
| [storage-422](bugs/storage-422-a-destroyed-site-could-not-be-rebuilt.md) | With object storage, a destroyed site could not be rebuilt | Fixed |
| [storage-557](bugs/storage-557-an-earlier-verify-blamed-upgraded-nodes.md) | During an upgrade, the earlier `verify` called upgraded nodes wrong | Fixed |
| [storage-571](bugs/storage-571-a-move-waited-for-a-verification.md) | A replica's move waited for a running verification | Fixed |
| [storage-572](bugs/storage-572-a-restarted-idle-site-kept-old-segments.md) | A restarted site deleted no old segments while it was idle | Fixed |
| [storage-901](bugs/storage-901-a-fetch-overtook-records-in-the-middle-of-an-epoch.md) | A fetch overtook the last records of a replay that had stopped in the middle of an epoch | Fixed |
| [storage-1380](bugs/storage-1380-a-gap-closed-over-records-that-were-only-cached.md) | After a failed fsync, a gap closed over records that were only in the cache | Fixed |
| [storage-1381](bugs/storage-1381-a-repair-went-to-a-deleted-file.md) | A repair went to a file that had been deleted | Fixed |
| [storage-1382](bugs/storage-1382-a-refilled-node-may-report-false-damage.md) | With object storage, a refilled node reported damage that it did not have | Fixed |
| [storage-2001](bugs/storage-2001-a-full-disk-stopped-the-witness.md) | A full disk stopped the witness | Fixed |
| [storage-2035](bugs/storage-2035-one-node-locked-the-others-out-of-a-folder.md) | under the systemd unit, one node locked the others out of a folder | Fixed |
| [storage-2097](bugs/storage-2097-a-message-has-one-copy.md) | An acknowledged ISO 20022 message has one copy, and no backup | Fixed |
| [storage-2098](bugs/storage-2098-two-texts-of-one-return.md) | The relays keep two texts of one return | Fixed |
| [storage-2099](bugs/storage-2099-a-damaged-return-passes-as-exact.md) | A damaged return passes as its sender's exact text | Fixed |
| [storage-2100](bugs/storage-2100-a-relay-never-copies-back-what-it-erased.md) | A relay never copies back what a wrong clock made it erase | Fixed |
| [storage-2101](bugs/storage-2101-one-bad-page-stops-a-relays-copying.md) | One bad page keeps all messages from a new relay | Fixed |
| [storage-2102](bugs/storage-2102-a-full-relay-cannot-erase-or-start.md) | A full relay can neither erase nor start | Fixed |
| [storage-2107](bugs/storage-2107-the-wrong-sites-relays-make-a-quorum.md) | The other site's relays make a quorum while one site serves alone | Fixed |
| [storage-2108](bugs/storage-2108-when-a-relay-may-deny-a-message.md) | A relay denies messages too early after a refill, and never after a restart in an outage | Fixed |
| [storage-2109](bugs/storage-2109-damage-from-release-9-spreads.md) | A return that was damaged under release 9 spreads to new relays | Narrowed |
| [storage-2155](bugs/storage-2155-a-cut-link-fills-the-other-site.md) | A long cut of the link fills the other site's disks | Fixed |
| [storage-2156](bugs/storage-2156-an-unreadable-file-grows.md) | An archive file that cannot be read grows without end | Fixed |
| [storage-2234](bugs/storage-2234-a-brief-500-makes-the-ledger-unsound.md) | Two seconds of errors from a store make `verify` say `unsound` | Fixed |
| [storage-2235](bugs/storage-2235-neighbouring-damaged-blocks-are-never-repaired.md) | Damaged blocks that are neighbours are never repaired | Partly fixed |
| [storage-2390](bugs/storage-2390-an-old-ledger-falls-behind-with-random-ids.md) | With random IDs, an old ledger fell behind | Partly fixed |
| [promises-1632](bugs/promises-1632-the-checker-demanded-partial-totals-after-any-migration.md) | The Go checker demanded partial totals after any migration | Fixed |
| [promises-2166](bugs/promises-2166-a-check-missed-that-the-witness-was-cloned.md) | A check missed that the witness had been cloned | Fixed |
| [promises-2167](bugs/promises-2167-a-test-waited-for-a-cut-that-it-asked-for-once.md) | A test waited for a cut that it had asked for only once | Partly fixed |
| [promises-2191](bugs/promises-2191-a-recovery-paid-a-return-that-was-refused-for-good.md) | A recovery paid a return that was refused for good | Fixed |
| [recovery-2009](bugs/recovery-2009-a-recovery-holds-all-the-witnesss-entries-in-memory.md) | A recovery holds all the witness's entries in memory | Fixed |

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

## Earlier names

The journal and the commit history use some words that have since been replaced.

| Earlier | Now | Earlier | Now |
|---|---|---|---|
| spare | learner | home | the ID's partition |
| ping | heartbeat | join | coordinator |
| boot | incarnation | foresight, foreseen | early acknowledgement |
| admission, mute | restart recovery | fence | barrier |
| marker | recovery entry | ruling | decision |
| census | polling all voters | recall | dedup window |
| level | caught up | register, keeper | audit log, admin partition |
| handover, heir | leadership transfer, transferee | the deciding code | deterministic core |
| override, `declare-lost` | disaster recovery | story | script |
| desk | admin host | parcel | install bundle |
| order | admin operation | folder | directory |
| epoch, of a grant | grant number | | |

The words *claim*, *reservation*, *coordinator*, *channel* and *early acknowledgement* belong to
[the two-phase commit](decisions/05-claim-and-reserve-in-parallel.md) that Meridian used before it had epochs.
