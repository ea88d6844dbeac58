use super::*;

const RIGHT: u64 = 1_800_000_000_000;
const LEADER: NodeId = NodeId(0);

impl Clocks {
    /// Takes the reading of a clock that has never jumped.
    fn note(&mut self, node: NodeId, wall_clock: Timestamp, now: Time) {
        let reading = Reading {
            wall_clock,
            steady_clock: wall_clock,
            is_confirmed: false,
            is_synchronized: true,
            heard_at: now,
        };
        if node == LEADER {
            (self.own, self.steady) =
                (Some((node, reading)), Some(SteadyClock::new(wall_clock, now)));
        } else {
            self.readings.insert(node, reading);
            self.reported_after = now;
        }
    }

    fn expiry_time(&self, now: Time) -> Option<Timestamp> {
        Some(Self::expiry_time_by(self.entry_time(now)?, self.doubt_for_steps(now)))
    }
}

/// The first reading is the leader's.
fn clocks(readings: &[u64]) -> Clocks {
    let mut clocks = Clocks::default();
    for (node, &reading) in (0..).map(NodeId).zip(readings) {
        clocks.note(node, Timestamp(reading), Time::ZERO);
    }
    clocks
}

#[test]
fn a_late_report_for_an_earlier_process_is_not_taken_for_a_recent_one() {
    let (other, now, right) = (NodeId(1), Time::from_secs(1), Timestamp(RIGHT));
    let (mut earlier, mut peer) = (Clocks::new(1), Clocks::new(2));
    peer.receive(LEADER, earlier.report(other, right, now), now);
    let report = peer.report(LEADER, right, now);
    for (mut leader, is_taken) in [(earlier, true), (Clocks::new(3), false)] {
        leader.note(LEADER, right, now);
        leader.receive(other, report, now);
        assert_eq!(leader.are_enough(), is_taken);
    }
}

fn entry_time(readings: &[u64]) -> Option<u64> {
    clocks(readings).entry_time(Time::ZERO).map(|time| time.0)
}

#[test]
fn one_wrong_clock_moves_the_time_by_a_bounded_amount() {
    for (count, wrong) in (2..=6).flat_map(|count| (0..count).map(move |it| (count, it))) {
        let with = |reading| {
            let mut readings = vec![RIGHT; count];
            readings[wrong] = reading;
            entry_time(&readings).unwrap()
        };
        assert_eq!(with(u64::MAX), if wrong == 0 { RIGHT + LEAD_MAX_MS } else { RIGHT });
        // Of two clocks, nothing shows which is wrong, and the earlier is the safer.
        assert!(if count == 2 { with(0) <= LEAD_MAX_MS } else { with(0) == RIGHT });
    }
}

#[test]
fn the_only_two_clocks_leave_all_the_time_between_them_in_doubt() {
    let slow = RIGHT - 3_600_000;
    for readings in [[RIGHT, slow], [slow, RIGHT]] {
        let span = clocks(&readings).doubt(Time::ZERO).map(|it| (it.span.earliest, it.span.latest));
        assert_eq!(span, Some((Timestamp(slow), Timestamp(RIGHT))));
    }
    assert_eq!(clocks(&[RIGHT, RIGHT, slow]).doubt(Time::ZERO), None);
}

#[test]
fn a_jump_of_the_leaders_monotonic_clock_does_not_move_the_time() {
    let (mut clocks, jumped) = (clocks(&[RIGHT; 3]), Time::from_millis(800));
    clocks.note_own(LEADER, Timestamp(RIGHT), jumped);
    assert_eq!(clocks.entry_time(jumped), None);
    [1, 2].into_iter().for_each(|peer| clocks.note(NodeId(peer), Timestamp(RIGHT), jumped));
    assert_eq!(clocks.entry_time(jumped), Some(Timestamp(RIGHT)));
}

#[test]
fn a_cached_time_outlasts_neither_its_instant_nor_a_new_reading() {
    let (mut clocks, next) = (CachedClocks::new(clocks(&[RIGHT; 2])), Time::from_millis(1));
    assert_eq!(clocks.entry_time(Time::ZERO), Some(Timestamp(RIGHT)));
    assert_eq!(clocks.entry_time(next), Some(Timestamp(RIGHT + 1)));
    assert_eq!(clocks.doubt_for_steps(next), None);
    let slow = Timestamp(RIGHT - 3_600_000);
    clocks.note(NodeId(1), slow, next);
    assert_eq!(clocks.entry_time(next), Some(later(slow, LEAD_MAX_MS)));
    assert_eq!(clocks.expiry_time(next), Some(later(slow, LEAD_MAX_MS)));
    assert!(clocks.doubt_for_steps(next).is_some());
}

#[test]
fn a_jump_of_both_of_the_leaders_clocks_moves_the_time_by_a_bounded_amount() {
    for ms in [LEAD_MAX_MS, LEAD_MAX_MS + 1, 800] {
        let (mut clocks, jumped) = (clocks(&[RIGHT; 3]), Time::from_millis(ms));
        let bound = Some(Timestamp(RIGHT + LEAD_MAX_MS));
        clocks.note_own(LEADER, Timestamp(RIGHT + ms), jumped);
        assert_eq!(clocks.entry_time(jumped), bound.filter(|_| ms == LEAD_MAX_MS));
        [1, 2].into_iter().for_each(|peer| clocks.note(NodeId(peer), Timestamp(RIGHT), jumped));
        assert_eq!(clocks.entry_time(jumped), bound);
    }
}

#[test]
fn a_whole_site_with_fast_clocks_does_not_move_the_time_far() {
    let fast = RIGHT + 3_600_000;
    assert_eq!(entry_time(&[fast, fast, fast, RIGHT, RIGHT, RIGHT]), Some(RIGHT + LEAD_MAX_MS));
}

#[test]
fn a_node_warns_while_its_clock_stays_far_from_the_others() {
    let mut clocks = clocks(&[RIGHT, RIGHT, RIGHT]);
    let mut warns = |second: u64, lead_ms| {
        let now = Time::from_secs(second);
        clocks.note(LEADER, Timestamp(RIGHT + 1_000 * second + lead_ms), now);
        clocks.warn_of_skew(LEADER, now);
        clocks.has_warned
    };
    let leads = [(0, 2_000), (1, 0), (5, 2_000), (9, 2_000), (10, 2_000), (11, 900)];
    let warned = leads.map(|(second, lead_ms)| warns(second, lead_ms));
    assert_eq!(warned, [false, false, false, false, true, false]);
}

#[test]
fn a_leader_has_no_time_without_a_recent_reading_of_another_clock() {
    assert_eq!(entry_time(&[RIGHT]), None);
    let mut clocks = clocks(&[RIGHT, RIGHT]);
    let mut after = |ms| {
        let now = Time::from_millis(ms);
        clocks.note(LEADER, Timestamp(RIGHT + ms), now);
        clocks.expire(now);
        clocks.entry_time(now)
    };
    assert_eq!(after(200), Some(Timestamp(RIGHT + 200)));
    assert_eq!(after(201), None);
    assert_eq!(after(1_000), None);
}

