//! Waits for the standby and for named followers before the ledger resumes after a full stop.
//!
//! If every node has restarted, every disk may be an earlier copy. Replication has compared the logs with the witness and
//! the mark, if it could. But those who were told of the later transfers may know more: a standby, and the followers of
//! feeds. So the ledger waits until a known standby has said how much it has. One machine cannot speak for the standby,
//! since it may be behind, so the others of its site are awaited too. A machine that has no cut says nothing at all.
//!
//! The members that any node's configuration names are awaited in the same way, until each has sent a cursor from before
//! the stop and every partition has accepted it. Meanwhile the ledger serves feeds alone, whose cursors may prove a
//! loss (`gateway::queries::feed`).
//!
//! Invariant: a node answers other calls only once it has waited for both, or has heard from a node that has. So any
//! data node that runs on spares the others the wait, and no commit ever waits for the standby.
//!
//! The archives are compared, and not the epochs, which go on even while nobody is served.

use std::collections::BTreeMap;

use ledger::{ArchiveOffset, Epoch, MemberId, PartitionId};
use replication::{NodeId, NodeSet};
use service::{StandbyReport, StandbyStop, Status};

use crate::message::Resumed;
use crate::{Config, Time};

/// Each machine of a standby reports at least twice in this time. The first site to be heard may be behind the other.
const HEAR_STANDBY_FOR: Time = Time::from_millis(500);

const VOUCH: &str = "see that every machine of the ledger has its newest disk, and have two operators run \
                     `meridian vouch all`";

/// Which calls a gateway takes.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) enum Service {
    #[default]
    Full,
    /// Feeds are served. The other calls are held, since the wait is shorter than their deadline.
    FeedsFirst,
    /// Feeds are served, and the other calls are refused.
    FeedsOnly,
    /// A loss is proved.
    Stopped,
}

