//! Which nodes or which site to remove, given the reports of the live data nodes.

use std::time::Duration;

use super::gauge::LATE_FROM;
use super::report::{Excess, Part, Report};
use crate::topology::voters::NodeSet;
use crate::topology::{NodeId, Site};

/// A removal must promise to shorten the delay by this factor.
pub const GAIN_MIN: u64 = 3;
/// A shorter mean delay may be what is left of a hiccup.
const NOTICEABLE_US: u64 = 5_000;
/// The parts whose delays no other node can cause, other than a whole site.
const CAUSES: &[Part] = &[Part::Stalls, Part::Disk, Part::Network, Part::Link];
/// The parts that a site needs to serve alone.
const LOCAL: &[Part] = &[Part::Stalls, Part::Disk, Part::Network];

/// A live data node, as far as the judgement is concerned.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub node: NodeId,
    pub site: Site,
    pub report: Report,
    pub leads: bool,
    pub is_sidelined: bool,
    /// Whether its site lacks the grant, so that no commit waits for it.
    pub is_excluded: bool,
    /// Whether it has been heard a moment ago. Otherwise its report may hide a stall.
    pub is_current: bool,
}

impl Member {
    fn is_judged(&self) -> bool {
        !self.is_excluded && !self.report.is_catching_up
    }

    /// Whether none of its own parts reaches the threshold for evicting a site.
    fn is_under(&self, threshold: Duration) -> bool {
        LOCAL.iter().all(|&part| u128::from(self.report[part].peak_ms) < threshold.as_millis())
    }

    /// The greatest mean delay among `parts`.
    fn delay(&self, parts: &[Part]) -> u64 {
        parts.iter().map(|&part| self.report[part].mean_us).max().unwrap_or(0).into()
    }

    /// The greatest mean delay among those of `parts` that are slow, if any is.
    fn slowness(&self, parts: &[Part]) -> Option<u64> {
        let readings = parts.iter().map(|&part| self.report[part]);
        readings.filter(|it| it.is_slow).map(|it| u64::from(it.mean_us)).max()
    }
}

/// The mean delay that the load alone could cause on any of these nodes. One of them may be busy only
/// because it leads, so the second busiest counts. A site that serves alone may have only one or two
/// nodes to compare with. Then the busiest counts, unless it leads and there is another.
fn delay_from_load<'a>(members: impl Iterator<Item = &'a Member>) -> u64 {
    let mut delays: Vec<_> = members.map(|it| (it.report.busy_us, it.leads)).collect();
    delays.sort_unstable();
    match delays[..] {
        [] => 0,
        [(busiest, _)] | [_, (busiest, false)] => busiest.into(),
        [.., (second, _), _] => second.into(),
    }
}

/// The length of the stalls that most nodes keep having, which is zero unless their machines are starved.
pub fn shared_stall(reports: impl Iterator<Item = Report>) -> Duration {
    let readings = reports.map(|it| it[Part::Stalls]);
    let mut peaks: Vec<_> = readings.map(|it| if it.is_slow { it.peak_ms } else { 0 }).collect();
    peaks.sort_unstable();
    Duration::from_millis(peaks.iter().nth_back(peaks.len() / 2).map_or(0, |&it| it.into()))
}

/// Whether the node's execution lags by far more than the load explains.
pub fn is_far_behind(members: &[Member], node: NodeId) -> bool {
    let own = members.iter().find(|it| it.node == node);
    let others = members.iter().filter(|it| it.node != node && it.is_judged());
    own.and_then(|it| it.slowness(&[Part::Execution])) >= Some(GAIN_MIN * delay_from_load(others))
}

/// The nodes whose disks are late on average, and far slower than any part of the others, which are at least as
/// many. No load explains that for long, as every node writes about the same.
pub fn slow_disks(members: &[Member]) -> NodeSet {
    // The mean outlasts the fresh start that follows each removal.
    let disk = |it: &Member| it.delay(&[Part::Disk]);
    let mut ranked: Vec<_> = members.iter().filter(|it| it.is_judged()).collect();
    ranked.sort_by_key(|it| std::cmp::Reverse(disk(it)));
    let stand_out = |&count: &usize| {
        let rest = ranked[count..].iter().map(|it| GAIN_MIN * it.delay(CAUSES));
        disk(ranked[count - 1]) >= rest.fold(LATE_FROM.as_micros() as u64, u64::max)
    };
    let count = (1..=ranked.len() / 2).rfind(stand_out).unwrap_or(0);
    ranked[..count].iter().map(|it| it.node).collect()
}

/// How many nodes may be sidelined. The rest must be the majority, or they prove nothing.
pub fn sidelined_max(members: &[Member]) -> usize {
    (members.iter().filter(|it| it.is_judged()).count().saturating_sub(1) / 2).max(1)
}

