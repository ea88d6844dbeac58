# Journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what we got wrong.
An entry tells what was known when it was written; a later one may overrule it.

Entries 02 to 09 rest on five throwaway experiments. Their code and full tables are under `spikes/` in commit
`d19d5af` (`git worktree add ../spikes d19d5af`). Unless an entry says otherwise, it was measured on one 32-core
virtual machine with one virtual disk, over loopback. `p99` is the latency that 1% of requests exceed.

- [01 The job and the target](01-job-and-target.md): what is promised, and how PostgreSQL and TigerBeetle fare at it.
- [02 Quorums and the witness](02-quorums-and-witness.md): four voters, a gate, and one grant for the whole cluster.
- [03 Old and empty disks](03-old-and-empty-disks.md): every start is suspect.
- [04 Reads](04-reads.md): ReadIndex, and no leases.
- [05 Two rounds](05-two-rounds.md): three do not fit in 20 ms, and what the join needs to be right.
- [06 Threads and batching](06-threads-and-batching.md): one sync thread, pipelined appends, entries cut by time.
- [07 The archive and the log](07-archive-and-log.md): append once, index little, and keep out of the log's way.
- [08 The front and the relay](08-front-and-relay.md): a gRPC stream, and how to delay and measure honestly.
- [09 raft-rs](09-raft-rs.md): why that library, and its traps.
- [10 Screen before logging](10-screen-before-logging.md): a final `forbidden` that could still settle, and the simpler ledger that closed it.
- [11 One thread and one cure](11-one-thread-and-one-cure.md): who owns the sockets, what happens to a lost message, and checkpoints that share pages.
- [12 Overload](12-overload.md): a collapse that fed on its own resends, and the window that ended it.
- [13 Where the engine spends its time](13-where-the-engine-spends-its-time.md): cache misses, fresh memory, and ledgers lent to other threads.
- [14 The baseline](14-baseline.md): the first whole version, and its figures from three runs.
- [15 How much of raft-rs to use](15-driving-raft.md): it elects and commits; we feed, read and witness.
- [16 Noticing a failure, and catching up](16-detection-and-catching-up.md): a clock that stops with the process, and how much log to keep.
- [17 The override](17-the-override.md): start over among the survivors, and refuse if the money would not add up.
- [18 What the simulator found in replication](18-what-the-simulator-found.md): six bugs, all in what we added.
- [19 Shrink or never shrink](19-shrink-or-never-shrink.md): 4 ms against 26, with the witness 5 ms away.
- [20 Sharing the disk with the log](20-sharing-the-disk.md): small syncs, and a purge that does not copy the log.
- [21 Never a wrong "absent"](21-never-a-wrong-absent.md): lookups that wait for no lock, and a checksum that nobody checked.
- [22 Fetching and damage](22-fetching-and-damage.md): the archive first, the checkpoint last, and one rule for a broken disk.
- [23 The port](23-the-port.md): batches in order, slow readers, and three refusals that never arrived.
- [24 The client](24-the-client.md): telling a paused node from a slow one, and importing 30 million accounts.
- [25 The checker](25-the-checker.md): judging 40 million attempts from outside, without a false alarm.
- [27 The lab](27-the-lab.md): ports that survive, processes that are never mistaken, and nothing left behind.
- [28 The load generator](28-the-load-generator.md): a backlog that takes no memory, and the retries that took 53 GB.
- [29 What a drill measures](29-what-a-drill-measures.md): the readings of an outage that flatter, and the one that cannot.
- [30 The simulator](30-the-simulator.md): the real nodes under an event loop, held against one true log.
- [31 Can it fail?](31-can-it-fail.md): 11 safety rules removed and 25 bugs planted, and which of them chance finds.
- [32 What it found](32-what-the-simulator-found.md): an ID decided twice, the mistakes in its own checks, and 100,000 seeds.
- [33 Power loss on real machines](33-power-loss-on-real-machines.md): an outside review, with its own checker, and what it found.
- [34 The drills at full size](34-the-drills.md): outages, the rejoin, chaos, and a drift in ten quiet minutes.
- [35 One round](35-one-round.md): two committed votes fix the outcome, and the fence that keeps it so.
- [36 The drills again](36-the-drills-again.md): three runs of each, one miss, and stalls that we could not explain.
- [38 Two stuck seeds](38-two-stuck-seeds.md): an archive that gives way, and two histories that end alike.
- [39 The ID index](39-the-id-index.md): sorted runs against lsm-tree at 200 million IDs, and where they lose.
- [40 The drift](40-the-drift.md): three wrong guesses, and a list that every replica copied at the same moment.
- [41 Fewer bytes](41-fewer-bytes.md): checkpoints of changes, the time to start, and the pace of a rejoin.
- [42 A beat](42-a-beat.md): threads that rest where nobody need wake them, and what each 100 µs buys.
- [43 The highest rate](43-the-highest-rate.md): why 250,000/s is missed on one machine, and what twice as much does.
- [46 Several generators](46-several-generators.md): one history without one clock, and what the checker then cannot see.
- [47 More machines](47-more-machines.md): a hidden need for a local replica, and packets that grew with the square.
- [48 Measuring scale](48-measuring-scale.md): the same test at 14 ms and at 49, and the runs that we did not publish.
- [49 The feed, and statements](49-the-feed.md): an index inside the archive, a cursor that is only counts, and one beat for all followers.
- [50 Lookups](50-lookups.md): three ways to a wrong "unknown", 12 bugs planted, and the one that the seeds missed.
- [51 The cut-off](51-the-cut-off.md): sums kept as postings go by, and one mark down each channel.
- [52 Operators' orders](52-operators-orders.md): one register for IDs and the audit log, and what keeping it in memory costs.
- [53 Checking changes and cut-offs](53-checking-changes-and-cut-offs.md): 12 bugs planted, and the four that chance did not find.
- [54 Fairness](54-fairness.md): no quota, three places where a flood got ahead, and the payroll that stays slow.
- [55 Revocation](55-revocation.md): a set that only grows, swapped before a link carries anything else.
- [56 Fuzzing](56-fuzzing.md): against a real cluster, and the three times that the fuzzer was too shallow.
- [57 Java and Python](57-java-and-python.md): an unknown outcome is a value, and a cut-off site that kept its callers waiting.
- [58 Watching a node](58-watching-a-node.md): a tenth of a microsecond a transfer, and a log that is also the timeline.
- [59 The console](59-the-console.md): a login with no cookie and no new port, and the false things that its screenshots showed.
- [60 The second audit](60-the-second-audit.md): traffic aimed at the instant after an answer, and three bugs that only reading found.
- [61 The stalls were fresh memory](61-fresh-memory.md): recording everything instead of guessing, and huge pages that lose again.
- [62 The measurements after the operator's tools](62-the-last-measurements.md): every drill, the stalls that are left, and three stuck seeds.
- [63 The stalls that are left](63-the-stalls-that-are-left.md): one that keeps the host's time to the millisecond, and one that did not come again.
- [64 Overload, again](64-overload-again.md): silences that were the generator's own, and calls that started with no time left.
- [65 The disk's core](65-the-disks-core.md): an engine that seemed busy and was half starved, and four wrong guesses.
- [66 Stopping, draining and evicting](66-planned-work.md): nothing that a false alarm could not do, and a goodbye in mid-election.
- [67 The rolling restart](67-the-rolling-restart.md): the hand-overs were cheap, and the start was not.
- [68 Versions](68-versions.md): why peers do not bargain, and an upgrade through three real programs.
- [69 Replacing a machine](69-replacing-a-machine.md): the same ID in a versioned topology, and why peers that have not heard do not matter.
- [70 Moving replicas](70-moving-replicas.md): only a spare moves, and the planted bugs that chance did not find.
- [71 Doubting the moves](71-doubting-the-moves.md): a script for each rule that rested on reasoning, and six bugs that reading found.
- [72 The backup](72-the-backup.md): a cut that holds no accounts, and a first version that invented outcomes.
- [73 The restore](73-the-restore.md): the same authority under a new ID, and empty voters that founded an empty ledger.
- [74 Verify](74-verify.md): one instant without a cut-off, a proof in 8 KB that names the account, and a low priority that was not enough.
- [75 Deployment](75-deployment.md): a parcel for each machine, the unit, sizing, and following our own guide.
- [76 A long history](76-a-long-history.md): fewer old runs, and one thread that overlaps its reads against a pool.
- [77 Where the bytes go](77-where-the-bytes-go.md): a count that was mostly folios, an image written for nothing, and a run that does not fit.
- [78 Two wrong answers](78-two-wrong-answers.md): a change that now waits for its debits, a feed called complete after an override, and chance aimed at the one round.
- [79 Tidying](79-tidying.md): one program with its simulator, a test that could hardly fail, and a copy that stays.
- [80 The third audit](80-the-third-audit.md): backups amid faults, Porcupine, a restore that invented outcomes, and where the checker was wrong.
- [81 The second tidying](81-the-second-tidying.md): a lost cursor that looked forged, and why addresses are checked twice.
- [82 The fourth audit](82-the-fourth-audit.md): a planted error that was lawful, two bugs in what had not been tested, and eleven that the runs had missed.
- [83 Doubting the grant](83-doubting-the-grant.md): a lost machine that fenced everyone, a forgotten grant at a restart, two copies with no grant, and why the override has two phases.
- [84 What a lost node still gave](84-what-a-lost-node-still-gave.md): a repair and a backup that took from a history which was given up.
- [85 Doubting the one round](85-doubting-the-one-round.md): a hostile reading and a model with deposed leaders, which found nothing.
- [86 The measurements, again](86-the-measurements-again.md): every drill on the audited commit, and the worst run.
- [89 Comparing boots](89-comparing-boots.md): two bad disks that lost a settled transfer, and why pings carry the list and answers only a count.
- [87 A recovery founds a new ledger](87-recovery-founds-a-new-ledger.md): why the override was replaced, and why a running node has no part in a recovery.
- [88 The ledger ID](88-the-ledger-id.md): why IDs are ordered, why a client stops until its caller accepts a new one, and the streams that were already open.
- [90 While one site serves alone](90-while-one-site-serves-alone.md): a grant from an old disk, logs that arrived out of step, and a removal that waited for ever.
- [91 Less tidy fakes](91-less-tidy-fakes.md): archives that can fork, disks that return, tiny bounds, and the three stalls that they found.
- [92 Planted bugs](92-planted-bugs.md): a suite that tests the tests, invariants that find a bug at its first fault, and a bug that only seemed harmless.
- [94 The recovery drill](94-the-recovery-drill.md): judging a history of which part may be lost, 12 to 16 s to service, and a status that was a moment old.
- [93 Recovery in the simulator](93-recovery-in-the-simulator.md): an audit for each ledger, a checker that stays on, and a loss that a second recovery forgot to state.
- [95 The fifth audit](95-the-fifth-audit.md): judging a record across recoveries, a lost ID that was not free, and a time that a power loss erased.
- [96 Damage that passed for a whole folder](96-damage-that-passed-for-whole.md): how a lost page is told from a torn write, and when a recovery verifies the checkpoints.
