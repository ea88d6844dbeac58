//! Restart recovery after a power loss from which one machine has not returned.
//!
//! A poll of all voters would wait for that machine, and one stalled log stops every transfer. So a
//! replica may instead poll all the other members of its group, including the learners and the
//! witness.
//!
//! While both sites serve, every committed entry is on three data replicas, and every leader has
//! the votes of three members. Two of those three answer the poll, so it is still right if one of
//! them has lost its disk. The absent member may be running. It cannot complete a quorum without a
//! member that answered, and `Replicator::compare_incarnation` then makes it drop the answers that
//! it had from before the power loss.
//!
//! The poll is wrong if both have lost the entry and no other member has it. It therefore gives up
//! at any sign that a disk has lost something, and the group then waits for the absent member.
//!
//! See "A power loss after which one machine stays down" in docs/design/replication.md.

use crate::cluster_view::ClusterView;
use crate::grant::Grant;
use crate::log_id::LogId;
use crate::replica_status::ReplicaStatus;
use crate::rules::Rule;
use crate::topology::group_config::GroupConfig;
use crate::topology::voters::NodeSet;
use crate::topology::{GroupId, NodeId};
use crate::tuning::Tuning;

/// How many terms a replica skips when it rejoins without one member's report. That member may have
/// been elected by two others whose disks have both lost their votes. No report would show its term,
/// and a second leader in that term would put different entries at the same positions.
pub const TERMS_SKIPPED: u64 = 1000;

/// Why a group cannot do without the members that have not reported.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum MustWait {
    /// It is not exactly one member that is absent.
    NotOneAbsent,
    /// Some data replica has had a leader since it started, so they did not all lose power.
    NoPowerLoss,
    /// A site may have been committing alone, with only two copies of each entry.
    SiteServedAlone,
    /// These members' disks are empty, or lack entries that they are known to have had.
    OldDisks(NodeSet),
    /// The witness or a replica knows of an entry that none of the reported logs has.
    LongerLog,
}

/// The vote floor that the live members' reports give, if they are enough.
pub fn poll_all_but_one(cluster: &ClusterView, group: GroupId) -> Result<LogId, MustWait> {
    let group_config = cluster.group_config(group);
    let reports = cluster.live_statuses(group_config.all(), group).collect::<Vec<_>>();
    floor_without_one(cluster.tuning(), group_config, cluster.grant(), &reports)
}