/// The fewest slow nodes without which the rest are far faster, the slowest first. Nodes that are
/// already sidelined are left out, except for `me`.
pub fn suspects(members: &[Member], me: NodeId) -> Vec<NodeId> {
    let causes = if members.iter().any(|it| it.is_excluded) { LOCAL } else { CAUSES };
    // Execution also falls behind if a peer is slow to pass something on, so it is looked at last.
    let with_execution = &[causes, &[Part::Execution]].concat();
    let (mut others_out, mut judged) = (0, Vec::new());
    for member in members.iter().filter(|it| it.is_judged()) {
        if member.is_sidelined && member.node != me {
            others_out += usize::from(member.slowness(with_execution).is_some());
        } else {
            judged.push(member);
        }
    }
    let room = sidelined_max(members).saturating_sub(others_out);
    let by = |parts| {
        let mut ranked = judged.clone();
        ranked.sort_by_key(|it| (std::cmp::Reverse(it.slowness(parts)), it.node));
        let stands_out = |&count: &usize| {
            let (slowness, rest) = (ranked[count - 1].slowness(parts), &ranked[count..]);
            let is_far_shorter = |delay| Some(GAIN_MIN * delay) <= slowness;
            rest.iter().all(|it| it.is_current && is_far_shorter(it.delay(parts)))
                && is_far_shorter(delay_from_load(rest.iter().copied()))
        };
        let count = (1..ranked.len().min(room + 1)).find(stands_out)?;
        Some(ranked[..count].iter().map(|it| it.node).collect())
    };
    by(causes).or_else(|| by(with_execution)).unwrap_or_default()
}

/// Whether `site` holds commits up beyond the threshold, or would if it voted, and the other would
/// be far faster alone. Its calls would then wait for the witness, which is `to_witness` away.
pub fn is_too_slow(
    members: &[Member],
    site: Site,
    to_witness: Duration,
    threshold: Duration,
) -> bool {
    let at = |site| members.iter().filter(move |it| it.site == site);
    let is_link_late = is_link_late(members);
    let flaps = is_link_late && members.iter().any(|it| it.report.link_flaps);
    // A change of leader takes several writes, so it stops commits for long even on disks that are under the threshold.
    let is_under = |it: &&Member| it.is_under(threshold);
    let is_over = |site| at(site).filter(|it| it.is_current).filter(is_under).count() < 2;
    // Early in a stall that both sites share, the one that met it first has by far the greater mean.
    let is_site_late = second_best(members, site) >= Some(NOTICEABLE_US)
        && is_over(site)
        && !is_over(site.other());
    let do_both_serve = members.iter().all(|it| !it.is_excluded);
    let could_vote = at(site).filter(|it| it.report.commits < Excess::StayOver).count() >= 2;
    // Commits also stop for the failure of one node, which the failure detector mends at less cost. So a
    // short wait suffices only if there is another sign of its cause.
    let suffices = match flaps {
        true => Excess::Over,
        false if is_link_late && do_both_serve => Excess::Stopped,
        false if is_site_late && do_both_serve => Excess::StoppedInAStream,
        false => Excess::StayOver,
    };
    let is_evidence = |it: &&Member| match it.is_excluded {
        true => it.report.commits >= suffices && (flaps || !could_vote),
        // The holder's commits wait for the witness, so by themselves they say nothing about the other site.
        false if !do_both_serve && it.site != site && !is_link_late => false,
        // A transfer of leadership takes several writes, and mends nothing if the leader's whole site is late.
        false => {
            it.report.commits >= suffices
                && it.leads
                && (!it.is_sidelined || is_site_late && it.site == site)
        }
    };
    let readings = members.iter().filter(is_evidence).flat_map(|it| {
        [Part::Commits, Part::Link].map(|part| (it.report[part].mean_us, it.report[part].peak_ms))
    });
    let (Some((mean_us, peak_ms)), Some(alone)) =
        (readings.max(), delay_alone(members, site.other()))
    else {
        return false;
    };
    let is_far_shorter = |delay: u64| GAIN_MIN * delay <= mean_us.into();
    // An overload slows the leaders down first, and would do the same to the other site's.
    let is_the_sites_fault =
        second_best(members, site).is_some_and(|it| GAIN_MIN * alone < it && !is_far_shorter(it));
    // A commit can take several slow writes, so its length alone does not clear the other site's disks.
    let is_other_slower = |own| alone >= NOTICEABLE_US && GAIN_MIN * own < alone;
    let is_the_links_fault =
        delay_alone(members, site).is_none_or(|own| is_far_shorter(own) && !is_other_slower(own));
    (is_the_sites_fault || is_the_links_fault)
        && is_far_shorter(alone.max(delay_from_load(at(site.other()))))
        && 2 * to_witness < Duration::from_millis(peak_ms.into())
}

