//! Random runs of several replicas of several partitions. A run depends only on its seed.
//!
//! Commands are delayed and duplicated, and logs skip epochs. Messages are lost, repeated and taken
//! from any replica. Replicas restart from their own checkpoints or from each other's. Every replica
//! must finish every epoch alike, and as the `naive` ledger does.

mod caps;
mod naive;
mod ordered;
mod pause;
mod recovery;
mod reference;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use meridian_ledger::{
    Account, Advance, ArchiveOffset, CheckpointImage, Command, Entry, Epoch, Event,
    ExecutionDigest, Partition, PartitionId, PassMessage, Placement, Record, Step, StepDecision,
    Timestamp,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::naive::{Memory, NaiveLedger};
use self::reference::Career;
use self::workload::{Traffic, Workload, accounts};
use crate::replica::Replica;

const REPLICAS: usize = 3;
const STEPS: usize = 1500;

/// What a partition was at the end of an epoch, and what it answered in that epoch.
#[derive(Debug, PartialEq)]
struct EpochEnd {
    digest: ExecutionDigest,
    /// Each with the sum of its holds.
    accounts: Vec<(Account, i128)>,
    archive_end: ArchiveOffset,
    dedup_window_start: ArchiveOffset,
    events: Vec<Event>,
}

impl EpochEnd {
    fn take(replica: &mut Replica) -> Self {
        let (events, partition) = (mem::take(&mut replica.events), replica.partition());
        Self {
            digest: partition.digest(),
            accounts: accounts()
                .filter_map(|id| Some((partition.account(id)?, partition.held(id))))
                .collect(),
            archive_end: partition.archive_end(),
            dedup_window_start: partition.dedup_window_start(),
            events,
        }
    }
}

struct Node {
    replica: Replica,
    /// An image that waits for its epoch to become stable.
    unstable: Option<CheckpointImage>,
    /// The stored checkpoint, which is read back from each set of changes as it is written.
    checkpoint: CheckpointImage,
}

impl Node {
    fn empty(id: PartitionId, placement: Placement, dedup_window: usize) -> Self {
        let empty = || Partition::with_dedup_window(id, placement, dedup_window);
        Self { replica: Replica::new(empty()), unstable: None, checkpoint: empty().image() }
    }
}

struct Group {
    log: Vec<Entry>,
    nodes: Vec<Node>,
    /// The commands that have been sent to the leader and are not in the log.
    commands: Vec<Command>,
    /// The end of each epoch from 0 onwards, as the first replica to finish it saw it.
    history: Vec<EpochEnd>,
    /// The answers that each epoch's third pass gave.
    late: BTreeMap<Epoch, Vec<Event>>,
}

impl Group {
    fn logged(&self) -> Epoch {
        self.log.last().map(|entry| entry.epoch).unwrap_or_default()
    }

    fn receipted(&self) -> Epoch {
        let last = self.log.iter().rev().find_map(|entry| entry.receipts.last());
        last.map(|receipt| receipt.epoch).unwrap_or_default()
    }
}

struct Cluster {
    rng: ChaCha8Rng,
    placement: Placement,
    dedup_window: usize,
    workload: Workload,
    career: Option<Career>,
    /// The last epoch before payments are paused.
    loss_after: Option<Epoch>,
    groups: Vec<Group>,
    /// Old messages that the network may deliver again, with their senders and receivers.
    echoes: Vec<(PartitionId, PartitionId, Step, PassMessage)>,
    /// The kinds of thing that have happened.
    seen: BTreeSet<String>,
}

impl Cluster {
    fn run(seed: u64, traffic: Traffic) -> Self {
        Self::run_under(seed, traffic, None)
    }