fn floor_without_one(
    tuning: &Tuning,
    group_config: &GroupConfig,
    grant: Grant,
    reports: &[(NodeId, &ReplicaStatus)],
) -> Result<LogId, MustWait> {
    let data = || reports.iter().filter(|(node, _)| group_config.data().has(*node)).map(|it| it.1);
    let newest = data().max_by_key(|status| (status.durable, status.committed));
    let newest = newest
        .filter(|_| reports.len() + 1 == group_config.all().len() as usize)
        .ok_or(MustWait::NotOneAbsent)?;

    // While any replica keeps running, the loss of two disks is survived however little they lose.
    if data().any(|status| status.has_had_leader) && tuning.keeps(Rule::AbsentAfterPowerLoss) {
        return Err(MustWait::NoPowerLoss);
    }
    // One old disk and the absent one could hold both copies of an entry that a site committed alone.
    let both_sites_serve = grant.holder().is_none()
        && newest.opened.is_none()
        && group_config.votes_in_both_sites(newest.voters);
    if !both_sites_serve && tuning.keeps(Rule::AbsentWithoutGrant) {
        return Err(MustWait::SiteServedAlone);
    }

    // Each replica is compared with what it once reported itself. The group's commit index would
    // prove nothing, because a slow replica is behind that with nothing lost.
    let recorded = |node| {
        let positions = data().filter_map(|status| status.peer_commits.of(group_config, node));
        positions.max().unwrap_or_default()
    };
    let is_old = |&&(node, status): &&(NodeId, &ReplicaStatus)| {
        status.durable <= LogId::ORIGIN || status.durable < recorded(node)
    };
    let old_disks: NodeSet = reports.iter().filter(is_old).map(|(node, _)| *node).collect();
    let known = group_config.data().iter().map(recorded).fold(group_config.changed_at, LogId::max);
    if tuning.keeps(Rule::AbsentWithoutOldDisks) {
        if !old_disks.is_empty() {
            return Err(MustWait::OldDisks(old_disks));
        }
        if known > newest.durable {
            return Err(MustWait::LongerLog);
        }
    }

    // A learner may have the only copy that is left of an entry that committed through the witness.
    let counts = |node| newest.possible_voters.has(node) || tuning.keeps(Rule::AbsentPollsLearners);
    let ends = reports.iter().filter(|(node, _)| counts(*node)).map(|(_, status)| status.durable);
    ends.max().filter(|&vote_floor| vote_floor <= newest.durable).ok_or(MustWait::LongerLog)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::Site;
    use crate::topology::voters::Voters;

    const A1: usize = 0;
    const A2: usize = 1;
    const A3: usize = 2;
    const B1: usize = 3;
    const B2: usize = 4;
    const WITNESS: usize = 6;

    fn at(index: u64) -> LogId {
        LogId { term: 2, index }
    }

    fn id(place: usize) -> NodeId {
        NodeId(place as u8 + 1)
    }

    fn set(places: &[usize]) -> NodeSet {
        places.iter().copied().map(id).collect()
    }

    /// A group after a power loss. Every log ends at index 10, and the witness is at index 8.
    struct Group {
        config: GroupConfig,
        grant: Grant,
        statuses: [ReplicaStatus; 7],
    }

    impl Group {
        fn new() -> Self {
            let sites = [0..3, 3..6].map(|site| site.map(id).collect());
            let config = GroupConfig::place(0, &sites, id(WITNESS));
            let (voters, possible_voters) =
                (Voters::simple(config.first_voters), config.first_voters);
            let mut statuses =
                [ReplicaStatus { durable: at(10), voters, possible_voters, ..Default::default() };
                    7];
            statuses[WITNESS] = ReplicaStatus { durable: at(8), ..Default::default() };
            Self { config, grant: Grant::default(), statuses }
        }

        fn end(&mut self, places: &[usize], index: u64) {
            places.iter().for_each(|&place| self.statuses[place].durable = at(index));
        }

        /// Makes b2 remember that this replica had committed through `index`.
        fn record(&mut self, place: usize, index: u64) {
            self.statuses[B2].peer_commits.raise(&self.config, id(place), at(index));
        }

        fn vote(&mut self, incoming: &[usize]) {
            self.statuses.iter_mut().for_each(|status| status.voters.incoming = set(incoming));
        }
    }

    #[test]
    fn a_group_does_without_one_member_only_after_a_power_loss_with_no_sign_of_an_old_disk() {
        use MustWait::*;
        type Case = (&'static str, &'static [usize], fn(&mut Group), Result<u64, MustWait>);
        let cases: [Case; 19] = [
            ("a voter is absent", &[A1], |_| {}, Ok(10)),
            ("the witness is absent", &[WITNESS], |_| {}, Ok(10)),
            ("a learner is absent too", &[A1, A3], |_| {}, Err(NotOneAbsent)),
            ("the witness is absent too", &[A1, WITNESS], |_| {}, Err(NotOneAbsent)),
            ("a learner has the longest log", &[A1], |it| it.end(&[A3], 12), Ok(12)),
            (
                "two voters were slow",
                &[A1],
                |it| {
                    it.end(&[A2, B2], 5);
                    it.record(B1, 10);
                    it.record(A2, 5);
                },
                Ok(10),
            ),
            (
                "a learner is being promoted",
                &[A1],
                |it| it.vote(&[A2, A3, B1, B2, WITNESS]),
                Ok(10),
            ),
            ("a replica has rejoined already", &[A1], |it| it.statuses[B1].rejoined = true, Ok(10)),
            (
                "one kept running",
                &[A1],
                |it| it.statuses[A3].has_had_leader = true,
                Err(NoPowerLoss),
            ),
            ("the grant is held", &[B1], |it| it.grant.released = false, Err(SiteServedAlone)),
            (
                "the newest log has opened a grant",
                &[A1],
                |it| {
                    it.end(&[A2], 11);
                    it.statuses[A2].opened = Some(Site::A);
                },
                Err(SiteServedAlone),
            ),
            ("the voters are shrinking", &[A1], |it| it.vote(&[A1, A2, A3]), Err(SiteServedAlone)),
            ("a voter has lost an entry", &[A1], |it| it.record(B1, 11), Err(OldDisks(set(&[B1])))),
            ("a learner has", &[A1], |it| it.record(A3, 11), Err(OldDisks(set(&[A3])))),
            (
                "a disk is empty",
                &[A1],
                |it| it.statuses[A2].durable = LogId::ORIGIN,
                Err(OldDisks(set(&[A2]))),
            ),
            (
                "the witness's disk is empty",
                &[A1],
                |it| it.statuses[WITNESS].durable = LogId::default(),
                Err(OldDisks(set(&[WITNESS]))),
            ),
            ("the absent one had committed more", &[A1], |it| it.record(A1, 11), Err(LongerLog)),
            ("the witness is ahead", &[A1], |it| it.end(&[WITNESS], 11), Err(LongerLog)),
            (
                "no log reaches the last move",
                &[A1],
                |it| it.config.changed_at = at(11),
                Err(LongerLog),
            ),
        ];
        for (case, absent, change, expected) in cases {
            let mut group = Group::new();
            change(&mut group);
            let present = (0..7).filter(|place| !absent.contains(place));
            let reports: Vec<_> = present.map(|it| (id(it), &group.statuses[it])).collect();
            let floor = floor_without_one(&Tuning::default(), &group.config, group.grant, &reports);
            assert_eq!(floor, expected.map(at), "{case}");
        }
    }
}
