//! Collects the messages and effects that a node's parts produce, and finds the node to which each
//! message must go.
//!
//! A message to this same node is queued and then handled like any other, so no part needs to know
//! whether a replica is local. A response for this node's gateway joins the next batch for that.

mod barriers;

use std::collections::VecDeque;
use std::mem;

use ledger::{CallRef, Command, Epoch, FeedNews, PartitionId, Timestamp};
use replication::{NodeId, NodeSet, Route};

pub(crate) use self::barriers::Barriers;
use crate::clocks::{Doubt, timing_of};
use crate::disk::{Job, Lookup, WaitingScan};
use crate::message::{Message, Query, QueryMessage, Request, Response, first_origin, gateway_of};
use crate::{CheckValue, Effect, PackedCommands, Sealed, Time};

/// A batch with this much work takes no further call's commands. A leader logs each batch whole, so one
/// large batch would make an entry, and a receipt, that holds up every link.
const FULL_BATCH_WEIGHT: usize = 1024;

/// Which replica of a partition is asked, by its place among those that are fit to answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    place: usize,
    other_than: Option<NodeId>,
}

impl Source {
    pub const NEAREST: Self = Self { place: 0, other_than: None };

    /// The source for a scan whose call has been started this many times. The replicas take turns,
    /// because one whose disk cannot read says nothing, and may execute as fast as any other.
    pub fn of_scan(starts: u32) -> Self {
        Self { place: starts.saturating_sub(1) as usize, other_than: None }
    }

    /// The source for a second opinion. Any replica that runs will do for that, even one that is unfit.
    pub fn other_than(self, replica: NodeId) -> Self {
        Self { other_than: Some(replica), ..self }
    }
}

/// A command that has yet to join its partition's batch.
#[derive(Debug)]
pub(crate) struct Staged {
    pub partition: PartitionId,
    pub command: Command,
    pub check: CheckValue,
}

impl Staged {
    pub fn new(partition: PartitionId, command: Command) -> Self {
        let check = CheckValue::of_commands(std::slice::from_ref(&command));
        Self { partition, command, check }
    }
}

/// What the gateway wants sent.
#[derive(Debug)]
pub(crate) enum Errand {
    /// One call's commands.
    Log(Vec<Staged>),
    Ask(Source, PartitionId, Request, CheckValue),
    /// A request that must wait for a barrier.
    Read(Source, Sealed<(PartitionId, CallRef, Query)>),
}

#[derive(Clone, Default)]
struct Batch {
    commands: Vec<Command>,
    check: CheckValue,
    weight: usize,
}

pub(crate) struct Outbox {
    pub me: NodeId,
    pub now: Time,
    /// This node's wall clock, as of the latest poll.
    pub wall_clock: Timestamp,
    /// For each partition, its leader or the reason why there is none.
    pub routes: Vec<Route>,
    /// For each partition, the replica that answers this node's gateway: see `exchange`.
    pub nearest: Vec<Option<NodeId>>,
    /// For each partition that has replicas on trial, the nearest one that is not.
    pub nearest_older: Vec<Option<NodeId>>,
    /// For each partition, the other replicas that are fit to answer, the nearest first.
    pub further: Vec<Vec<NodeId>>,
    /// For each partition, all the replicas that report their progress.
    pub running: Vec<NodeSet>,
    pub trial: crate::trial::Trial,
    /// Whether some partitions are on other machines, so that each epoch waits for hops between those.
    pub is_apart: bool,
    /// Whether the gateway must log nothing that would be kept for ever: see `reserve`.
    pub is_out_of_space: bool,
    /// The gateway refuses the steps that this concerns, since their leaders would probably drop them.
    pub doubt: Option<Doubt>,
    /// The messages that this node has sent to itself.
    pub local: VecDeque<Message>,
    /// The responses for this node's gateway.
    pub responses: Vec<(CallRef, Response, CheckValue)>,
    /// For each peer, the requests and responses that go to it as one message in this poll.
    queries: Vec<(NodeId, Vec<QueryMessage>)>,
    /// For each partition, the commands that go to its leader in this poll.
    batches: Vec<Vec<Batch>>,
    pub barriers: Barriers,
    /// The ID lookups and the archive scans that go to the disk as two batches, at the end of the
    /// poll.
    pub lookups: Vec<Lookup>,
    pub scans: Vec<WaitingScan>,
    pub effects: Vec<Effect>,
}