#[test]
fn a_report_that_was_long_on_its_way_never_gives_an_early_time() {
    let (other, ms) = (NodeId(1), Time::from_millis);
    let right = |now: Time| later(Timestamp(RIGHT), now.as_millis() as u64);
    let (mut leader, mut peer) = (Clocks::new(1), Clocks::new(2));
    peer.receive(LEADER, leader.report(other, right(ms(0)), ms(0)), ms(90));
    leader.receive(other, peer.report(LEADER, right(ms(90)), ms(90)), ms(180));
    let times = [180, 290, 291, 380].map(ms).map(|now| {
        leader.note(LEADER, right(now), now);
        leader.entry_time(now)
    });
    assert_eq!(times, [Some(right(ms(180))), Some(right(ms(290))), None, None]);
}

const DAY: i64 = 86_400_000;
const STEP: Time = Time::from_millis(50);

fn delay(report: &mut ClockReport, round_trip: Time) {
    report.echo = report.echo.map(|(of, at)| (of, at - round_trip));
    report.wall_clock.0 -= round_trip.as_millis() as u64 / 2;
    report.steady_clock.0 -= round_trip.as_millis() as u64 / 2;
}

/// Nodes 0 to 2 are one site, and 3 to 5 the other.
struct Cluster {
    nodes: [Option<Clocks>; 6],
    /// How far each wall clock is ahead.
    leads_ms: [i64; 6],
    now: Time,
    /// The round trip between the sites.
    link: Time,
    /// The nodes whose reports it delays, and the round trip to the witness.
    behind_link: std::ops::Range<u8>,
    witness_link: Time,
    serves_alone: bool,
    /// How far the witness's clock is ahead, if it answers.
    witness_lead_ms: Option<i64>,
    witness: Clocks,
    /// How far the data nodes' monotonic clocks are ahead, and the witness's.
    gained_ms: i64,
    witness_gained_ms: i64,
}

impl Cluster {
    fn start(leads_ms: [i64; 6]) -> Self {
        let nodes = [(); 6].map(|()| Some(Clocks::new(1)));
        let mut cluster = Self {
            nodes,
            leads_ms,
            now: Time::from_secs(60),
            link: Time::ZERO,
            behind_link: 0..6,
            witness_link: Time::ZERO,
            serves_alone: false,
            witness_lead_ms: Some(0),
            witness: Clocks::new(1),
            gained_ms: 0,
            witness_gained_ms: 0,
        };
        cluster.run();
        cluster
    }

    fn true_time(&self) -> Timestamp {
        later(Timestamp(RIGHT), (self.now.as_millis() as i64 - self.gained_ms) as u64)
    }

    /// Runs for long enough that a stopped node's clock is forgotten.
    fn run(&mut self) {
        self.run_for(30);
    }

    fn run_for(&mut self, steps: usize) {
        for _ in 0..steps {
            self.now += STEP;
            let (now, right, mut reports) = (self.now, self.true_time(), Vec::new());
            for (me, clocks) in
                (0..6).zip(&mut self.nodes).filter_map(|(me, it)| Some((me, it.as_mut()?)))
            {
                let wall_clock =
                    Timestamp(right.0.saturating_add_signed(self.leads_ms[usize::from(me)]));
                let site = (0..6).filter(|it| it / 3 == me / 3).map(NodeId).collect();
                clocks.note_sites(site, !self.serves_alone);
                clocks.note_own(NodeId(me), wall_clock, now);
                clocks.expire(now);
                if let Some((question, lead)) = clocks.review(now).zip(self.witness_lead_ms) {
                    // Its clock seems to have had this error from the start.
                    let witness = &mut self.witness;
                    witness.steady = None;
                    let now = now.as_millis() as i64 - self.gained_ms + self.witness_gained_ms;
                    let now = Time::from_millis(now as u64);
                    witness.note_own(
                        NodeId(6),
                        Timestamp(right.0.saturating_add_signed(lead)),
                        now,
                    );
                    let mut answer = witness.answer(NodeId(me), question, now).unwrap();
                    delay(&mut answer, self.witness_link);
                    clocks.receive_answer(answer, self.now);
                }
                let peers = (0..6).filter(|&to| to != me);
                reports
                    .extend(peers.map(|to| (me, to, clocks.report(NodeId(to), wall_clock, now))));
            }
            for (from, to, mut report) in reports {
                if from / 3 != to / 3 && [from, to].iter().any(|it| self.behind_link.contains(it)) {
                    delay(&mut report, self.link);
                }
                self.nodes[usize::from(to)]
                    .iter_mut()
                    .for_each(|it| it.receive(NodeId(from), report, now));
            }
        }
    }

    /// Every node's time must be this far ahead, or up to 200 ms further.
    #[track_caller]
    fn expect(&mut self, lead_ms: i64, cause: Option<Cause>) {
        self.run();
        for clocks in self.nodes.iter().flatten() {
            let time = clocks.entry_time(self.now).expect("it has a time");
            let error = time.0 as i64 - self.true_time().0 as i64 - lead_ms;
            // A steady clock follows a wrong one by a few milliseconds.
            let least = -5 - self.link.as_millis() as i64 / 2;
            assert!((least..=210).contains(&error), "the time is off by {error} ms");
            assert_eq!(clocks.doubt(self.now).map(|it| it.cause), cause);
        }
    }
}

#[test]
fn one_sites_clocks_that_jump_either_way_move_no_time_even_if_they_are_the_most() {
    for lead in [DAY, -DAY] {
        let mut cluster = Cluster::start([0; 6]);
        let ledger_time = cluster.true_time();
        cluster.nodes.iter_mut().flatten().for_each(|it| it.note_ledger_time(ledger_time));
        (cluster.leads_ms, cluster.nodes[2]) = ([0, 0, 0, lead, lead, lead], None);
        cluster.expect(0, None);
    }
}

#[test]
fn sites_that_start_with_different_times_take_the_earlier_and_are_in_doubt_until_one_is_corrected()
{
    for (lead, link) in [(DAY, 0), (-DAY, 0), (DAY, 3_000)] {
        let mut cluster = Cluster::start([0, 0, 0, lead, lead, lead]);
        (cluster.nodes[2], cluster.link) = (None, Time::from_millis(link));
        cluster.expect(lead.min(0), Some(Cause::SitesDisagree));
        (cluster.leads_ms, cluster.link) = ([0; 6], Time::ZERO);
        cluster.expect(0, None);
    }
}

#[test]
fn a_slow_link_alone_causes_no_doubt() {
    let mut cluster = Cluster::start([0; 6]);
    cluster.link = Time::from_secs(5);
    cluster.expect(0, None);
}