/// One node's connections are not the link, and a site whose machines stall is silent over any link.
pub fn is_link_late(members: &[Member]) -> bool {
    let runs = |it: &&Member| it.is_current && it.report[Part::Stalls].peak_ms == 0;
    let running_at = |site| members.iter().filter(runs).filter(|it| it.site == site).count();
    members.iter().filter(|it| it.report[Part::Link].peak_ms > 0).count() >= 2
        && Site::BOTH.into_iter().all(|site| running_at(site) >= 2)
}

/// Whether two disks of one site hold commits up for longer than a steady link does. That may be a stall which passes.
pub fn do_disks_outweigh_the_link(members: &[Member]) -> bool {
    let link = members.iter().map(|it| it.report[Part::Link].peak_ms).max().unwrap_or(0);
    let slower = || members.iter().filter(|it| it.report[Part::Disk].peak_ms > link);
    members.iter().all(|it| !it.report.link_flaps)
        && Site::BOTH.into_iter().any(|site| slower().filter(|it| it.site == site).count() >= 2)
}

/// Whether the link is more than slow: it falls silent, or its round trips are twice the threshold. A failover
/// is then near anyway, and would cost a longer pause than an eviction.
pub fn is_link_failing(members: &[Member], threshold: Duration) -> bool {
    let fails = |Member { report, .. }: &Member| {
        report.link_flaps
            || matches!(report.commits, Excess::Stopped | Excess::StoppedInAStream)
            || Duration::from_millis(report[Part::Link].peak_ms.into()) >= 2 * threshold
    };
    is_link_late(members) && members.iter().any(fails)
}

/// Whether one of the site's nodes is under the threshold and far faster than its slowest, and so could take
/// over a vote.
pub fn has_a_fast_node(members: &[Member], site: Site, threshold: Duration) -> bool {
    let own = members.iter().filter(|it| it.site == site && it.is_current && it.is_judged());
    let best = own.clone().filter(|it| it.is_under(threshold)).map(|it| it.delay(CAUSES)).min();
    let extremes = best.zip(own.map(|it| it.delay(CAUSES)).max());
    extremes.is_some_and(|(best, worst)| worst >= NOTICEABLE_US && GAIN_MIN * best < worst)
}

/// The mean delay that the site would have by itself. It needs its leaders, and two of its nodes that
/// are current.
fn delay_alone(members: &[Member], site: Site) -> Option<u64> {
    let own = members.iter().filter(|it| it.site == site);
    let leaders = own.filter(|it| it.leads && !it.is_sidelined).map(|it| it.delay(LOCAL));
    Some(leaders.fold(second_best(members, site)?, u64::max))
}

fn second_best(members: &[Member], site: Site) -> Option<u64> {
    let own = members.iter().filter(|it| it.site == site && it.is_current);
    let mut delays: Vec<_> = own.map(|it| it.delay(LOCAL)).collect();
    delays.sort_unstable();
    delays.get(1).copied()
}

/// Whether every disk of the site, and none of the other's, has lately reached the threshold for an eviction.
pub fn are_all_disks_over(members: &[Member], site: Site, threshold: Duration) -> bool {
    let is_over = |it: &Member| u128::from(it.report[Part::Disk].peak_ms) >= threshold.as_millis();
    members.iter().all(|it| is_over(it) == (it.site == site))
}

/// Whether both sites are slow by themselves, and neither is far faster than the other.
pub fn are_both_sites_slow(members: &[Member]) -> bool {
    let is_slow = |site| members.iter().any(|it| it.site == site && it.slowness(LOCAL).is_some());
    let [a, b] = Site::BOTH.map(|site| delay_alone(members, site).filter(|_| is_slow(site)));
    a.zip(b).is_some_and(|(a, b)| a.max(b) < GAIN_MIN * a.min(b))
}

#[cfg(test)]
mod tests {
    use super::*;

    const THRESHOLD: Duration = Duration::from_millis(100);

    /// Six nodes, of which the first leads. Each delay is a node's number, its part and milliseconds.
    fn cluster(delays: &[(u8, Part, u16)]) -> Vec<Member> {
        let member = |node| {
            let own = delays.iter().filter(|it| it.0 == node);
            let mut report = own.fold(Report::default(), |all, it| all.with(it.1, it.2));
            if report[Part::Commits].peak_ms >= 100 {
                report.commits = Excess::StayOver;
            }
            Member {
                node: NodeId(node),
                site: if node <= 3 { Site::A } else { Site::B },
                report,
                leads: node == 1,
                is_sidelined: false,
                is_excluded: false,
                is_current: true,
            }
        };
        (1..=6).map(member).collect()
    }