    /// Without a `career`, the only switch is the one that the naive ledger knows.
    fn run_under(seed: u64, traffic: Traffic, career: Option<Career>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let partitions = rng.random_range(1..=4).try_into().unwrap();
        let placement = Placement { key: rng.random(), partitions };
        let dedup_window = *[1, 3, 50].choose(&mut rng).unwrap();
        let group = |id| {
            let node = |_| Node::empty(id, placement, dedup_window);
            let mut nodes: Vec<_> = (0..REPLICAS).map(node).collect();
            let history = vec![EpochEnd::take(&mut nodes[0].replica)];
            Group { log: Vec::new(), nodes, commands: Vec::new(), history, late: BTreeMap::new() }
        };
        let mut groups: Vec<_> = placement.all().map(group).collect();
        let commands = career.iter().map(|career| career.switch(0)).collect();
        groups[0].log.extend(career.map(|_| Entry {
            epoch: Epoch(1),
            commands,
            ..Entry::default()
        }));
        let workload = Workload::new(rng.random(), placement, traffic);
        let (loss_after, echoes, seen) = Default::default();
        let mut cluster = Self {
            rng,
            placement,
            dedup_window,
            workload,
            career,
            loss_after,
            groups,
            echoes,
            seen,
        };
        (0..STEPS).for_each(|_| cluster.step());
        // A step needs the answer to the one before it, so these runs are longer, and catch up often.
        for round in 0..if traffic.has_payments { 30 } else { 0 } {
            if round == 20 {
                cluster.recover()
            } else {
                cluster.catch_up()
            }
            (0..STEPS / 20).for_each(|_| cluster.step());
        }
        cluster.drain();
        cluster.replay_each_log_alone();
        cluster
    }

    fn step(&mut self) {
        let partition = self.rng.random_range(0..self.groups.len());
        let node = self.rng.random_range(0..REPLICAS);
        match self.rng.random_range(0..400) {
            0 => {
                for partition in 0..self.groups.len() {
                    (0..REPLICAS).for_each(|node| self.restart(partition, node, node));
                }
                self.seen.insert("power loss".into());
            }
            1..4 => self.restart(partition, node, node),
            4..6 => self.restart(partition, node, (node + 1) % REPLICAS),
            6..70 => self.send_commands(node),
            70..100 => {
                let skipped = u64::from(self.rng.random_ratio(1, 8));
                let next = self.groups[partition].logged().next();
                self.append(partition, next.max(Epoch(self.latest().0 + skipped)), node);
            }
            _ => _ = self.work(partition, node, true),
        }
    }

    fn latest(&self) -> Epoch {
        self.groups.iter().map(Group::logged).max().unwrap()
    }

    /// The last epoch whose receipts are in every log.
    fn stable(&self) -> Epoch {
        self.groups.iter().map(Group::receipted).min().unwrap()
    }

    /// A gateway looks IDs up at the replicas with this number, which may be far behind.
    fn send_commands(&mut self, node: usize) {
        let Self { workload, groups, placement, .. } = self;
        let (partition, commands) =
            workload.next(|id| &groups[placement.of_id(id).index()].nodes[node].replica);
        let commands = match self.career {
            Some(career) => self.vary(career, commands),
            None => commands,
        };
        self.groups[partition.index()].commands.extend(commands);
    }

    /// Has a node lead, and commit an entry. It may hold commands back, and log them again later.
    fn append(&mut self, partition: usize, epoch: Epoch, leader: usize) {
        let (group, rng) = (&mut self.groups[partition], &mut self.rng);
        let executor = &group.nodes[leader].replica.executor;
        let receipts = (group.receipted().0 + 1..).map_while(|it| executor.receipt(Epoch(it)));
        let receipts = receipts.take(rng.random_range(0..12)).collect();
        let commands =
            if rng.random_ratio(1, 6) { Vec::new() } else { mem::take(&mut group.commands) };
        let may_repeat = |it: &&Command| !self.workload.traffic.has_caps || it.admin_op().is_none();
        let repeated = commands.iter().filter(may_repeat).filter(|_| rng.random_ratio(1, 10));
        group.commands.extend(repeated.cloned());
        // The leaders' clocks disagree by several epochs, so the entries' times often go back.
        let ticks = epoch.0 + (7 * epoch.0 + 5 * (partition + leader) as u64) % 11;
        let time = Timestamp(ticks * if self.workload.traffic.has_payments { 100 } else { 1 });
        group.log.push(Entry { epoch, time, commands, receipts });
    }