#[test]
fn a_site_that_is_cut_off_has_a_time_only_once_it_serves_alone() {
    let mut cluster = Cluster::start([0; 6]);
    cluster.nodes[..3].fill_with(|| None);
    cluster.run();
    assert!(cluster.nodes.iter().flatten().all(|it| it.entry_time(cluster.now).is_none()));
    cluster.serves_alone = true;
    cluster.expect(0, None);
}

#[test]
fn a_jump_of_every_clock_counts_only_once_two_nodes_have_started_with_it() {
    for lead in [DAY, -DAY] {
        let mut cluster = Cluster::start([0; 6]);
        for (leads_ms, restarted, cause) in [
            (lead, None, Some(Cause::ClocksJumped)),
            (0, None, None),
            (lead, Some(0), Some(Cause::ClocksJumped)),
        ] {
            cluster.leads_ms = [leads_ms; 6];
            restarted.into_iter().for_each(|it: usize| cluster.nodes[it] = Some(Clocks::new(2)));
            cluster.expect(leads_ms.min(0), cause);
        }
        cluster.nodes[4] = Some(Clocks::new(2));
        cluster.expect(lead, None);
    }
}

#[test]
fn a_ledger_that_is_ahead_of_the_clocks_is_in_doubt_and_shows_in_their_offsets() {
    let mut cluster = Cluster::start([0; 6]);
    let ahead = later(cluster.true_time(), 60_000);
    cluster.nodes.iter_mut().flatten().for_each(|it| it.note_ledger_time(ahead));
    cluster.expect(0, Some(Cause::LedgerIsAhead));
    assert!(
        cluster.nodes[0].as_ref().unwrap().offset_ms(NodeId(1), cluster.now).unwrap() < -50_000
    );
}

#[test]
fn small_jumps_of_the_leaders_monotonic_clock_do_not_add_up() {
    let mut clocks = clocks(&[RIGHT; 5]);
    for now in [190, 380, 570, 760].map(Time::from_millis) {
        clocks.note_own(LEADER, Timestamp(RIGHT), now);
        assert!(clocks.entry_time(now) <= Some(Timestamp(RIGHT + LEAD_MAX_MS)));
        clocks.note(NodeId(1), Timestamp(RIGHT), now);
        assert!(clocks.entry_time(now).unwrap() <= Timestamp(RIGHT + LEAD_MAX_MS));
    }
}

#[test]
fn a_pause_in_which_the_monotonic_clock_stands_still_gives_no_early_time() {
    let (mut leader, mut peer, now) = (clocks(&[RIGHT; 2]), Clocks::new(2), Time::ZERO);
    let mut exchange = |leader: &mut Clocks, time| {
        peer.receive(LEADER, leader.report(NodeId(1), Timestamp(time), now), now);
        peer.report(LEADER, Timestamp(time), now)
    };
    let (waiting, woken) = (exchange(&mut leader, RIGHT), RIGHT + 60_000);
    leader.note_own(LEADER, Timestamp(woken), now);
    leader.receive(NodeId(1), waiting, now);
    assert_eq!(leader.entry_time(now), None);
    let fresh = exchange(&mut leader, woken);
    leader.receive(NodeId(1), fresh, now);
    leader.note_own(LEADER, Timestamp(woken), now);
    assert_eq!(leader.entry_time(now), Some(Timestamp(woken)));
}

impl Cluster {
    /// Nodes 3 to 5 start with clocks that are this far ahead, and serve alone.
    fn start_alone(lead_ms: i64) -> Self {
        let mut cluster = Self::start([0, 0, 0, lead_ms, lead_ms, lead_ms]);
        cluster.nodes = [0, 1, 2, 3, 4, 5].map(|it| (it >= 3).then(|| Clocks::new(2)));
        Self { serves_alone: true, ..cluster }
    }
}

#[test]
fn one_slow_clock_that_is_all_that_is_heard_of_its_site_delays_nothing() {
    for mut cluster in [Cluster::start([0; 6]), Cluster::start_alone(0)] {
        cluster.nodes[..3].fill_with(|| None);
        (cluster.nodes[0], cluster.leads_ms[0]) = (Some(Clocks::new(2)), -5_000);
        cluster.expect(0, None);
        // The same readings, if it is the one clock that is right.
        cluster.witness_lead_ms = Some(-5_000);
        cluster.expect(-5_000, Some(Cause::SitesDisagree));
    }
}

#[test]
fn a_site_that_started_with_fast_clocks_does_not_take_the_time_along_once_it_serves_alone() {
    let mut cluster = Cluster::start([0, 0, 0, DAY, DAY, DAY]);
    cluster.nodes[..3].fill_with(|| None);
    cluster.serves_alone = true;
    cluster.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn a_site_that_starts_alone_with_wrong_clocks_is_in_doubt_until_they_are_corrected() {
    for lead in [DAY, -DAY] {
        let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start_alone(lead) };
        cluster.run();
        assert!(cluster.nodes.iter().flatten().all(|it| it.entry_time(cluster.now).is_none()));
        cluster.witness_lead_ms = Some(0);
        cluster.expect(lead.min(0), Some(Cause::SitesDisagree));
        cluster.leads_ms = [0; 6];
        cluster.expect(0, None);
    }
}

#[test]
fn a_wrong_clock_at_the_witness_delays_nothing_once_the_sites_have_agreed() {
    for lead in [DAY, -DAY] {
        let mut cluster = Cluster::start([0; 6]);
        cluster.nodes[..3].fill_with(|| None);
        (cluster.serves_alone, cluster.witness_lead_ms) = (true, Some(lead));
        for restarted in 3..6 {
            cluster.nodes[restarted] = Some(Clocks::new(2));
            cluster.expect(0, None);
        }
    }
}

#[test]
fn nodes_that_all_start_behind_the_ledger_and_the_witness_are_in_doubt_until_they_are_corrected() {
    let mut cluster = Cluster::start([-DAY; 6]);
    let stopped_at = cluster.true_time();
    cluster.nodes.iter_mut().flatten().for_each(|it| it.note_ledger_time(stopped_at));
    cluster.expect(-DAY, Some(Cause::SitesDisagree));
    cluster.leads_ms = [0; 6];
    cluster.expect(0, None);
}

#[test]
fn small_jumps_of_every_clock_neither_take_the_time_along_nor_add_up() {
    for step in [600, 1_900] {
        let mut cluster = Cluster::start([0; 6]);
        for lead in [step, 2 * step, 3 * step] {
            cluster.leads_ms = [lead; 6];
            cluster.expect(0, (lead > 1_000).then_some(Cause::ClocksJumped));
        }
    }
}

#[test]
fn clocks_that_have_jumped_far_do_not_drag_the_time_along_however_long_they_stay() {
    let mut cluster = Cluster::start([0; 6]);
    cluster.leads_ms = [DAY; 6];
    (0..200).for_each(|_| cluster.run());
    cluster.expect(0, Some(Cause::ClocksJumped));
}

