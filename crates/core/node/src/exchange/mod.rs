//! Carries the messages between partitions from node to node.
//!
//! Every replica of a partition computes the same messages and answers, so a node needs them from
//! only one: the *nearest* replica that is not behind. With three machines in a site that is its own,
//! and nothing crosses the network. Otherwise the node subscribes to a replica on another machine,
//! and to the checksums of a second, the *checker*: see `comparison`.
//!
//! The nodes tell each other their [`Progress`] on every tick. That one message starts and ends the
//! subscriptions, acknowledges what has arrived, and shows which replicas are behind. A wrong or old
//! one can only cost time.

mod comparison;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use ledger::{Epoch, PartitionId, Step};
use replication::{DrainState, Location, NodeId, NodeSet};

use self::comparison::Comparison;
use crate::clocks::Clocks;
use crate::message::{Delivery, EpochGoals, Message, Progress, ReplicaProgress, Resumed, Stream};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::replica::{Replica, Replicas};
use crate::{Time, Tuning, group};

/// A replica is behind if it has not sent what another had sent this many ticks ago.
const BEHIND_TICKS: usize = 3;
/// The most messages of one stream that may be unacknowledged.
const IN_FLIGHT_MAX: u64 = 512;

#[derive(Default)]
pub(crate) struct Exchange {
    pub goals: EpochGoals,
    /// What this node's progress says of that.
    pub resumed: Resumed,
    peers: BTreeMap<NodeId, Peer>,
    /// For each of the last few ticks, oldest first: how far each partition's foremost replica was.
    frontiers: VecDeque<Vec<Step>>,
    /// For each partition whose nearest replica is on another node, the one that it is compared with.
    checkers: Vec<(PartitionId, NodeId)>,
    comparison: Comparison,
    /// For each partition, the replica that answered this node's gateway as of the last tick. It is the nearest, unless
    /// that is on trial.
    answering: Vec<Option<NodeId>>,
    /// The leaders to which this node is the nearest other replica, and the epoch that it last told them of.
    confirms_to: NodeSet,
    confirmed: Epoch,
}

#[derive(Default)]
struct Peer {
    replicas: Vec<ReplicaProgress>,
    subscriptions: BTreeMap<Stream, Subscription>,
    /// Whether it takes any partition's answers or checksums from this node.
    relies: bool,
    /// What this node last told the peer, and when.
    told: (Progress, Time),
}

#[derive(Clone, Copy)]
struct Subscription {
    /// The first message that the subscriber lacks, and the next one to send.
    awaited: Step,
    next: Step,
    /// When it last acknowledged a message, or had nothing to acknowledge.
    moved_at: Time,
    /// Whether the subscriber takes more than the checksums.
    takes_messages: bool,
}

impl Exchange {
    pub fn receive(&mut self, from: NodeId, progress: Progress, now: Time) {
        self.goals.raise(progress.goals);
        let peer = self.peers.entry(from).or_default();
        peer.relies = progress.relies_on_receiver();
        let renew = |(stream, awaited): (Stream, Step)| {
            let takes_messages = progress.answers_from.contains(&stream.from);
            let fresh = Subscription { awaited, next: awaited, moved_at: now, takes_messages };
            let subscription = match peer.subscriptions.get(&stream) {
                Some(known) if takes_messages && !known.takes_messages => fresh,
                Some(&known) if known.awaited == awaited => known,
                Some(known) if known.awaited < awaited => {
                    Subscription { next: known.next.max(awaited), ..fresh }
                }
                _ => fresh,
            };
            (stream, subscription)
        };
        peer.subscriptions = progress.subscriptions.into_iter().map(renew).collect();
        peer.replicas = progress.replicas;
    }

    pub fn receive_delivery(
        &mut self,
        from: NodeId,
        delivery: Delivery,
        replicas: &mut Replicas,
        outbox: &Outbox,
    ) {
        if !delivery.is_intact() {
            tracing::warn!(peer = from.0, "dropped a corrupt message; check both machines' memory");
        } else if let Some(replica) = replicas.get_mut(&delivery.stream.to) {
            self.comparison.receive(from, delivery, replica.executor_mut(), outbox);
        }
    }

    /// Sends each subscriber the messages that are new.
    pub fn deliver(&mut self, replicas: &Replicas, outbox: &mut Outbox) {
        for (&node, peer) in &mut self.peers {
            let delivery = |(&stream, subscription): (&Stream, &mut Subscription)| {
                let (executor, first) = (replicas.get(&stream.from)?.executor(), subscription.next);
                let steps =
                    (first.0..subscription.awaited.0.saturating_add(IN_FLIGHT_MAX)).map(Step);
                let messages: Vec<_> = steps
                    .map_while(|step| executor.checked_message(stream.to, step).cloned())
                    .collect();
                if first == subscription.awaited {
                    subscription.moved_at = outbox.now;
                }
                subscription.next.0 += messages.len() as u64;
                let whole =
                    (!messages.is_empty()).then(|| Delivery::new(stream, first, messages))?;
                Some(if subscription.takes_messages { whole } else { whole.without_messages() })
            };
            let deliveries: Vec<_> = peer.subscriptions.iter_mut().filter_map(delivery).collect();
            if !deliveries.is_empty() {
                outbox.send(node, Message::Deliveries(deliveries));
            }
        }
    }