impl Outbox {
    pub fn new(me: NodeId, incarnation: u64, partitions: usize, now: Time) -> Self {
        Self {
            me,
            now,
            wall_clock: Timestamp::default(),
            routes: vec![Route::Pending; partitions],
            nearest: vec![None; partitions],
            nearest_older: vec![None; partitions],
            further: vec![Vec::new(); partitions],
            running: vec![NodeSet::EMPTY; partitions],
            trial: Default::default(),
            is_apart: false,
            is_out_of_space: false,
            doubt: None,
            responses: Vec::new(),
            local: VecDeque::new(),
            queries: Vec::new(),
            batches: vec![Default::default(); partitions],
            barriers: Barriers::new(first_origin(me, incarnation)),
            lookups: Vec::new(),
            scans: Vec::new(),
            effects: Vec::new(),
        }
    }

    /// An empty outbox, for a replica that executes on another thread. It knows no routes, so it takes
    /// only responses, scans and effects.
    pub fn branch(&self) -> Self {
        Self::new(self.me, 0, 0, self.now)
    }

    pub fn join(&mut self, mut branch: Self) {
        branch.send_queries();
        self.local.append(&mut branch.local);
        self.responses.append(&mut branch.responses);
        self.scans.append(&mut branch.scans);
        self.effects.append(&mut branch.effects);
    }