#[test]
fn clocks_that_all_start_wrong_and_are_then_set_right_give_the_right_time_or_leave_it_in_doubt() {
    for (one, other) in [(4_000, 8_000), (-30_000, -60_000)] {
        let mut cluster = Cluster::start([one, one, one, other, other, other]);
        cluster.witness_lead_ms = None;
        cluster.run();
        cluster.leads_ms = [0; 6];
        cluster.expect(other.min(0), Some(Cause::ClocksJumped));
        let doubt = cluster.nodes[0].as_ref().unwrap().doubt(cluster.now).unwrap();
        assert!(doubt.span.latest >= cluster.true_time());
        cluster.witness_lead_ms = Some(0);
        cluster.expect(0, None);
    }
}

#[test]
fn in_a_lone_site_one_restarted_node_confirms_no_jump_while_the_third_is_silent() {
    let mut cluster = Cluster::start_alone(0);
    cluster.run();
    (cluster.leads_ms, cluster.nodes[5]) = ([DAY; 6], Some(Clocks::new(3)));
    cluster.run();
    (cluster.nodes[4], cluster.witness_lead_ms) = (None, None);
    cluster.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn a_lone_sites_fast_clocks_need_the_witness_also_if_they_differ_from_each_other() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start_alone(DAY) };
    (cluster.leads_ms[4], cluster.nodes[5]) = (DAY + 3_000, None);
    cluster.run();
    assert!(cluster.nodes.iter().flatten().all(|it| it.entry_time(cluster.now).is_none()));
}

#[test]
fn a_leap_second_at_the_witness_does_not_let_a_fast_site_take_the_time_along() {
    let mut cluster = Cluster { witness_lead_ms: Some(-1_000), ..Cluster::start_alone(DAY) };
    cluster.run();
    let ledger_time = later(cluster.true_time(), LEAD_MAX_MS);
    for clocks in cluster.nodes.iter_mut().flatten() {
        clocks.note_ledger_time(ledger_time);
        assert!(clocks.entry_time(cluster.now) <= Some(ledger_time));
    }
}

#[test]
fn a_small_step_of_every_clock_leaves_the_time_that_it_has_skipped_in_doubt() {
    let mut cluster = Cluster::restart_everything(-900, None);
    cluster.run();
    let doubt = |it: &Cluster| it.nodes[0].as_ref().unwrap().doubt_for_steps(it.now);
    assert_eq!(doubt(&cluster), None);
    cluster.leads_ms = [0; 6];
    cluster.run();
    assert_eq!(doubt(&cluster).map(|it| it.span.latest), Some(cluster.true_time()));
}

#[test]
fn a_site_that_started_slow_is_not_believed_against_one_right_clock_and_the_witness() {
    let mut cluster = Cluster::start([-5_000, -5_000, -5_000, 0, 0, 0]);
    cluster.nodes[4..].fill_with(|| None);
    cluster.run();
    cluster.expect(-5_000, Some(Cause::SitesDisagree));
    // The same readings, if it is the one clock that is wrong.
    cluster.witness_lead_ms = Some(-5_000);
    cluster.expect(-5_000, None);
}

#[test]
fn a_wrong_witness_delays_no_site_that_starts_alone() {
    for lead in [DAY, -60_000] {
        Cluster { witness_lead_ms: Some(lead), ..Cluster::start_alone(0) }.expect(0, None);
    }
}

#[test]
fn the_witness_confirms_no_time_that_the_other_site_has_since_contradicted() {
    let mut cluster = Cluster::start([DAY; 6]);
    cluster.leads_ms[..3].fill(0);
    cluster.nodes[..3].fill_with(|| Some(Clocks::new(2)));
    cluster.run();
    cluster.nodes[..3].fill_with(|| None);
    Cluster { serves_alone: true, ..cluster }.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn the_witnesss_word_for_a_clock_does_not_outlast_a_change_of_that_clock() {
    let mut cluster = Cluster::start_alone(0);
    cluster.run();
    (cluster.leads_ms, cluster.witness_lead_ms) = ([-DAY; 6], None);
    cluster.nodes[4..].fill_with(|| Some(Clocks::new(3)));
    cluster.run();
    cluster.witness_lead_ms = Some(0);
    cluster.expect(-DAY, Some(Cause::SitesDisagree));
}

#[test]
fn a_larger_site_that_starts_under_a_second_ahead_does_not_take_the_time_along() {
    let mut cluster = Cluster::start([0, 0, 0, 900, 900, 900]);
    for stopped in [2, 1] {
        cluster.nodes[stopped] = None;
        cluster.expect(0, None);
    }
}

#[test]
fn a_site_that_starts_under_a_second_behind_leaves_the_time_since_in_doubt() {
    let mut cluster = Cluster::start([0, 0, 0, -900, -900, -900]);
    for running in [3, 2, 1] {
        cluster.nodes[running..3].fill_with(|| None);
        cluster.expect(-900, None);
        for clocks in cluster.nodes.iter().flatten() {
            let latest = clocks.doubt_for_steps(cluster.now).map(|it| it.span.latest);
            assert_eq!(latest, Some(cluster.true_time()));
        }
    }
}

#[test]
fn one_right_clock_puts_a_slow_site_in_doubt_until_the_witness_is_heard() {
    let mut cluster = Cluster::start([0, 0, 0, -900, -900, -900]);
    cluster.nodes[1..3].fill_with(|| None);
    cluster.witness_lead_ms = None;
    cluster.run();
    assert!(cluster.nodes.iter().flatten().all(|it| it.doubt_for_steps(cluster.now).is_some()));
}

#[test]
fn a_small_jump_of_one_sites_clocks_moves_no_time_however_long_it_stays() {
    for lead in [-1_900, -1_000, -400, 400, 1_900] {
        let mut cluster = Cluster::start([0; 6]);
        (cluster.leads_ms, cluster.nodes[2]) = ([0, 0, 0, lead, lead, lead], None);
        cluster.witness_lead_ms = None;
        for _ in 0..200 {
            cluster.expect(0, None);
            let mut nodes = cluster.nodes.iter().flatten();
            assert_eq!(nodes.find_map(|it| it.doubt_for_steps(cluster.now)), None);
        }
    }
}

#[test]
fn a_small_jump_of_both_sites_clocks_is_not_followed_against_the_witness() {
    let mut cluster = Cluster::start([0; 6]);
    cluster.leads_ms = [900; 6];
    (0..300).for_each(|_| cluster.expect(0, None));
}

#[test]
fn a_small_correction_of_both_sites_clocks_counts_at_once_if_the_witness_agrees() {
    let mut cluster = Cluster::start([-900; 6]);
    cluster.leads_ms = [0; 6];
    cluster.expect(0, None);
}

#[test]
fn a_leap_second_on_every_clock_stops_no_hold_and_needs_no_operator() {
    let mut cluster = Cluster::start([0; 6]);
    let until_midnight_ms = DAY as u64 - cluster.true_time().0 % DAY as u64;
    cluster.now += Time::from_millis(until_midnight_ms) - 60 * STEP;
    cluster.run_for(60);
    (cluster.leads_ms, cluster.witness_lead_ms) = ([-1_000; 6], None);
    (0..600).for_each(|_| cluster.expect(-1_000, None));
    assert_eq!(cluster.nodes[0].as_ref().unwrap().doubt_for_steps(cluster.now), None);
}

impl Cluster {
    /// The sites have agreed, and nodes 3 to 5 then serve alone.
    fn left_alone() -> Self {
        let mut cluster = Self::start([0; 6]);
        cluster.nodes[..3].fill_with(|| None);
        Self { serves_alone: true, ..cluster }
    }

    /// Their wall clocks gain this much in each run. A time server that slews them takes the monotonic ones along.
    fn drift(&mut self, runs: usize, ms: i64, is_slewed: bool) {
        for _ in 0..runs {
            self.leads_ms[3..].iter_mut().for_each(|it| *it += ms);
            self.gained_ms += if is_slewed { ms } else { 0 };
            self.expect_no_wrong_outcome();
        }
    }

    /// No node may take a time for past that is over 200 ms ahead, or for future that is so far behind.
    #[track_caller]
    fn expect_no_wrong_outcome(&mut self) {
        self.run();
        for clocks in self.nodes.iter().flatten() {
            let Some(time) = clocks.entry_time(self.now) else { continue };
            let latest = clocks.doubt_for_steps(self.now).map_or(time, |it| it.span.latest);
            let error = self.true_time().clamp(time, latest).0 as i64 - self.true_time().0 as i64;
            assert!(error.abs() <= 210, "the time is off by {error} ms");
        }
    }
}

#[test]
fn a_lone_sites_drifting_clocks_decide_no_deadline_and_their_correction_needs_no_restart() {
    for (ms, is_slewed) in [(1, false), (-1, false), (20, true), (-20, true)] {
        let mut cluster = Cluster::left_alone();
        cluster.drift(1, 150 * i64::signum(ms), false);
        cluster.drift(400, ms, is_slewed);
        cluster.leads_ms = [0; 6];
        cluster.expect(0, None);
    }
}

#[test]
fn no_restart_lets_a_lone_sites_drift_begin_anew() {
    for (ms, restarted) in [10, -10].into_iter().flat_map(|ms| (0..=3).map(move |it| (ms, it))) {
        for runs in [7, 19, 30] {
            let mut cluster = Cluster::left_alone();
            for incarnation in 2..10 {
                cluster.drift(runs, ms, true);
                match restarted {
                    0 => cluster.witness = Clocks::new(incarnation),
                    _ => {
                        cluster.nodes[3..][..restarted].fill_with(|| Some(Clocks::new(incarnation)))
                    }
                }
            }
        }
    }
}

#[test]
fn a_lone_sites_drift_counts_also_while_the_witness_is_down() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::left_alone() };
    for ms in 0..500 {
        (cluster.leads_ms, cluster.gained_ms) = ([ms; 6], ms);
        cluster.run();
    }
    (cluster.witness, cluster.witness_lead_ms) = (Clocks::new(2), Some(0));
    cluster.expect_no_wrong_outcome();
}