    /// Chooses the nearest replicas, and sends this node's progress. Returns the partitions whose
    /// nearest or answering replica has changed.
    pub fn tick(
        &mut self,
        replicas: &mut Replicas,
        replicator: &ReplicatorProxy,
        clocks: &mut Clocks,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) -> Vec<PartitionId> {
        self.peers.retain(|&node, _| replicator.is_alive(node));
        for subscription in self.peers.values_mut().flat_map(|it| it.subscriptions.values_mut()) {
            if outbox.now >= subscription.moved_at + tuning.redeliver_after {
                subscription.next = subscription.awaited;
            }
        }
        self.comparison.tick(replicas, outbox);
        let may_outrun = is_the_only_whole_machine(outbox.me, replicator);
        replicas.values_mut().for_each(|replica| replica.may_outrun_its_peers = may_outrun);
        let changed = self.choose_nearest(replicas, replicator, outbox);
        self.confirms_to = leaders_to_confirm(replicas, replicator, outbox);
        let everyone = replicator.topology().nodes().collect();
        self.send_progress(everyone, replicas, replicator, clocks, tuning, outbox);
        changed
    }

    /// Reports each epoch to the nearest leaders at once, while payments are under way. A payee learns of a hold
    /// only once its epoch is stable, and that needs a confirmation, which would otherwise wait for a tick.
    pub fn confirm_results(
        &mut self,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        clocks: &mut Clocks,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) {
        if self.confirms_to.is_empty() || replicator.holds_lost_commits() {
            return;
        }
        let ledgers = || replicas.values().map(Replica::ledger);
        let finished = ledgers().map(|it| it.epoch()).min().unwrap_or_default();
        if std::mem::replace(&mut self.confirmed, finished) != finished
            && ledgers().any(|it| it.hold_count() > 0)
        {
            self.send_progress(self.confirms_to, replicas, replicator, clocks, tuning, outbox);
        }
    }

    fn choose_nearest(
        &mut self,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        outbox: &mut Outbox,
    ) -> Vec<PartitionId> {
        let (me, mut frontier, mut changed) = (outbox.me, Vec::new(), Vec::new());
        self.checkers.clear();
        for (partition, nearest) in (0..).map(PartitionId).zip(&mut outbox.nearest) {
            let sent_by = |node| {
                if node == me {
                    return Some(replicas.get(&partition)?.executor().sent());
                }
                let mut reported = self.peers.get(&node)?.replicas.iter();
                reported.find(|it| it.partition == partition).map(|it| it.sent)
            };
            let by_distance = replicator.topology().replicas_by_distance(me, group(partition));
            let candidates = by_distance.iter().filter_map(|&node| Some((node, sent_by(node)?)));
            frontier.push(candidates.clone().map(|(_, sent)| sent).max().unwrap_or_default());

            let on_trial = outbox.trial.of(partition);
            // All on trial may have the same mistake, so their counts of disputes say nothing.
            let suspected = if self.comparison.has_disputes() { on_trial } else { NodeSet::EMPTY };
            let drawbacks = |&(node, sent): &(NodeId, Step)| {
                // A replica must be further ahead to be chosen than to be kept, so that one whose
                // lag is near the limit is not chosen and dropped in turn.
                let is_kept = Some(node) == *nearest;
                let past = if is_kept { self.frontiers.front() } else { self.frontiers.back() };
                let is_behind = past.is_some_and(|past| sent < past[partition.index()]);
                (
                    // If all but one are behind, a checker that has stopped must not be preferred.
                    is_behind.then_some(Reverse(sent)),
                    if suspected.has(node) { u32::MAX } else { self.comparison.disputes_of(node) },
                    !replicator.is_listening(node, group(partition)),
                    node != me && replicator.drain_state(node) > DrainState::Serving,
                )
            };
            // Another machine's replica sends its answers along with its messages, so it must not be on trial.
            let (silenced, excluded) = (outbox.trial.silenced(partition), outbox.trial.excluded);
            let is_barred = |node| node != me && silenced.has(node);
            let chosen = candidates.clone().min_by_key(|it| (is_barred(it.0), drawbacks(it)));
            let chosen = chosen.map(|(node, _)| node);
            let older = candidates
                .clone()
                .filter(|it| !silenced.is_empty() && !(silenced | excluded).has(it.0));
            outbox.nearest_older[partition.index()] = older.min_by_key(drawbacks).map(|it| it.0);
            if chosen != Some(me) {
                let others = candidates.clone().filter(|it| it.0 != me && Some(it.0) != chosen);
                let is_unable = |it| on_trial.has(it) && chosen.is_some_and(|it| on_trial.has(it));
                let checker = others.min_by_key(|it| (is_unable(it.0), drawbacks(it)));
                self.checkers.extend(checker.map(|it| (partition, it.0)));
            }
            outbox.running[partition.index()] = candidates.clone().map(|(node, _)| node).collect();
            let fit = candidates.filter(|it| drawbacks(it) == (None, 0, false, false));
            let further = &mut outbox.further[partition.index()];
            further.clear();
            further.extend(fit.map(|(node, _)| node).filter(|&node| Some(node) != chosen));
            if std::mem::replace(nearest, chosen) != chosen {
                changed.push(partition);
            }
        }
        self.answering.resize(frontier.len(), None);
        for (partition, before) in (0..).map(PartitionId).zip(&mut self.answering) {
            let answering = outbox.answering(partition);
            if std::mem::replace(before, answering) != answering && !changed.contains(&partition) {
                changed.push(partition);
            }
        }
        self.frontiers.push_back(frontier);
        self.frontiers.drain(..self.frontiers.len().saturating_sub(BEHIND_TICKS));
        changed
    }