impl Service {
    pub fn is_refusal(self) -> bool {
        matches!(self, Self::FeedsOnly | Self::Stopped)
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum StandbyWait {
    Unheard,
    BeingHeard,
    Ahead,
}

pub(crate) struct Resumption {
    /// See [`crate::Tuning::await_followers_for`].
    await_followers_for: Time,
    has_resumed: bool,
    /// Since when feeds can be served. Only a leader knows that it has executed the whole log.
    ready_since: Option<Time>,
    /// The members whose followers are awaited, whether each has been heard, and when the last one was.
    has_followed: BTreeMap<MemberId, bool>,
    follower_heard_at: Option<Time>,
    /// The nodes that have said whose followers they await.
    has_spoken: NodeSet,
    /// For each partition, the greatest end of its archive on any node, and on any machine of the standby.
    ends: Vec<ArchiveOffset>,
    standby_ends: Vec<ArchiveOffset>,
    has_standby: bool,
    standby_heard_at: Option<Time>,
    /// The standby's machines that some report has named, and whether each has reported itself.
    has_reported: BTreeMap<String, bool>,
    /// The first machine of the standby that has met another history.
    first_to_stop: Option<String>,
    facts: Facts,
}

/// What the rest of the node knows that bears on the wait.
#[derive(Clone, Copy, Default)]
pub(crate) struct Facts {
    /// Whether every partition has a leader.
    pub is_led: bool,
    /// Whether this node leads one, and has executed its whole log, so that feeds can be served.
    pub is_ready: bool,
    /// The running nodes that have replicas.
    pub running: NodeSet,
    /// Whether operators have said that the disks are the newest. That stands in for a standby or a follower that is silent.
    pub is_vouched_for: bool,
    /// Whether this ledger has just been restored, recovered or migrated, so that no follower can have a cursor of it.
    pub has_given_no_cursor: bool,
}

impl Resumption {
    pub fn new(config: &Config) -> Self {
        let partitions = config.placement.all().count();
        Self {
            await_followers_for: config.tuning.await_followers_for,
            has_resumed: false,
            ready_since: None,
            has_followed: config.awaited_followers.iter().map(|&member| (member, false)).collect(),
            follower_heard_at: None,
            has_spoken: NodeSet::EMPTY,
            ends: vec![ArchiveOffset(0); partitions],
            standby_ends: vec![ArchiveOffset(0); partitions],
            has_standby: false,
            standby_heard_at: None,
            has_reported: BTreeMap::new(),
            first_to_stop: None,
            facts: Facts::default(),
        }
    }

    pub fn has_resumed(&self) -> bool {
        self.has_resumed
    }

    pub fn expect_standby(&mut self, has_standby: bool) {
        self.has_standby = has_standby;
        // A standby that has been given up has no say beside the next.
        self.first_to_stop.take_if(|_| !has_standby);
    }

    /// Returns whether the reports prove a loss. `own` has the epoch and the archive's end of each replica here.
    ///
    /// A standby that is ahead proves nothing yet, since the ledger may still be replaying its logs. The proof is a
    /// replica that has passed the standby's epoch with fewer records, or a later cut that does not continue the
    /// standby's. One damaged machine could claim the latter too, and must not stop a ledger that serves. So that takes
    /// two, or one for which the ledger is waiting anyway.
    pub fn hear_standby(
        &mut self,
        report: &StandbyReport,
        mut own: impl Iterator<Item = (PartitionId, Epoch, ArchiveOffset)>,
        now: Time,
    ) -> bool {
        if !self.has_resumed {
            self.has_reported.insert(report.machine.clone(), true);
            for neighbour in &report.neighbours {
                self.has_reported.entry(neighbour.clone()).or_default();
            }
        }
        let partitions = report.position.iter().flat_map(|position| &position.partitions);
        for (end, reported) in self.standby_ends.iter_mut().zip(partitions) {
            *end = reported.archive_end.max(*end);
        }
        // A machine without a cut has nothing that the ledger could have lost.
        let Some(position) = &report.position else { return false };
        self.standby_heard_at.get_or_insert(now);
        let has_passed_with_less =
            |(partition, epoch, end): (PartitionId, Epoch, ArchiveOffset)| {
                let theirs = position.partitions.get(partition.index());
                epoch > position.epoch && theirs.is_some_and(|theirs| theirs.archive_end > end)
            };
        if !self.has_resumed && own.any(has_passed_with_less) {
            return true;
        } else if report.stopped != Some(StandbyStop::OtherHistory) {
            self.first_to_stop.take_if(|first| *first == report.machine);
            return false;
        }
        let is_awaited =
            self.ready_since.is_some() && self.standby_wait(now) == Some(StandbyWait::Ahead);
        *self.first_to_stop.get_or_insert_with(|| report.machine.clone()) != report.machine
            || is_awaited
    }

    /// Whether the standby may be given a new cut. An empty machine would otherwise copy the ledger as it is now, and then
    /// confirm it, while the machines that have the lost transfers are down.
    pub fn gives_cuts(&self, now: Time) -> bool {
        self.standby_heard_at.is_some() || self.standby_wait(now).is_none()
    }

    /// The ledger has all that a cursor of this member has passed. The member may have other followers, which are
    /// further on and come back with this one, so those get some time too.
    pub fn hear_follower(&mut self, member: MemberId, now: Time) {
        if let Some(has_followed @ false) = self.has_followed.get_mut(&member) {
            (*has_followed, self.follower_heard_at) = (true, Some(now));
        }
    }

    /// What this node tells its peers while it waits, given the ends of its own archives.
    pub fn not_yet(&self, ends: Vec<(PartitionId, ArchiveOffset)>) -> Resumed {
        Resumed::NotYet { ends, has_followed: self.has_followed.clone() }
    }

    /// Takes the word of a peer, or of this node's own replicas.
    pub fn hear(&mut self, from: NodeId, resumed: &Resumed, now: Time) {
        match resumed {
            Resumed::Yes => self.has_resumed = true,
            Resumed::NotYet { ends, has_followed } => {
                for &(partition, reported) in ends {
                    self.has_spoken = self.has_spoken.with(from);
                    self.raise_end(partition, reported);
                }
                for (&member, &has_followed) in has_followed {
                    self.has_followed.entry(member).or_default();
                    if has_followed {
                        self.hear_follower(member, now);
                    }
                }
            }
        }
    }

    fn raise_end(&mut self, partition: PartitionId, to: ArchiveOffset) {
        if let Some(end) = self.ends.get_mut(partition.index()) {
            *end = to.max(*end);
        }
    }

    pub fn review(&mut self, facts: Facts, now: Time) {
        self.ready_since = self.ready_since.or(facts.is_ready.then_some(now));
        let has_given_no_cursor = facts.has_given_no_cursor || self.facts.has_given_no_cursor;
        self.facts = Facts { has_given_no_cursor, ..facts };
        self.has_resumed |= self.ready_since.is_some() && self.service(now) == Service::Full;
    }

    pub fn service(&self, now: Time) -> Service {
        let is_recent = |since: Time| now < since + self.await_followers_for;
        let awaits_peers = |since| is_recent(since) && !self.has_spoken.covers(self.facts.running);
        let awaits_followers = !self.await_followers_for.is_zero()
            && (self.ready_since.is_none_or(awaits_peers)
                || self.follower_heard_at.is_some_and(is_recent));
        let has_outsider = self.has_standby || !self.has_followed.is_empty();
        match self.standby_wait(now) {
            _ if self.has_resumed => Service::Full,
            // The peers hear of this refusal, and their polls then leave it to this module to get an outsider's word.
            _ if has_outsider && !self.facts.is_led => Service::FeedsOnly,
            _ if self.silent_members().next().is_some() => Service::FeedsOnly,
            Some(StandbyWait::Unheard | StandbyWait::Ahead) => Service::FeedsOnly,
            Some(StandbyWait::BeingHeard) => Service::FeedsFirst,
            None if awaits_followers => Service::FeedsFirst,
            None => Service::Full,
        }
    }

    fn standby_wait(&self, now: Time) -> Option<StandbyWait> {
        let is_ahead =
            || self.standby_ends.iter().zip(&self.ends).any(|(theirs, ours)| theirs > ours);
        match self.standby_heard_at {
            _ if self.has_resumed || !self.has_standby => None,
            None => (!self.facts.is_vouched_for).then_some(StandbyWait::Unheard),
            Some(_) if is_ahead() => Some(StandbyWait::Ahead),
            Some(at) if now < at + HEAR_STANDBY_FOR => Some(StandbyWait::BeingHeard),
            Some(_) if self.facts.is_vouched_for => None,
            Some(_) => self.silent_machines().next().map(|_| StandbyWait::Unheard),
        }
    }

    fn silent_machines(&self) -> impl Iterator<Item = &str> {
        self.has_reported.iter().filter(|(_, has)| !**has).map(|(name, _)| name.as_str())
    }

    fn silent_members(&self) -> impl Iterator<Item = MemberId> {
        let Facts { is_vouched_for, has_given_no_cursor, .. } = self.facts;
        let is_awaited = !self.has_resumed && !is_vouched_for && !has_given_no_cursor;
        self.has_followed.iter().filter(move |(_, has)| is_awaited && !**has).map(|(&it, _)| it)
    }

    pub fn add_to(&self, status: &mut Status, serves_feeds: bool, now: Time) {
        self.add_standby_to(status, now);
        let silent = Vec::from_iter(self.silent_members().map(|it| format!("member {it}")));
        if !silent.is_empty() {
            status.make_unavailable(format!(
                "{} to follow the feed with a cursor from before every node restarted. Have the follower started, \
                 or {VOUCH}",
                silent.join(" and ")
            ));
            status.admits_followers = serves_feeds;
        }
    }

    fn add_standby_to(&self, status: &mut Status, now: Time) {
        let awaited = match self.standby_wait(now) {
            Some(StandbyWait::Unheard) => {
                let silent = Vec::from_iter(self.silent_machines()).join(", ");
                let silent = if silent.is_empty() { "any of its machines that has a cut" } else { &silent };
                format!(
                    "the standby to say what it has, because every node has restarted, and has not heard from \
                     {silent}. Start them or repair their link, or {VOUCH}"
                )
            }
            Some(StandbyWait::Ahead) => {
                "the ledger to replay as much as the standby has. If it cannot, the standby will stop it".into()
            }
            Some(StandbyWait::BeingHeard) | None => return,
        };
        status.make_unavailable(awaited);
    }
}