    pub fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        match self.routes[partition.index()] {
            Route::Leader { node, .. } => Some(node),
            _ => None,
        }
    }

    pub fn run(&mut self, errand: Errand) {
        match errand {
            Errand::Log(commands) => self.log_together(commands),
            Errand::Ask(source, partition, request, check) => {
                self.route(source, partition, QueryMessage::Request(partition, request, check))
            }
            Errand::Read(source, read) => {
                let (partition, origin, query) = read.open();
                self.barriers.push(source, partition, origin, query, self.now);
            }
        }
    }

    /// Adds a command to this poll's batch for the partition's log.
    pub fn log(&mut self, partition: PartitionId, command: Command) {
        self.log_together([Staged::new(partition, command)]);
    }

    /// The commands for one partition stay in one batch, because a chain and its mandate must be logged in one entry.
    pub fn log_together(&mut self, commands: impl AsRef<[Staged]> + IntoIterator<Item = Staged>) {
        for Staged { partition, .. } in commands.as_ref() {
            let batches = &mut self.batches[partition.index()];
            if batches.last().is_none_or(|it| it.weight >= FULL_BATCH_WEIGHT) {
                batches.push(Batch::default());
            }
        }
        for Staged { partition, command, check } in commands {
            let batch = self.batches[partition.index()].last_mut().expect("it was just made");
            batch.weight += command.weight();
            batch.check += check;
            batch.commands.push(command);
        }
    }

    /// Tells the gateways that these commands will not be logged. They repeat the other kinds anyway.
    pub fn dropped(&mut self, commands: &[Command]) {
        let origin = |it: &Command| Some(it.payment()?.origin());
        let mut origins: Vec<_> = commands.iter().filter_map(origin).collect();
        origins.dedup();
        origins.into_iter().for_each(|origin| self.respond(origin, Response::Dropped));
    }

    /// Sends each batch to its leader, with any barrier that is due. A batch is dropped if its
    /// partition has no leader, and the gateway retries when the route changes.
    pub fn send_batches(&mut self) {
        if let Some((barrier, partitions)) = self.barriers.take_due() {
            partitions.into_iter().for_each(|it| self.log(it, Command::Barrier(barrier)));
        }
        for partition in (0..self.batches.len() as u16).map(PartitionId) {
            for Batch { commands, check, weight } in mem::take(&mut self.batches[partition.index()])
            {
                let Some(leader) = self.leader(partition) else { continue };
                // Corrupt commands go as they are. The leader drops them, and says so.
                let packed = PackedCommands::is_worthwhile(&commands, weight)
                    .then(|| PackedCommands::new(&commands, check, timing_of));
                match packed.flatten() {
                    Some(packed) => self.send(leader, Message::PackedCommands(partition, packed)),
                    None => self.send(leader, Message::Commands(partition, commands, check)),
                }
            }
        }
    }

    /// Asks the nearest replica after a barrier, so the answer is linearizable.
    pub fn read(&mut self, partition: PartitionId, origin: CallRef, query: Query) {
        self.barriers.push(Source::NEAREST, partition, origin, query, self.now);
    }

    pub fn barrier_committed(&mut self, barrier: CallRef, epoch: Epoch) {
        while let Some((source, partition, request)) = self.barriers.release(barrier, epoch) {
            self.route(source, partition, QueryMessage::request(partition, request));
        }
    }

    fn route(&mut self, source: Source, partition: PartitionId, request: QueryMessage) {
        let further = &self.further[partition.index()];
        let other = (source.place % (1 + further.len())).checked_sub(1).map(|it| further[it]);
        let mut replica = other.or(self.nearest[partition.index()]).or(self.leader(partition));
        if let Some(first) = source.other_than.filter(|&first| replica == Some(first)) {
            let running = self.running[partition.index()].iter();
            replica = further.iter().copied().chain(running).find(|&node| node != first);
        }
        if !matches!(request, QueryMessage::Request(_, Request { query: Query::Feed(..), .. }, _)) {
            replica = self.unless_on_trial(replica, partition);
        }
        if let Some(replica) = replica {
            self.send_query(replica, request);
        }
    }

    /// The replica from which this node's gateway takes the answers to its logged commands.
    pub fn answering(&self, partition: PartitionId) -> Option<NodeId> {
        self.unless_on_trial(self.nearest[partition.index()], partition)
    }

    /// That replica, or an older one in its place: see `trial`.
    fn unless_on_trial(&self, replica: Option<NodeId>, partition: PartitionId) -> Option<NodeId> {
        match replica {
            Some(node) if self.trial.silenced(partition).has(node) => {
                self.nearest_older[partition.index()]
            }
            other => other,
        }
    }

    /// Passes on a request that this node's replica cannot answer.
    pub fn forward(&mut self, to: NodeId, partition: PartitionId, request: Request) {
        self.send(to, QueryMessage::request(partition, request).into());
    }

    /// Sends the response to the gateway that `origin` names.
    pub fn respond(&mut self, origin: CallRef, response: Response) {
        let check = response.check_value(origin);
        self.respond_checked(origin, response, check);
    }

    /// The same for a response that has its check value already.
    #[inline]
    pub fn respond_checked(&mut self, origin: CallRef, response: Response, check: CheckValue) {
        if gateway_of(origin) == self.me && !matches!(response, Response::Barrier(_)) {
            self.responses.push((origin, response, check));
        } else {
            self.send_query(gateway_of(origin), QueryMessage::Response(origin, response, check));
        }
    }

    #[inline]
    fn send_query(&mut self, to: NodeId, message: QueryMessage) {
        if to == self.me {
            self.local.push_back(message.into());
        } else if let Some((_, messages)) = self.queries.iter_mut().find(|it| it.0 == to) {
            messages.push(message);
        } else {
            self.queries.push((to, vec![message]));
        }
    }

    pub fn send_queries(&mut self) {
        let send = |(to, messages)| Effect::Send(to, Message::Queries(messages));
        self.effects.extend(self.queries.drain(..).map(send));
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.local.push_back(message);
        } else {
            self.effects.push(Effect::Send(to, message));
        }
    }

    pub fn feed_news(&mut self, partition: PartitionId, news: FeedNews) {
        self.local.push_back(Message::FeedNews(partition, news));
    }

    pub fn disk(&mut self, job: Job) {
        self.effects.push(Effect::Disk(job));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a process, and has it send the barrier of its first read.
    fn first_barrier(incarnation: u64) -> (Outbox, CallRef) {
        let mut outbox = Outbox::new(NodeId(1), incarnation, 1, Time::ZERO);
        outbox.nearest[0] = Some(outbox.me);
        outbox.read(PartitionId(0), CallRef(0), Query::Account(1.try_into().unwrap()));
        let (barrier, _) = outbox.barriers.take_due().unwrap();
        (outbox, barrier)
    }

    #[test]
    fn p4_a_barrier_from_before_a_restart_releases_no_read() {
        let ((_, old), (mut outbox, new)) =
            (first_barrier(0x1111_2222), first_barrier(0x3333_4444));
        outbox.barrier_committed(old, Epoch(5));
        assert!(outbox.local.is_empty());
        outbox.barrier_committed(new, Epoch(9));
        assert_eq!(outbox.local.len(), 1);
    }
}