/// To the site, the witness seems to have been suspended for most of the time between two answers.
#[test]
fn a_lone_site_whose_clocks_race_without_a_gap_decides_no_deadline() {
    let mut cluster = Cluster::left_alone();
    cluster.run();
    for _ in 0..75 {
        cluster.leads_ms[3..].iter_mut().for_each(|it| *it += 40);
        cluster.gained_ms += 40;
        cluster.run_for(1);
    }
    cluster.expect_no_wrong_outcome();
}

#[test]
fn a_lone_site_whose_machines_stood_still_with_both_clocks_lets_no_deadline_pass() {
    let mut cluster = Cluster::left_alone();
    cluster.run();
    cluster.drift(1, -30_000, true);
    cluster.expect(-30_000, Some(Cause::SitesDisagree));
}

#[test]
fn one_wrong_clock_of_the_witnesss_two_delays_no_lone_site_even_across_its_restart() {
    let mut cluster = Cluster::left_alone();
    for (lead, gained, restarts) in
        [(0, 5_000, false), (600, 5_000, false), (-DAY, -50_000, true), (DAY, 0, true)]
    {
        (cluster.witness_lead_ms, cluster.witness_gained_ms) = (Some(lead), gained);
        if restarts {
            cluster.witness = Clocks::new(lead as u64);
        }
        cluster.expect(0, None);
        assert!(cluster.nodes.iter().flatten().all(|it| it.doubt_for_steps(cluster.now).is_none()));
    }
}

#[test]
fn a_witness_that_is_far_off_and_drifts_puts_only_its_drift_in_doubt() {
    let mut cluster = Cluster::left_alone();
    for ms in (0..900).step_by(10) {
        (cluster.witness_lead_ms, cluster.witness_gained_ms) = (Some(DAY + ms), ms);
        cluster.expect(0, None);
    }
}

#[test]
fn a_witness_that_has_kept_running_puts_both_sites_in_doubt_if_they_restart_with_a_wrong_time() {
    for (lead, at_once) in [(DAY, 6), (-DAY, 6), (600, 6), (DAY, 3), (DAY, 1)] {
        let mut cluster = Cluster::start([0; 6]);
        for first in (0..6).step_by(at_once) {
            cluster.leads_ms[first..][..at_once].fill(lead);
            cluster.nodes[first..][..at_once].fill_with(|| Some(Clocks::new(2)));
            cluster.expect_no_wrong_outcome();
        }
        cluster.witness_lead_ms = None;
        cluster.expect(lead.min(0), (lead != 600).then_some(Cause::SitesDisagree));
        (cluster.leads_ms, cluster.witness_lead_ms) = ([0; 6], Some(0));
        cluster.expect(0, None);
    }
}

#[test]
fn sites_that_restart_to_correct_every_clock_wait_only_until_the_witness_is_corrected() {
    for restarts in [false, true] {
        let mut cluster = Cluster::restart_everything(-DAY, Some(-DAY));
        cluster.run();
        (cluster.leads_ms, cluster.nodes) = ([0; 6], [(); 6].map(|()| Some(Clocks::new(3))));
        cluster.expect(-DAY, Some(Cause::SitesDisagree));
        if restarts {
            cluster.witness = Clocks::new(3);
            cluster.expect(-DAY, Some(Cause::SitesDisagree));
        }
        cluster.witness_lead_ms = Some(0);
        cluster.expect(0, None);
    }
}

#[test]
fn a_witness_whose_clocks_go_wrong_delays_no_restart_of_both_sites() {
    for (gained, is_noticed) in [(0, false), (-30_000, true)] {
        let mut cluster = Cluster::start([0; 6]);
        (cluster.witness_lead_ms, cluster.witness_gained_ms) = (Some(-30_000), gained);
        if is_noticed {
            cluster.expect(0, None);
        }
        cluster.nodes.fill_with(|| Some(Clocks::new(2)));
        cluster.expect(0, None);
    }
}

