//! One data replica of one Raft group: raft-rs, and the decisions that we make around it.
//!
//! raft-rs counts votes, matches logs and advances the commit index. We never tick it and it sends
//! no entries, so its timers, randomness and flow control play no part. These modules decide
//! instead:
//!
//! | Module | What it decides |
//! |---|---|
//! | `election` | When to campaign |
//! | `replicate`, `witness_gate` | What to send to the followers, and to the witness |
//! | `conf_change`, `leader_transfer` | Who should vote, and who should lead |
//! | `read_index` | When a linearizable read may be served |
//! | `catch_up` | When to compact the log, and when to fetch a checkpoint |
//!
//! Invariant: between calls, raft-rs holds no entry that `Log` lacks, and no unsent message.

mod catch_up;
mod consensus;
mod election;
mod feed;
mod gate;
mod handover;
mod inbox;
mod leader;
mod reads;
mod reseat;
mod reshape;
pub mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use raft::{Raft, StateRole};

use self::catch_up::CatchUp;
use self::election::Election;
use self::leader::Leader;
#[cfg(feature = "simulation")]
pub use self::storage::GroupState;
use self::storage::Storage;
pub use self::storage::clearing;
use crate::admission::Admission;
use crate::cluster::Cluster;
use crate::disk::StoredGroup;
use crate::facts::{Applied, Facts, Position};
use crate::log::Log;
use crate::members::Members;
use crate::report::{Backlog, Report};
use crate::topology::{GroupId, NodeId, Site, Topology};
use crate::writer::Promises;

pub struct Replica {
    pub group: GroupId,
    me: NodeId,
    site: Site,
    members: Members,
    /// For each peer that joined the group while this replica was running, the topology version
    /// from which we learnt of it.
    newcomers: BTreeMap<NodeId, u64>,
    /// Whether this disk was formatted when the cluster was bootstrapped.
    founding: bool,
    pub raft: Raft<Log>,
    /// The configuration as of `committed_here()`. Control entries take effect without waiting for
    /// the caller to apply the payloads before them.
    facts: Facts,
    /// For each node, the incarnation in its newest committed recovery entry, and that entry's
    /// position.
    markers: BTreeMap<NodeId, (u64, Position)>,
    pub admission: Admission,
    storage: Storage,
    promises: Promises,
    election: Election,
    catch_up: CatchUp,
    leader: Option<Leader>,
    /// Whether a leader may have something to send.
    stirred: bool,
    /// Whether something has happened that should be acted on before the next tick.
    pub has_news: bool,
    /// The newest topology that this log has committed, until the node adopts it.
    pub decided: Option<Arc<Topology>>,
}

impl Replica {
    pub fn start(
        cluster: &mut Cluster,
        group: GroupId,
        founding: bool,
        stored: Option<StoredGroup>,
        checkpoint: Option<Applied>,
    ) -> Self {
        let members = *cluster.topology.members(group);
        let applied = checkpoint.unwrap_or_else(|| Applied::origin(&members));
        let (facts, catch_up) = (applied.facts, CatchUp::new(applied.index));
        let (log, state, storage) = storage::recover(&mut cluster.causes, applied, stored);
        let mut replica = Self {
            group,
            me: cluster.me,
            site: members.site_of(cluster.me).expect("a replica is in a site"),
            members,
            newcomers: BTreeMap::new(),
            founding,
            raft: consensus::start(cluster.me, &members, facts.voters, log, state),
            facts,
            markers: BTreeMap::new(),
            admission: Admission::mute(group),
            storage,
            promises: Promises::default(),
            election: Election::default(),
            catch_up,
            leader: None,
            stirred: false,
            has_news: false,
            decided: None,
        };
        replica.absorb(cluster);
        replica
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    /// The index through which entries are both committed and on this disk.
    fn committed_here(&self) -> u64 {
        self.raft.raft_log.applied
    }

    fn committed_position(&self) -> Position {
        self.log().position(self.committed_here()).expect("only what is committed is compacted")
    }

    /// The configuration as it will be if the whole log commits.
    fn logged_facts(&self) -> Facts {
        self.log().facts_at(self.log().last().index)
    }

    pub fn next_committed(&mut self, cluster: &Cluster) -> Option<(u64, Bytes)> {
        while self.log().applied().index < self.committed_here() {
            let served = self.leading();
            let payload = self.raft.mut_store().apply_next(cluster.tuning.window_bytes);
            self.has_news |= served != self.leading();
            self.stirred = true;
            if !payload.is_empty() {
                return Some((self.log().applied().index, payload));
            }
        }
        None
    }

    pub fn committed_and_durable(&self) -> u64 {
        self.log().applied().index.min(self.storage.durable.index)
    }

    pub fn has_applied_all(&self) -> bool {
        self.log().applied().index >= self.raft.raft_log.committed
    }

    pub fn leading(&self) -> Option<u64> {
        (self.leader.is_some() && self.log().applied().term == self.raft.term).then_some(self.raft.term)
    }

    pub fn marker(&self, node: NodeId, boot: u64) -> Option<Position> {
        self.markers.get(&node).filter(|(marked, _)| *marked == boot).map(|&(_, position)| position)
    }

    pub fn report(&self, cluster: &Cluster) -> Report {
        let logged = self.logged_facts();
        Report {
            admitted: self.admission.is_admitted(),
            founded: (self.founding || self.storage.durable > Position::ORIGIN)
                && self.storage.durable >= self.members.changed_at,
            term: self.raft.term,
            leads: self.raft.state == StateRole::Leader,
            serves: self.leading().is_some(),
            durable: self.storage.durable,
            committed: self.committed_position(),
            applied: self.log().applied().index,
            checkpoint: self.catch_up.checkpoint,
            backlog: self.backlog(cluster),
            fetching: self.catch_up.fetching.unwrap_or(0),
            stranded: self.catch_up.needs.is_some(),
            voters: self.facts.voters,
            possible_voters: self.log().possible_voters(self.committed_here()),
            opened: logged.opener(cluster.grant),
            closing: logged.closed,
            closed: self.facts.closed,
            vacated: self.facts.vacated,
            up: cluster.up(self.group),
            fresh: cluster.fresh & self.members.all(),
            level: self.leader.as_ref().map(Leader::level).unwrap_or_default(),
        }
    }

    fn backlog(&self, cluster: &Cluster) -> Backlog {
        match self.log().unapplied_bytes() {
            _ if self.log().applied().index == self.committed_here() => Backlog::Small,
            bytes if bytes < cluster.tuning.large_backlog_bytes => Backlog::Small,
            bytes if bytes < cluster.tuning.full_backlog_bytes => Backlog::Large,
            _ => Backlog::Full,
        }
    }

    /// Takes the next step that the peers' statuses call for. Each step follows from the log and
    /// those statuses, so any replica can continue where another stopped.
    pub fn steer(&mut self, cluster: &mut Cluster) {
        if let Some(term) = self.admission.review(cluster, self.storage.durable) {
            assert!(self.leader.is_none(), "a replica cannot lead during restart recovery");
            self.raft.become_follower(term.max(self.raft.term), raft::INVALID_ID);
            // This node may have voted in this term and forgotten it, and a second vote could elect
            // two leaders. The witness is never a candidate, so recording a vote for it uses the
            // vote up.
            self.raft.vote = self.members.witness.0.into();
            self.election.wait(cluster.now + cluster.election_time(self.group));
        }
        if !self.admission.is_admitted() {
            return;
        }
        self.trim_log(cluster);
        if self.leader.is_some() {
            self.lead(cluster);
        } else {
            self.consider_campaign(cluster);
        }
    }
}