    fn each(nodes: std::ops::RangeInclusive<u8>, part: Part, millis: u16) -> Vec<(u8, Part, u16)> {
        nodes.map(|node| (node, part, millis)).collect()
    }

    #[test]
    fn only_a_minority_that_is_far_slower_than_the_rest_is_suspected() {
        use Part::*;
        let and = |mut delays: Vec<_>, more| {
            delays.push(more);
            delays
        };
        let cases: [(_, _, &[u8]); 9] = [
            ("nothing is slow", vec![(2, Disk, 5)], &[]),
            ("one disk", vec![(2, Disk, 20), (4, Stalls, 2)], &[2]),
            ("two nodes", vec![(2, Disk, 20), (4, Stalls, 40)], &[4, 2]),
            ("a site's disks", each(4..=6, Disk, 50), &[]),
            ("the link", each(1..=6, Link, 50), &[]),
            ("the rest are little better", and(each(2..=6, Stalls, 10), (1, Stalls, 20)), &[]),
            ("one is far worse", and(each(1..=6, Disk, 30), (1, Execution, 900)), &[1]),
            ("others wait for it", and(each(5..=6, Execution, 90), (4, Stalls, 40)), &[4]),
            ("commits are nobody's own fault", vec![(1, Commits, 500)], &[]),
        ];
        for (case, delays, expected) in cases {
            let found: Vec<_> =
                suspects(&cluster(&delays), NodeId(1)).iter().map(|it| it.0).collect();
            assert_eq!(found, expected, "{case}");
        }
    }

    #[test]
    fn a_node_that_wakes_first_from_a_shared_stall_does_not_suspect_itself() {
        let mut members = cluster(&[(1, Part::Stalls, 300)]);
        members[3].is_current = false;
        assert_eq!(suspects(&members, NodeId(1)), []);
    }

    #[test]
    fn a_leader_that_falls_behind_is_suspected_only_if_the_rest_have_time_to_spare() {
        for (behind_ms, are_busy, is_suspected) in
            [(100, false, true), (100, true, false), (900, true, true)]
        {
            let mut members = cluster(&[(1, Part::Execution, behind_ms)]);
            members.iter_mut().for_each(|it| it.report.busy_us = 100_000 * u32::from(are_busy));
            assert_eq!(suspects(&members, NodeId(1)) == [NodeId(1)], is_suspected);
        }
    }

    #[test]
    fn a_busy_leader_does_not_excuse_a_slow_follower() {
        let mut members = cluster(&[(2, Part::Disk, 20), (2, Part::Execution, 200)]);
        members[0].report.busy_us = 100_000;
        assert_eq!(suspects(&members, NodeId(2)), [NodeId(2)]);
        assert!(is_far_behind(&members, NodeId(2)));
        members[4].report.busy_us = 100_000;
        assert_eq!(suspects(&members, NodeId(2)), []);
        assert!(!is_far_behind(&members, NodeId(2)));
    }

    #[test]
    fn an_overloaded_leader_gets_no_site_evicted() {
        let members =
            cluster(&[(1, Part::Commits, 300), (1, Part::Stalls, 150), (2, Part::Stalls, 40)]);
        assert!(!Site::BOTH.iter().any(|&site| is_too_slow(
            &members,
            site,
            Duration::ZERO,
            THRESHOLD
        )));
    }

    #[test]
    fn a_site_is_too_slow_only_if_commits_pass_the_threshold_and_the_other_would_be_far_faster() {
        use Part::*;
        // Each row has the commits' time, the disks' times in sites A and B, and the witness's distance.
        let cases = [
            ("under the threshold", 80, 0, 40, 10, [false, false]),
            ("site B's disks", 300, 0, 200, 10, [false, true]),
            ("site A's disks", 300, 200, 0, 10, [true, false]),
            ("site A's disks, for several writes", 3000, 800, 0, 10, [true, false]),
            ("all disks", 300, 200, 200, 10, [false, false]),
            ("site A is slow, and site B far slower", 1400, 300, 1400, 10, [false, true]),
            ("the link, so either would do", 300, 0, 0, 10, [true, true]),
            ("the witness is no nearer", 300, 0, 0, 200, [false, false]),
        ];
        for (case, commits, a, b, witness, expected) in cases {
            let delays = [vec![(1, Commits, commits)], each(1..=3, Disk, a), each(4..=6, Disk, b)];
            let (members, witness) = (cluster(&delays.concat()), Duration::from_millis(witness));
            assert_eq!(
                Site::BOTH.map(|it| is_too_slow(&members, it, witness, THRESHOLD)),
                expected,
                "{case}"
            );
        }
    }
}