#[test]
fn clocks_that_all_start_a_little_behind_and_are_set_right_give_the_right_time_in_the_end() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([-900; 6]) };
    cluster.run();
    cluster.leads_ms = [0; 6];
    (0..600).for_each(|_| cluster.expect_no_wrong_outcome());
    cluster.expect(0, None);
}

#[test]
fn a_witness_that_starts_with_the_time_of_the_last_stop_delays_nothing() {
    let (nodes, witness) = ([(); 6].map(|()| Some(Clocks::new(2))), Clocks::new(2));
    let mut cluster =
        Cluster { nodes, witness, witness_lead_ms: Some(-DAY), ..Cluster::start([0; 6]) };
    cluster.witness.note_synchronization(false);
    let stopped_at = Timestamp(cluster.true_time().0 - DAY as u64);
    cluster.nodes.iter_mut().flatten().for_each(|it| it.note_ledger_time(stopped_at));
    cluster.expect(0, None);
}

#[test]
fn slow_reports_neither_confirm_a_sites_wrong_clocks_nor_hide_prompt_ones() {
    for lead in [900, -900, 1_400] {
        for (behind_link, witness_lead_ms) in [(5..6, Some(0)), (0..6, Some(0)), (0..6, None)] {
            let cluster = Cluster::start([lead, lead, lead, 0, 0, 0]);
            let mut cluster =
                Cluster { link: Time::from_secs(3), behind_link, witness_lead_ms, ..cluster };
            cluster.expect_no_wrong_outcome();
            cluster.nodes[3..].fill_with(|| None);
            (cluster.serves_alone, cluster.witness_lead_ms) = (true, Some(0));
            for seconds in [3, 0] {
                cluster.witness_link = Time::from_secs(seconds);
                cluster.expect_no_wrong_outcome();
            }
            cluster.expect(lead.min(0), (lead > 1_100).then_some(Cause::SitesDisagree));
        }
    }
}

#[test]
fn a_site_that_has_heard_only_slow_reports_doubts_every_time_within_their_round_trip() {
    for lead_ms in [900, -900] {
        let witness_link = Time::from_secs(3);
        let mut cluster = Cluster { witness_link, ..Cluster::start_alone(lead_ms) };
        cluster.run();
        for clocks in cluster.nodes.iter().flatten() {
            let span = clocks.doubt_for_steps(cluster.now).expect("it has a doubt").span;
            assert!((span.earliest..=span.latest).contains(&cluster.true_time()));
        }
    }
    let mut confirmed = Cluster { link: Time::from_secs(3), ..Cluster::start([0; 6]) };
    confirmed.witness_lead_ms = None;
    confirmed.run();
    assert!(confirmed.nodes.iter().flatten().all(|it| it.doubt_for_steps(confirmed.now).is_none()));
}

impl Cluster {
    /// Every node's doubt must reach the true time, and none may end a hold over 200 ms before that.
    #[track_caller]
    fn expect_no_early_ending(&mut self) {
        self.run();
        let bound = later(self.true_time(), LEAD_MAX_MS + 10);
        for clocks in self.nodes.iter().flatten() {
            let time = clocks.expiry_time(self.now).expect("it has a time");
            assert!(time <= bound, "holds end {} ms early", time.0 - self.true_time().0);
            let passed = clocks.doubt_for_steps(self.now).map(|it| it.span.earliest);
            assert!(
                passed.or(clocks.entry_time(self.now)) <= Some(bound),
                "a deadline passes early"
            );
        }
    }

    fn doubts(&self) -> Vec<Doubt> {
        self.nodes.iter().flatten().filter_map(|it| it.doubt_for_steps(self.now)).collect()
    }
}

#[test]
fn a_fast_site_that_has_heard_only_slow_reports_ends_no_hold_and_no_deadline_early() {
    for lead_ms in [0, 900, 1_400] {
        let witness_link = Time::from_secs(3);
        let mut cluster = Cluster { witness_link, ..Cluster::start_alone(lead_ms) };
        cluster.expect_no_early_ending();
        // Another doubt must not hide this one.
        let ahead = later(cluster.true_time(), 60_000);
        cluster.nodes.iter_mut().flatten().for_each(|it| it.note_ledger_time(ahead));
        cluster.expect_no_early_ending();
    }
}

#[test]
fn a_small_jump_that_every_clock_takes_ends_no_hold_and_no_deadline_early() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([0; 6]) };
    for lead_ms in [900, 1_500] {
        cluster.leads_ms = [lead_ms; 6];
        (0..700).for_each(|_| cluster.expect_no_early_ending());
        // The clocks may be right, so new holds, and steps that are in time by those, must go on.
        cluster.expect(lead_ms, None);
        let doubts = cluster.doubts();
        assert_eq!(doubts.len(), 6);
        for doubt in doubts {
            assert!(doubt.is_reported() && doubt.cause == Cause::StepWasFollowed);
            assert_eq!(doubt.span.latest, later(cluster.true_time(), lead_ms as u64));
        }
    }
    cluster.leads_ms = [0; 6];
    (0..1_100).for_each(|_| cluster.expect_no_early_ending());
    assert_eq!(cluster.doubts(), []);
}

#[test]
fn one_clock_that_is_corrected_while_its_node_is_cut_off_leaves_no_doubt() {
    let mut cluster = Cluster::start([0; 6]);
    cluster.nodes[1..].fill_with(|| None);
    (cluster.nodes[0], cluster.leads_ms[0]) = (Some(Clocks::new(2)), -900);
    cluster.run();
    cluster.leads_ms[0] = 0;
    (0..700).for_each(|_| cluster.run());
    cluster.nodes[1..].fill_with(|| Some(Clocks::new(2)));
    cluster.expect(0, None);
    assert_eq!(cluster.doubts(), []);
}

#[test]
fn slow_reports_do_not_choose_between_the_only_two_prompt_clocks() {
    let mut cluster = Cluster::start([0, -900, 0, 0, 0, 0]);
    (cluster.nodes[2], cluster.link, cluster.witness_lead_ms) = (None, Time::from_secs(3), None);
    cluster.expect_no_wrong_outcome();
}

#[test]
fn a_slow_answer_of_the_witness_confirms_no_jump_back() {
    let mut cluster = Cluster { witness_link: Time::from_secs(3), ..Cluster::left_alone() };
    cluster.run();
    cluster.drift(1, -1_500, false);
}

#[test]
fn sites_that_start_beside_a_slow_link_need_no_witness_and_ignore_an_unsynchronized_one() {
    for witness_lead_ms in [None, Some(0), Some(DAY), Some(-DAY)] {
        let link = Time::from_millis(600);
        let mut cluster = Cluster { link, ..Cluster::restart_everything(0, witness_lead_ms) };
        cluster.witness.note_synchronization(witness_lead_ms == Some(0));
        cluster.expect(0, None);
    }
}