    fn send_progress(
        &mut self,
        receivers: NodeSet,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        clocks: &mut Clocks,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) {
        let (me, topology) = (outbox.me, replicator.topology());
        let own: Vec<_> = replicas.values().map(|replica| replica.progress()).collect();
        let is_idle = own.iter().all(|it| it.epoch >= self.goals.logged.get());
        let close = topology.sharing_a_group(me) | topology.at(topology.location(me));
        let is_data_peer = |&node: &NodeId| {
            node != me && topology.location(node) != Location::Witness && replicator.is_alive(node)
        };
        for node in topology
            .nodes()
            .filter(|&it| receivers.has(it))
            .filter(is_data_peer)
            .filter(|&it| replicator.may_report_to(it))
        {
            let is_nearest = |it: &&PartitionId| outbox.nearest[it.index()] == Some(node);
            let answering = (0..).map(PartitionId).zip(&self.answering);
            let answers_from: Vec<_> = answering
                .filter(|(partition, answering)| {
                    **answering == Some(node) || is_nearest(&partition)
                })
                .map(|it| it.0)
                .collect();
            let streams_from = |&from| {
                replicas.iter().filter(move |(to, _)| **to != from).filter_map(
                    move |(&to, replica)| {
                        Some((Stream { from, to }, replica.executor().awaited(from)?))
                    },
                )
            };
            let checked = self.checkers.iter().filter(|it| it.1 == node).map(|it| &it.0);
            let subscriptions = answers_from
                .iter()
                .filter(is_nearest)
                .chain(checked)
                .flat_map(streams_from)
                .collect();
            let progress = Progress {
                goals: self.goals,
                replicas: own.clone(),
                answers_from,
                subscriptions,
                resumed: self.resumed.clone(),
            };
            let Peer { told, relies, .. } = self.peers.entry(node).or_default();
            // A distant node only compares this one's progress with its own site's, until either relies on the other.
            let are_linked =
                *relies || progress.relies_on_receiver() || told.0.relies_on_receiver();
            if !close.has(node)
                && !are_linked
                && outbox.now < told.1 + tuning.tick * BEHIND_TICKS as u32
            {
                continue;
            }
            let is_due = outbox.now >= told.1 + tuning.idle_progress_every;
            if !is_idle || progress != told.0 || is_due || clocks.awaits_echo(node) {
                *told = (progress.clone(), outbox.now);
                let clock = clocks.report(node, outbox.wall_clock, outbox.now);
                outbox.send(node, Message::Progress(Box::new(progress), clock));
            }
        }
    }
}

/// The leaders of this node's partitions that have no nearer replica which has caught up.
fn leaders_to_confirm(
    replicas: &Replicas,
    replicator: &ReplicatorProxy,
    outbox: &Outbox,
) -> NodeSet {
    let leader_if_nearest = |&partition: &PartitionId| {
        let leader = outbox.leader(partition).filter(|&it| it != outbox.me)?;
        let others = replicator.topology().replicas_by_distance(leader, group(partition));
        let unable = outbox.trial.unable_to_confirm(leader, partition).with(leader);
        let is_fit =
            |&it: &NodeId| !unable.has(it) && replicator.is_caught_up(it, group(partition));
        (others.into_iter().find(is_fit)? == outbox.me).then_some(leader)
    };
    replicas.keys().filter_map(leader_if_nearest).collect()
}

/// Whether this node holds every partition, while each other working one lacks some. The others believe a
/// message only if two machines have sent it, so each of their epochs needs hops, however far ahead this one is.
fn is_the_only_whole_machine(me: NodeId, replicator: &ReplicatorProxy) -> bool {
    let topology = replicator.topology();
    let others = topology.sharing_a_group(me).without(me).without(topology.witness());
    let is_whole = |node| topology.groups().all(|it| topology.group_config(it).all().has(node));
    let is_working = |node| topology.groups().all(|it| replicator.is_caught_up(node, it));
    let whole = others.those(is_whole);
    is_whole(me) && whole != others && whole.those(is_working).is_empty()
}
