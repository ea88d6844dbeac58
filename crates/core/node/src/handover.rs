//! The batches that replication and execution hand to each other. They share nothing else.
//!
//! Invariant: batches arrive in order, and none is lost unless the process ends. Each brings a
//! [`View`] that is at least as new as its items, and the view is applied first. So execution acts
//! as it would if the whole node had received its packets a little later.
//!
//! Invariant: neither stage runs more than [`crate::Tuning::stage_lead`] ahead of the other. A pause
//! of one thread is therefore a pause of the process, to the peers and to the rules about pauses,
//! and the queues between the two stay short.

use std::sync::Arc;

use bytes::Bytes;
use ledger::PartitionId;
use replication::disk::Fallbacks;
use replication::{
    Applied, DrainState, ExecutionHealth, GroupId, LogId, NodeId, NodeSet, Overview, Proof,
    Replicator, Route, Site, Topology,
};
use service::{MachineChange, Reply};

use crate::{CallId, Input, Message, Time};

/// Each stage hands the other a batch at least this often, to show that it runs.
pub(crate) const HAND_OVER_EVERY: Time = Time::from_millis(10);

/// What replication hands to execution.
#[derive(Debug)]
pub struct ToExecution {
    pub(crate) made_at: Time,
    pub(crate) view: Arc<View>,
    pub(crate) peers: Arc<PeerView>,
    /// For each group.
    pub(crate) positions: Vec<Positions>,
    pub(crate) items: Vec<News>,
}

#[derive(Debug)]
pub(crate) enum News {
    Committed(GroupId, Committed),
    /// A message from a peer that may be believed.
    Message(NodeId, Message),
    /// An input that was given to replication, and that concerns execution too.
    Input(Input),
    /// The view shows the effect of an [`Order::Input`].
    InputTaken,
    /// A peer's checkpoint is on the disk. If a position is given, the log goes on from there.
    Fetched(Box<ledger::Partition>, Option<LogId>),
    /// These three go to the disk by way of execution, behind what that has to say to it.
    Fetch {
        partition: PartitionId,
        from: NodeId,
        may_defer_history: bool,
    },
    Hold(PartitionId),
    Release(PartitionId),
    Reply(CallId, Reply),
    /// The answer to a [`Question`]. The function makes the reply from the node's status.
    Overview(CallId, Box<Overview>, StatusReply),
}

pub(crate) type StatusReply = fn(Box<service::Status>) -> Reply;

#[derive(Debug)]
pub(crate) struct Committed {
    pub position: LogId,
    pub payload: Bytes,
    /// It is costly to copy, so an entry has it only while a checkpoint waits for one.
    pub applied: Option<Box<Applied>>,
}

/// What execution hands to replication.
#[derive(Debug)]
pub struct ToReplication {
    /// The `made_at` of the last batch that execution has taken.
    pub(crate) echo: Time,
    /// The latest round in which calls have arrived, if any have since the last batch.
    pub(crate) arrivals: Option<Round>,
    pub(crate) has_calls: bool,
    /// For each group.
    pub(crate) demands: Vec<Demand>,
    pub(crate) items: Vec<Order>,
}

#[derive(Debug)]
pub(crate) enum Order {
    Send(NodeId, Message),
    Propose(Proposal),
    Health(GroupId, ExecutionHealth),
    Ask(CallId, Question),
    ProveLoss(Proof),
    /// Only execution knows whether the ledger's version allows that.
    ShareFormerMachines,
    /// An input that was given to the gateway, which takes no other until it has been answered.
    Input(Input),
}

#[derive(Debug)]
pub(crate) struct Proposal {
    pub group: GroupId,
    /// The term in which execution believed that this node leads.
    pub term: u64,
    pub payload: Bytes,
}