#[test]
fn a_lone_site_whose_counters_have_jumped_has_no_time_until_it_has_asked_the_witness() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::left_alone() };
    cluster.now += Time::from_millis(DAY as u64);
    cluster.drift(1, DAY, true);
    cluster.witness_lead_ms = Some(0);
    cluster.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn a_dead_sites_last_readings_do_not_hide_that_the_other_was_suspended() {
    let mut cluster = Cluster::left_alone();
    (cluster.leads_ms, cluster.gained_ms) = ([-3_000; 6], -3_000);
    for clocks in cluster.nodes.iter_mut().flatten() {
        clocks.ask_witness_at = Time::ZERO;
    }
    for _ in 0..40 {
        cluster.run_for(1);
        assert!(cluster.nodes.iter().flatten().all(|it| it.doubt(cluster.now).is_some()));
    }
}

#[test]
fn one_machine_that_was_suspended_while_the_witness_died_delays_nothing() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([0; 6]) };
    let behind = Timestamp(cluster.true_time().0 - 3_000);
    cluster.nodes[0].as_mut().unwrap().note(LEADER, behind, cluster.now);
    cluster.leads_ms[0] = -3_000;
    cluster.expect(0, None);
}

#[test]
fn a_pause_while_the_witness_is_down_costs_no_leadership_and_a_slow_other_site_gives_a_time() {
    let (link, witness_lead_ms) = (Time::from_millis(300), None);
    let mut cluster =
        Cluster { link, witness_lead_ms, serves_alone: true, ..Cluster::start([0; 6]) };
    cluster.now += Time::from_millis(250);
    cluster.expect(0, None);
    cluster.nodes[..3].fill_with(|| None);
    cluster.run();
    for clocks in cluster.nodes.iter_mut().flatten() {
        clocks.note_role(true, cluster.now);
        assert!(!clocks.has_lacked_time(cluster.now + REPORT_LACK_AFTER));
    }
}

#[test]
fn a_lone_site_checks_each_step_with_the_witness_however_long_that_has_been_silent() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::left_alone() };
    cluster.run();
    assert!(cluster.nodes.iter().flatten().all(|it| it.checked_until() < cluster.now));
}

#[test]
fn timers_that_all_stand_still_together_let_no_deadline_pass() {
    for gained_ms in [-900, -3_000] {
        Cluster { witness_lead_ms: None, gained_ms, ..Cluster::start([0; 6]) }
            .expect_no_wrong_outcome();
    }
}

#[test]
fn correcting_a_clock_does_not_let_the_others_wrong_time_past_the_witness() {
    let mut cluster = Cluster::start([0; 6]);
    (cluster.leads_ms, cluster.nodes) = ([DAY; 6], [(); 6].map(|()| Some(Clocks::new(2))));
    cluster.run();
    for step in 0..6 * 20 {
        cluster.leads_ms[step / 20] = 0;
        cluster.run_for(1);
        let bound = Some(later(cluster.true_time(), LEAD_MAX_MS));
        assert!(cluster.nodes.iter().flatten().all(|it| it.entry_time(cluster.now) <= bound));
    }
    cluster.expect(0, None);
}

#[test]
fn holds_end_on_time_once_a_small_jump_back_of_every_clock_has_been_undone() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([0; 6]) };
    for lead_ms in [-600, 0] {
        cluster.leads_ms = [lead_ms; 6];
        cluster.run_for(240 * 20);
    }
    cluster.expect(0, None);
    assert_eq!(cluster.doubts(), []);
}

#[test]
fn holds_end_on_time_without_a_restart_after_a_small_correction_of_every_clock() {
    let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([0; 6]) };
    cluster.nodes.fill_with(|| Some(Clocks::new(2)));
    cluster.leads_ms = [-400; 6];
    cluster.run();
    cluster.leads_ms = [0; 6];
    cluster.run_for(400 * 20);
    assert_eq!(cluster.doubts().len(), 6, "the step may have been wrong");
    cluster.run_for(610 * 20);
    cluster.expect(0, None);
    assert_eq!(cluster.doubts(), []);
}

impl Cluster {
    /// Every machine boots with these errors, a minute after the ledger's last entry. The witness's is the last.
    fn boot_unsynchronized(leads_ms: [i64; 6], witness_lead_ms: i64) -> Self {
        let mut cluster =
            Self { leads_ms, witness_lead_ms: Some(witness_lead_ms), ..Self::start([0; 6]) };
        let (last, now) = (Timestamp(cluster.true_time().0 - 60_000), cluster.now);
        for clocks in cluster.nodes.iter_mut().flatten().chain([&mut cluster.witness]) {
            *clocks = Clocks::new(2);
            clocks.note_synchronization(false);
            clocks.note_past_time(last, now);
        }
        cluster
    }

    fn synchronize(&mut self, nodes: std::ops::Range<usize>) {
        for node in nodes {
            self.leads_ms[node] = 0;
            self.nodes[node].iter_mut().for_each(|clocks| clocks.note_synchronization(true));
        }
    }
}

#[test]
fn clocks_that_all_boot_with_one_wrong_time_move_no_time_until_they_are_synchronized() {
    for lead in [DAY, 900, -900, -30_000] {
        let mut cluster = Cluster::boot_unsynchronized([lead; 6], lead);
        cluster.expect(-60_000, Some(Cause::Unsynchronized));
        cluster.synchronize(0..1);
        cluster.expect_no_early_ending();
        cluster.synchronize(1..6);
        cluster.expect(0, None);
        assert_eq!(cluster.doubts(), []);
    }
}

#[test]
fn unsynchronized_clocks_do_not_outvote_a_synchronized_one() {
    let mut cluster = Cluster::boot_unsynchronized([DAY; 6], 0);
    cluster.witness.note_synchronization(true);
    cluster.expect_no_early_ending();
    let mut cluster = Cluster::boot_unsynchronized([DAY; 6], DAY);
    cluster.synchronize(5..6);
    cluster.expect(-60_000, Some(Cause::Unsynchronized));
}

#[test]
fn one_synchronized_clock_confirms_the_others_that_agree_with_it() {
    let mut cluster = Cluster::boot_unsynchronized([0; 6], 0);
    cluster.expect(-60_000, Some(Cause::Unsynchronized));
    cluster.synchronize(5..6);
    cluster.expect(0, None);
}

/// Node 0 leads. Returns the latest time that it takes for possible after these answers of nodes 3 to 5, as a lead
/// on its own time, or `None` if it waits for more.
fn lead_after_probe(leads_ms: &[i64]) -> Option<u64> {
    let mut cluster = Cluster::start([0; 6]);
    let (now, time) = (cluster.now, cluster.true_time());
    let leader = cluster.nodes[0].as_mut().unwrap();
    for ((node, probe), &lead) in Vec::from_iter(leader.probes(now)).into_iter().zip(leads_ms) {
        leader.receive_probe_answer(
            node,
            probe,
            Timestamp(time.0.saturating_add_signed(lead)),
            now,
        );
    }
    let lead = leader.doubt_for_steps(now).map_or(0, |doubt| doubt.span.latest.0 - time.0);
    (leader.probed_until() == now).then_some(lead)
}