    /// Gives a replica some of its inputs, or all of them, and lets it execute. Returns whether it
    /// did anything.
    fn work(&mut self, partition: usize, node: usize, is_lossy: bool) -> bool {
        let (to, mut has_worked) = (PartitionId(partition as u16), false);
        let mut goes_on = {
            let mut rng = ChaCha8Rng::seed_from_u64(self.rng.random());
            move || !is_lossy || rng.random_ratio(5, 6)
        };
        let Group { log, nodes, .. } = &mut self.groups[partition];
        while goes_on() && nodes[node].replica.take_entry(log).unwrap() {
            has_worked = true;
        }
        for from in self.placement.all().filter(|&from| from != to) {
            while goes_on()
                && let Some(step) = self.replica(partition, node).executor.awaited(from)
                && let Some(message) = self.message(from, to, step)
            {
                self.echoes.push((from, to, step, message.clone()));
                self.replica(partition, node).executor.receive(from, step, message);
                has_worked = true;
            }
        }
        if let Some((from, to, step, message)) = self.echoes.choose(&mut self.rng).cloned() {
            self.replica(to.index(), node).executor.receive(from, step, message);
        }
        while goes_on() && self.advance(partition, node) {
            has_worked = true;
        }
        has_worked
    }

    fn replica(&mut self, partition: usize, node: usize) -> &mut Replica {
        &mut self.groups[partition].nodes[node].replica
    }

    /// The message, from any of the replicas that have it.
    fn message(&mut self, from: PartitionId, to: PartitionId, step: Step) -> Option<PassMessage> {
        let nodes = self.groups[from.index()].nodes.iter();
        let copies: Vec<_> = nodes.filter_map(|it| it.replica.executor.message(to, step)).collect();
        assert!(copies.iter().all(|copy| *copy == copies[0]), "replicas send different messages");
        copies.choose(&mut self.rng).copied().cloned()
    }

    fn advance(&mut self, partition: usize, node: usize) -> bool {
        let closed = self.groups.iter().map(Group::logged).min().unwrap();
        let stable = self.stable();
        let Group { nodes, history, late, .. } = &mut self.groups[partition];
        let Node { replica, unstable, checkpoint } = &mut nodes[node];
        let epoch = replica.partition().epoch().next();
        let early = replica.events.len();
        let advance = replica.advance().unwrap();
        // P4 and P6: whatever is sent after an answer must fall into a later epoch, in any log.
        assert!(replica.events.is_empty() || epoch <= closed, "epoch {epoch} is answered early");
        assert!(replica.executor.stable() <= stable, "a log lacks the receipt of a stable epoch");
        if matches!(advance, Advance::Finished { .. }) {
            late.insert(epoch, replica.events[early..].to_vec());
            let end = EpochEnd::take(replica);
            match history.get(epoch.0 as usize) {
                Some(first) => assert_eq!(end, *first, "replicas differ in epoch {epoch}"),
                None => history.push(end),
            }
            if unstable.is_none() && self.rng.random_ratio(1, 5) {
                *unstable = Some(replica.partition().image());
            }
            if let Some(image) = unstable.take_if(|it| it.epoch() <= replica.executor.stable()) {
                let mut bytes = Vec::new();
                image.write_changes(checkpoint.extent(), &mut bytes).unwrap();
                *checkpoint =
                    CheckpointImage::read_over(Some(checkpoint.clone()), &mut &bytes[..]).unwrap();
            }
        }
        advance != Advance::Blocked
    }

    /// Restarts a node from the checkpoint and the archive of `source`.
    fn restart(&mut self, partition: usize, node: usize, source: usize) {
        let nodes = &mut self.groups[partition].nodes;
        let (checkpoint, archive) =
            (nodes[source].checkpoint.clone(), nodes[source].replica.archive.clone());
        if checkpoint.epoch() > Epoch(0) {
            self.seen.insert(if source == node { "restart" } else { "state transfer" }.into());
        }
        let mut replica = Replica::new(checkpoint.clone().into());
        replica.archive = archive;
        replica.restart(checkpoint.clone().into());
        pause::announce(self.loss_after, &mut replica);
        nodes[node] = Node { replica, unstable: None, checkpoint };
    }