/// A call that only replication can answer.
#[derive(Debug)]
pub(crate) enum Question {
    Status,
    ChangeMachines(Box<MachineChange>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Demand {
    /// How many bytes of payloads execution has been handed and no longer holds, since the start.
    pub bytes_taken: u64,
    pub wants_applied: bool,
}

/// Names the calls that arrived between two of the gateway's batches. Later calls have greater ones.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct Round(pub u64);

/// What execution must hear of at once if it changes. The fields are explained at the
/// [`Replicator`]'s methods of the same names.
#[derive(Debug, PartialEq)]
pub(crate) struct View {
    pub topology: Arc<Topology>,
    pub incarnation: u64,
    pub alive: NodeSet,
    pub grant_holder: Option<Site>,
    pub witness_room: replication::WitnessRoom,
    pub fallbacks: Fallbacks,
    /// The calls of this round and of earlier ones may be answered: see `gateway::held_replies`.
    pub confirmed: Round,
    pub is_isolated: bool,
    pub is_draining: bool,
    pub is_out_for_slowness: bool,
    pub is_retired: bool,
    pub holds_lost_commits: bool,
    pub is_loss_proved: bool,
    pub are_all_disks_vouched_for: bool,
    pub is_first_start: bool,
    pub groups: Vec<GroupView>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct GroupView {
    pub route: Route,
    pub is_held: bool,
    pub leading: Option<u64>,
    pub takes_proposals: bool,
    pub wants_checkpoint: bool,
    pub lacks_history: bool,
    /// Whether the site that lacks the grant is behind.
    pub is_other_site_behind: bool,
}

impl View {
    pub fn of(replicator: &Replicator, confirmed: Round) -> Self {
        let (topology, grant_holder) = (replicator.topology(), replicator.grant_holder());
        let group = |group| GroupView {
            route: replicator.route(group),
            is_held: replicator.holds_group(group),
            leading: replicator.leading(group),
            takes_proposals: replicator.takes_proposals(group),
            wants_checkpoint: replicator.wants_checkpoint(group),
            lacks_history: replicator.lacks_history(group),
            is_other_site_behind: grant_holder
                .is_some_and(|site| replicator.is_behind(site.other(), group)),
        };
        Self {
            topology: topology.clone(),
            incarnation: replicator.incarnation(),
            alive: topology.nodes().filter(|&node| replicator.is_alive(node)).collect(),
            grant_holder,
            witness_room: replicator.witness_room(),
            fallbacks: replicator.fallbacks(),
            confirmed,
            is_isolated: replicator.is_isolated(),
            is_draining: replicator.is_draining(),
            is_out_for_slowness: replicator.is_out_for_slowness(),
            is_retired: replicator.is_retired(),
            holds_lost_commits: replicator.holds_lost_commits(),
            is_loss_proved: replicator.is_loss_proved(),
            are_all_disks_vouched_for: replicator.are_all_disks_vouched_for(),
            is_first_start: replicator.is_first_start(),
            groups: topology.groups().map(group).collect(),
        }
    }

    /// Whether the [`PeerView`] is likely to have changed too, since the view was `before`.
    pub fn is_news_of_peers(&self, before: &Self) -> bool {
        let routes = |view: &Self| view.groups.iter().map(|it| it.route).collect::<Vec<_>>();
        self.alive != before.alive
            || self.topology != before.topology
            || routes(self) != routes(before)
    }
}

/// What the heartbeats say of the peers. It is costly to gather, and is only ever as new as they are,
/// so it is renewed every [`HAND_OVER_EVERY`] and when a node, a leader or the topology changes.
#[derive(Debug)]
pub(crate) struct PeerView {
    pub commit_time: Time,
    pub witness_delay: Option<Time>,
    pub may_report_to: NodeSet,
    /// Only the nodes that are not serving.
    pub drain_states: Vec<(NodeId, DrainState)>,
    /// For each group.
    pub listening: Vec<NodeSet>,
    pub caught_up: Vec<NodeSet>,
}

impl PeerView {
    pub fn of(replicator: &Replicator) -> Self {
        let topology = replicator.topology();
        let for_each_group = |test: fn(&Replicator, NodeId, GroupId) -> bool| {
            let replicas = |group| topology.replicas(group).into_iter();
            let those = |group| replicas(group).filter(|&it| test(replicator, it, group)).collect();
            topology.groups().map(those).collect()
        };
        let states = topology.nodes().map(|node| (node, replicator.drain_state(node)));
        Self {
            commit_time: replicator.commit_time(),
            witness_delay: replicator.witness_delay(),
            may_report_to: topology.nodes().filter(|&it| replicator.may_report_to(it)).collect(),
            drain_states: states.filter(|&(_, state)| state != DrainState::Serving).collect(),
            listening: for_each_group(Replicator::is_listening),
            caught_up: for_each_group(Replicator::is_caught_up),
        }
    }
}

/// How far a group's log has got. It changes with every write, and is no reason for a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Positions {
    /// The last entry that has been handed over, or passed over because it has no payload.
    pub handed_over: LogId,
    /// Whether no later entry is known to be committed.
    pub is_all_handed_over: bool,
    pub committed_and_durable: u64,
    /// Where the log ends, whether or not that entry is committed.
    pub last_index: u64,
}

impl Positions {
    pub fn of(replicator: &Replicator) -> Vec<Self> {
        let of_group = |group| Self {
            handed_over: replicator.applied_position(group),
            is_all_handed_over: replicator.has_applied_all(group),
            committed_and_durable: replicator.committed_and_durable(group),
            last_index: replicator.last_index(group),
        };
        replicator.topology().groups().map(of_group).collect()
    }
}