#[test]
fn one_wrong_answer_to_a_probe_neither_hides_lost_time_nor_causes_doubt() {
    assert_eq!(lead_after_probe(&[0]), None);
    assert_eq!(lead_after_probe(&[750, 750]), Some(750));
    assert_eq!(lead_after_probe(&[-30_000, 750]), Some(750));
    assert_eq!(lead_after_probe(&[750, 0]), Some(0));
    assert_eq!(lead_after_probe(&[DAY, 0]), Some(0));
    assert_eq!(lead_after_probe(&[20, 20]), Some(20));
}

impl Cluster {
    /// Every process starts, the data nodes with clocks that are this far ahead.
    fn restart_everything(lead_ms: i64, witness_lead_ms: Option<i64>) -> Self {
        let (nodes, witness) = ([(); 6].map(|()| Some(Clocks::new(2))), Clocks::new(2));
        Self { nodes, witness, leads_ms: [lead_ms; 6], witness_lead_ms, ..Self::start([0; 6]) }
    }
}

#[test]
fn both_sites_that_start_with_the_same_wrong_time_are_in_doubt_until_they_are_corrected() {
    for lead in [DAY, -DAY] {
        let mut cluster = Cluster::restart_everything(lead, Some(0));
        cluster.expect(lead.min(0), Some(Cause::SitesDisagree));
        // A right clock in each site must not make the other four believed.
        for node in [0, 3, 1, 4, 2, 5] {
            cluster.leads_ms[node] = 0;
            cluster.expect_no_wrong_outcome();
        }
        cluster.expect(0, None);
    }
}

#[test]
fn an_answer_that_reaches_a_node_without_peers_does_not_end_the_witnesss_objection() {
    let mut cluster = Cluster::restart_everything(DAY, Some(0));
    cluster.run();
    let (now, right) = (cluster.now, cluster.true_time());
    let node = cluster.nodes[5].as_mut().unwrap();
    cluster.witness.note_own(NodeId(6), right, now);
    let answer = cluster.witness.answer(NodeId(5), node.question(now).unwrap(), now).unwrap();
    let readings = std::mem::take(&mut node.readings);
    node.receive_answer(answer, now);
    node.readings = readings;
    cluster.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn both_sites_wrong_time_is_not_logged_before_a_witness_that_starts_last_has_answered() {
    let mut cluster = Cluster::restart_everything(DAY, None);
    for _ in 0..100 {
        cluster.nodes.iter_mut().flatten().for_each(|it| it.note_leaders(false));
        cluster.run_for(1);
    }
    cluster.nodes.iter_mut().flatten().for_each(|it| it.note_leaders(true));
    cluster.run_for(2);
    assert!(cluster.nodes.iter().flatten().all(|it| it.entry_time(cluster.now).is_none()));
    cluster.witness_lead_ms = Some(0);
    cluster.expect(0, Some(Cause::SitesDisagree));
}

#[test]
fn a_witness_that_starts_wrong_with_both_sites_delays_holds_only_until_it_is_corrected() {
    let mut cluster = Cluster::restart_everything(0, Some(DAY));
    cluster.expect(0, Some(Cause::SitesDisagree));
    cluster.witness_lead_ms = Some(0);
    cluster.expect(0, None);
}

#[test]
fn a_witness_that_starts_wrong_delays_nothing_while_one_data_node_has_kept_running() {
    for (lead, running) in [(DAY, 1), (-DAY, 1), (DAY, 3), (DAY, 6)] {
        let mut cluster = Cluster { witness_lead_ms: Some(lead), ..Cluster::start([0; 6]) };
        cluster.witness = Clocks::new(2);
        cluster.nodes[running..].fill_with(|| Some(Clocks::new(2)));
        cluster.expect(0, None);
    }
}

#[test]
fn a_small_jump_back_that_every_clock_takes_lets_no_deadline_pass_until_it_is_undone_or_confirmed()
{
    for (lead, is_undone) in [(-900, true), (-1_000, false), (-1_800, true)] {
        let mut cluster = Cluster::start([0; 6]);
        (cluster.leads_ms, cluster.witness_lead_ms) = ([lead; 6], None);
        (0..1_700).for_each(|_| cluster.expect_no_wrong_outcome());
        // New holds go on, because the clocks may be right.
        cluster.expect(lead, None);
        assert!(cluster.doubts().iter().all(|it| it.is_reported()));
        if is_undone {
            cluster.leads_ms = [0; 6];
            (0..1_700).for_each(|_| cluster.expect_no_wrong_outcome());
        } else {
            for node in 0..6 {
                cluster.nodes[node] = Some(Clocks::new(2));
                cluster.run();
            }
        }
        assert_eq!(cluster.doubts(), []);
    }
}

mod known_issues {
    use super::*;

    /// The nodes see the same if their own counters have jumped ahead, and must then wait.
    #[test]
    #[should_panic(expected = "the time is off by")]
    fn a_witness_that_was_suspended_with_both_its_clocks_delays_no_lone_site() {
        let (witness_lead_ms, witness_gained_ms) = (Some(-3_000), -3_000);
        Cluster { witness_lead_ms, witness_gained_ms, ..Cluster::left_alone() }.expect(0, None);
    }

    /// The nodes see the same if their own clocks run fast.
    #[test]
    #[should_panic(expected = "the time is off by")]
    fn a_witness_whose_clocks_both_drift_delays_no_lone_site() {
        let mut cluster = Cluster::left_alone();
        for ms in (0..3_000).step_by(10) {
            (cluster.witness_lead_ms, cluster.witness_gained_ms) = (Some(-ms), -ms);
            cluster.expect(0, None);
        }
    }

    /// The nodes see the same if every wall clock has stepped ahead, and must then not follow.
    #[test]
    #[should_panic(expected = "the time is off by -")]
    fn timers_that_all_stand_still_together_give_no_early_time() {
        let mut cluster = Cluster { witness_lead_ms: None, ..Cluster::start([0; 6]) };
        cluster.gained_ms = -900;
        cluster.expect(0, None);
    }

    /// The nodes see the same if their clocks are right, and the delay is longer in the other direction.
    #[test]
    #[should_panic(expected = "the time is off by")]
    fn a_site_that_starts_wrong_and_hears_only_slow_reports_gives_no_late_time() {
        Cluster { witness_link: Time::from_secs(3), ..Cluster::start_alone(900) }
            .expect_no_wrong_outcome();
    }

    /// The nodes see the same if every clock started behind and was set right, and must then follow.
    #[test]
    #[should_panic(expected = "the time is off by")]
    fn a_small_jump_that_every_clock_takes_never_moves_the_time() {
        let mut cluster = Cluster::start([0; 6]);
        (cluster.leads_ms, cluster.witness_lead_ms) = ([900; 6], None);
        (0..300).for_each(|_| cluster.expect(0, None));
    }
}