    /// With no more faults, every epoch that holds a command must become stable on every replica.
    fn drain(&mut self) {
        self.groups.iter_mut().for_each(|group| group.commands.clear());
        let goal = self.latest().next();
        for _ in 0..100 {
            self.catch_up();
            let mut nodes = self.groups.iter().flat_map(|group| &group.nodes);
            if nodes.all(|node| node.replica.executor.stable() >= goal) {
                return;
            }
        }
        panic!("epoch {goal} never becomes stable");
    }

    /// Logs one more epoch everywhere, and has every replica execute all that it can.
    fn catch_up(&mut self) {
        let epoch = self.latest().next();
        (0..self.groups.len()).for_each(|partition| self.append(partition, epoch, 0));
        let nodes = 0..self.groups.len() * REPLICAS;
        while nodes.clone().filter(|it| self.work(it / REPLICAS, it % REPLICAS, false)).count() > 0
        {
        }
    }

    fn replay_each_log_alone(&self) {
        for (id, group) in self.placement.all().zip(&self.groups) {
            let mut replica =
                Replica::new(Partition::with_dedup_window(id, self.placement, self.dedup_window));
            pause::announce(self.loss_after, &mut replica);
            while replica.take_entry(&group.log).unwrap() {}
            for end in &group.history[1..=group.receipted().0 as usize] {
                while replica.advance().unwrap() == Advance::Sent {}
                assert_eq!(EpochEnd::take(&mut replica), *end);
            }
            assert!(group.nodes.iter().all(|node| node.replica.archive == replica.archive));
        }
    }

    /// Checks what holds whatever the commands are: the balances add up to zero, and each is the sum
    /// of its account's postings.
    fn check_double_entry(&self) {
        let replicas = || self.groups.iter().map(|group| &group.nodes[0].replica);
        assert_eq!(replicas().map(|it| it.partition().net_position()).sum::<i128>(), 0);
        // A hostile log opens accounts past their limits and in other partitions, which no gateway does.
        if !self.workload.traffic.is_hostile {
            let books = Vec::from_iter(replicas().map(|it| &**it.partition()));
            assert_eq!(meridian_ledger::Books::broken_invariant(&books), None);
        }
        for (replica, id) in replicas().flat_map(|it| accounts().map(move |id| (it, id))) {
            let changes = replica.archive.iter().filter_map(|(_, record)| match record {
                Record::Opened(opening) if opening.account == id => Some(opening.balance.0),
                _ => record.posting().filter(|(it, _)| it.account == id).map(|(it, _)| it.change),
            });
            let balance = replica.partition().account(id).map_or(0, |it| it.balance.0);
            assert_eq!(changes.map(i128::from).sum::<i128>(), balance.into());
        }
    }

    /// Works out from the archive what the dedup windows must hold when this epoch begins. No lookup
    /// will do while a decision that is not stable has left its window.
    fn memory(&self, group: &Group, epoch: usize) -> Memory {
        let receipted = |group: &Group| {
            let earlier = group.log.iter().filter(|entry| entry.epoch.0 < epoch as u64);
            earlier.flat_map(|entry| &entry.receipts).last().map_or(0, |it| it.epoch.0 as usize)
        };
        let stable = self.groups.iter().map(receipted).min().unwrap();
        let (before, stable_end) = (&group.history[epoch - 1], group.history[stable].archive_end);
        let mut recent = BTreeSet::new();
        let [plain, steps] = [true, false].map(|is_plain| {
            let all = group.nodes[0].replica.steps().take_while(|(at, _)| *at < before.archive_end);
            let is_own = |(_, it): &(_, StepDecision)| it.step.as_transfer().is_some() == is_plain;
            let own = Vec::from_iter(all.filter(is_own));
            let generations = own.len().div_ceil(self.dedup_window);
            let (gone, kept) = own.split_at(generations.saturating_sub(2) * self.dedup_window);
            recent.extend(kept.iter().map(|(_, it)| it.step.key()));
            let start = gone.last().map_or(ArchiveOffset(0), |_| kept[0].0);
            let is_gap = gone.last().is_some_and(|(at, _)| *at >= stable_end);
            (start, if is_gap { ArchiveOffset(u64::MAX) } else { start })
        });
        assert_eq!(before.dedup_window_start, plain.0.max(steps.0));
        let stable = (Epoch(stable as u64), stable_end);
        Memory { lookup_needed: [plain.1.max(steps.1), steps.1], recent, stable }
    }

    fn compare_with_naive_ledger(&mut self) {
        let mut naive = NaiveLedger::new(self.placement, 16 * self.dedup_window);
        for epoch in 1..=self.latest().0 as usize {
            let commands = |group: &Group| {
                let entry = group.log.iter().find(|entry| entry.epoch.0 == epoch as u64);
                entry.map(|entry| entry.commands.clone()).unwrap_or_default()
            };
            let mut commands: Vec<_> = self.groups.iter().map(commands).collect();
            // The naive ledger does not know when the audit log's window has a gap.
            let is_left_out = |event: &Event| {
                self.workload.traffic.has_caps && matches!(event, Event::AdminOpUndecided(..))
            };
            if self.groups[0].history[epoch].events.iter().any(is_left_out) {
                commands[0].retain(|command| command.admin_op().is_none());
            }
            let memories: Vec<_> = self.groups.iter().map(|it| self.memory(it, epoch)).collect();
            let entries = self.groups.iter().flat_map(|group| &group.log);
            let times = entries.filter(|entry| entry.epoch.0 <= epoch as u64).map(|it| it.time);
            let time = times.max().unwrap_or_default();
            if self.loss_after == Some(Epoch(epoch as u64 - 1)) {
                naive.begin_after_loss();
            }
            let entry_time = |group: &Group| {
                let entry = group.log.iter().find(|entry| entry.epoch.0 == epoch as u64);
                entry.map(|entry| entry.time).unwrap_or_default()
            };
            naive.entry_times = self.groups.iter().map(entry_time).collect();
            let late = self.groups.iter().flat_map(|group| &group.late[&Epoch(epoch as u64)]);
            naive.note_bids(late);
            let answers = naive.execute(Epoch(epoch as u64), time, &commands, &memories);
            for ((id, group), answers) in self.placement.all().zip(&self.groups).zip(answers) {
                let end = &group.history[epoch];
                let events =
                    end.events.iter().filter(|it| !matches!(it, Event::AdminOpFinished(..)));
                let events = events.filter(|it| !is_left_out(it));
                let mut events = Vec::from_iter(events.cloned());
                events.sort_by_key(|it| {
                    matches!(it, Event::Position(..) | Event::ChangedOwn(..) | Event::Opened(..))
                });
                for place in 0..events.len().max(answers.len()) {
                    assert_eq!(events.get(place), answers.get(place), "in epoch {epoch}");
                }
                assert_eq!(end.accounts, naive.accounts_of(id), "after epoch {epoch}");
            }
        }
        let replicas = || self.groups.iter().map(|group| &group.nodes[0].replica);
        let mut decisions: Vec<_> = replicas().flat_map(Replica::steps).map(|it| it.1).collect();
        decisions.sort_by_key(|decision| decision.step.key());
        assert_eq!(decisions, Vec::from_iter(naive.decisions.values().copied()));
        naive.check_later_steps();
        naive.check_audit_log(&self.groups[0].nodes[0].replica);
        for (_, record) in replicas().flat_map(|replica| &replica.archive) {
            if let Record::Declined(member, decline) = record {
                assert!(naive.declines.get_mut(member).unwrap().remove(&decline.key));
                naive.seen.insert("listed decline".into());
            }
        }
        assert!(naive.declines.values().all(BTreeSet::is_empty), "a decline is not listed");
        self.seen.extend(naive.seen);
    }
}

/// Returns the kinds of thing that happened in any of the runs.
fn for_each_seed(run: impl Fn(u64) -> Cluster) -> BTreeSet<String> {
    let run = |seed| {
        println!("seed {seed}");
        run(seed).seen
    };
    (0..300).flat_map(run).collect()
}

#[test]
fn p2_p3_p4_p6_every_replica_answers_as_a_naive_ledger_does() {
    let seen = for_each_seed(|seed| {
        let mut cluster = Cluster::run(
            seed,
            Traffic { is_hostile: false, has_payments: false, has_batches: false, has_caps: false },
        );
        cluster.check_double_entry();
        cluster.compare_with_naive_ledger();
        cluster.check_standby();
        cluster
    });
    let expected = [
        "Declined(AccountBlocked)",
        "Declined(AccountClosed)",
        "Declined(InsufficientFunds)",
        "Declined(Overflow)",
        "Declined(UnknownAccount)",
        "Err(AccountBlocked)",
        "Err(AccountClosed)",
        "Err(LimitInUse)",
        "Err(NotEmpty)",
        "Err(Overflow)",
        "Err(UnknownAccount)",
        "Ok(())",
        "Settled",
        "broken chain",
        "cut-off",
        "decided ID",
        "decided ID with an old lookup",
        "postponed credit",
        "power loss",
        "repeated operation",
        "restart",
        "rival in the epoch",
        "state transfer",
        "unused ID with an old lookup",
    ];
    assert_eq!(Vec::from_iter(seen), expected, "the runs must reach every rule");
}

#[test]
fn no_command_makes_a_replica_panic_diverge_or_create_money() {
    for_each_seed(|seed| {
        let mut cluster = Cluster::run(
            seed,
            Traffic { is_hostile: true, has_payments: false, has_batches: false, has_caps: false },
        );
        cluster.check_double_entry();
        cluster.check_standby();
        cluster
    });
}

#[test]
fn p8_to_p13_every_replica_decides_payments_as_a_naive_ledger_does_also_after_a_recovery() {
    let seen = for_each_seed(|seed| {
        let mut cluster = Cluster::run(
            seed,
            Traffic { is_hostile: false, has_payments: true, has_batches: false, has_caps: false },
        );
        cluster.check_double_entry();
        cluster.compare_with_naive_ledger();
        cluster.verify();
        cluster.check_backups();
        cluster.check_standby();
        cluster
    });
    let refused = ["Declined(AccountBlocked)", "Declined(AccountClosed)", "Declined(Overflow)"];
    let used = ["decided ID", "decided ID with an old lookup", "rival in the epoch"];
    let unfounded = ["lost basis", "lost archived basis", "unproved basis"];
    let first = ["Declined(DeadlinePassed)", "Declined(UnknownAccount)", "broken chain"];
    let expected: [(&[&str], &[&str]); 14] = [
        (&["pay: ", "hold: ", "post: ", "return: "], &refused),
        (&["pay: ", "hold: ", "post: ", "void: ", "return: "], &used),
        (&["post: ", "void: ", "return: "], &unfounded),
        (&["pay: ", "hold: "], &first),
        (&["pay: ", "hold: ", "return: "], &["Declined(InsufficientFunds)", "before the switch"]),
        (&["pay: ", "post: ", "return: "], &["Settled", "postponed credit"]),
        (&["post: ", "void: "], &["overdue", "expired in its epoch"]),
        (&["open: ", "block: "], &["Made", "AlreadyMade", "NotYours", "NotEnabled"]),
        (&["open: "], &["OverQuota", "MemberSuspended"]),
        (&["block: "], &["Stale(2)", "AccountClosed"]),
        (&[""], &["listed decline", "Err(InsufficientFunds)", "Err(NotEnabled)"]),
        (&["hold: "], &["Held", "Declined(TooManyHolds)"]),
        (&[""], &["void: Voided", "expire: Expired", "Err(FundsHeld)", "archived basis"]),
        (&[""], &["restored hold", "restart", "state transfer", "power loss"]),
    ];
    for (kinds, events) in expected {
        for (kind, event) in kinds.iter().flat_map(|kind| events.iter().map(move |it| (kind, it))) {
            assert!(seen.contains(&format!("{kind}{event}")), "no run reaches {kind}{event}");
        }
    }
}

#[test]
fn no_step_makes_a_replica_panic_diverge_or_create_money() {
    for_each_seed(|seed| {
        let cluster = Cluster::run(
            seed,
            Traffic { is_hostile: true, has_payments: true, has_batches: false, has_caps: false },
        );
        cluster.check_double_entry();
        cluster
    });
}
