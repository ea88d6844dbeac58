//! Keeps a node that may have missed a revocation from acting on the revoked certificate.
//!
//! A node is *in touch* while it has a leader that can commit. The policy travels ahead of every
//! message, so such a node knows every revocation that the serving nodes knew a moment ago, and
//! `meridian certs revoke` waits for that moment to pass. Three things follow for any other node:
//!
//! - Its gateway starts no call, because it has no route.
//! - It acts for an operator only after it has exchanged policies with enough nodes.
//! - It trusts a peer only after it has asked the others about that peer's certificate. That is for
//!   a node that was stopped or has lost its disk. A node that runs needs no such help, because the
//!   revocation of a node's key does not succeed until that node has saved it.
//!
//! Invariant: a node counts as in touch for less than [`config::REVOCATION_SPREADS_WITHIN`] after
//! its last real contact. The failure detector's clock stops during a pause, so [`Stalls`] makes a
//! node that was paused give up its links, and with them its routes.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use config::{Policy, Serial};
use replication::{Location, NodeSet, Site};

use crate::peers::Host;
use crate::spawn;

/// How long a node stays in touch without a leader, so that an election or a reset connection costs
/// no extra round of questions.
const IN_TOUCH_FOR: Duration = Duration::from_millis(500);
/// A longer gap between iterations is a stall, since the node's timers ask for one far more often
/// than this.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_millis(100);
/// After a pause of this length the peers have closed their links anyway.
const STALLED_MAX: Duration = Duration::from_secs(2);
/// Stalls are added up until the node has run for this long without one, which is long enough for
/// the failure detector to notice a cut.
const RECOVERED_AFTER: Duration = Duration::from_millis(300);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(400);
/// All the connections that a starting node makes at once share one survey.
const SURVEY_KEPT_FOR: Duration = Duration::from_millis(100);
const REFRESH_TIMEOUT: Duration = Duration::from_millis(1500);

/// Notices that the event loop has hardly run for a while.
pub(crate) struct Stalls {
    last_seen: Instant,
    last_stall: Instant,
    stalled: Duration,
}

impl Stalls {
    pub fn new(now: Instant) -> Self {
        Self { last_seen: now, last_stall: now, stalled: Duration::ZERO }
    }

    /// Returns true once for each run of stalls after which the node must trust no link.
    pub fn has_lost_touch(&mut self, now: Instant) -> bool {
        let gap = now - std::mem::replace(&mut self.last_seen, now);
        if gap > STALL_THRESHOLD {
            (self.stalled, self.last_stall) = (self.stalled + gap, now);
        }
        let is_lost = self.stalled >= STALLED_MAX;
        if is_lost || now >= self.last_stall + RECOVERED_AFTER {
            self.stalled = Duration::ZERO;
        }
        is_lost
    }
}

#[derive(Default)]
pub(crate) struct Contact {
    had_leader_at: Mutex<Option<Instant>>,
    /// When the last survey ended, and the names of the nodes whose answers it believed.
    survey: Mutex<Option<(Instant, BTreeSet<String>)>>,
}

impl Contact {
    pub fn note_leader(&self, at: Instant) {
        *self.had_leader_at.lock().unwrap_or_else(PoisonError::into_inner) = Some(at);
    }

    pub fn is_in_touch(&self) -> bool {
        let at = *self.had_leader_at.lock().unwrap_or_else(PoisonError::into_inner);
        at.is_some_and(|at| at.elapsed() < IN_TOUCH_FOR)
    }
}

/// What a node answered in a survey, and the certificate that it presented.
#[derive(Clone)]
pub(crate) struct Opinion {
    pub name: String,
    pub serial: Serial,
    pub policy: Policy,
}

/// The opinions of nodes that the others do not say are revoked. A thief will say the same of the
/// true nodes, so an accusation counts unless more nodes accuse the accuser.
fn credible(opinions: &[Opinion]) -> Vec<&Opinion> {
    let accusers = |serial| opinions.iter().filter(move |it| it.policy.is_revoked(serial));
    let is_credible = |it: &&Opinion| {
        accusers(it.serial).all(|by| accusers(by.serial).count() > accusers(it.serial).count())
    };
    opinions.iter().filter(is_credible).collect()
}

/// The opinions on which a survey may act. `ours` may have revoked a certificate since its holder was
/// asked, and a thief can hold its answer back until then.
fn believed(mut opinions: Vec<Opinion>, ours: &Policy) -> Vec<Opinion> {
    opinions.retain(|it| !ours.is_revoked(it.serial));
    let credible = credible(&opinions);
    if count_nodes(&credible) >= 2 { credible.into_iter().cloned().collect() } else { Vec::new() }
}

fn count_nodes(opinions: &[&Opinion]) -> usize {
    opinions.iter().map(|it| &it.name).collect::<BTreeSet<_>>().len()
}

/// Whether a survey need wait for nobody else. One of the opinions may be the thief's own, so the
/// others must be a majority without it.
fn is_conclusive(opinions: &[Opinion], majority: usize) -> bool {
    count_nodes(&credible(opinions)) > majority
}

impl Host {
    /// Whether this node knows every revocation that has succeeded. It may block to find out.
    ///
    /// A revocation succeeds only once it has reached one of every majority, and one of every set of
    /// the witness and two nodes of a site. So it is enough to hear from either.
    pub(crate) fn confirm_policy(self: &Arc<Self>) -> bool {
        if self.contact.is_in_touch() {
            return true;
        }
        let Some(topology) = self.directory.topology() else { return false };
        let (done, exchanges) = mpsc::channel();
        for peer in topology.nodes() {
            let (host, done) = (self.clone(), done.clone());
            // The exchange with this node itself succeeds at once.
            spawn("refresh", move || _ = host.tell_policy(peer).map(|()| done.send(peer)));
        }
        drop(done);
        let deadline = Instant::now() + REFRESH_TIMEOUT;
        let (mut heard, patience) =
            (NodeSet::EMPTY, || deadline.saturating_duration_since(Instant::now()));
        while let Ok(peer) = exchanges.recv_timeout(patience()) {
            heard = heard.with(peer);
            let has_two = |site| (heard & topology.at(Location::Site(site))).len() >= 2;
            if heard.len() as usize > topology.nodes().count() / 2
                || heard.has(topology.witness()) && Site::BOTH.into_iter().any(has_two)
            {
                return true;
            }
        }
        self.contact.is_in_touch()
    }

    /// Fails unless this node has reason to think that it would know if the peer's certificate were
    /// revoked. Check for that afterwards.
    ///
    /// A majority is enough. So are one third node and the peer's answer at its own address, because
    /// three nodes can serve. A data node without a topology cannot be one of those three, and knows
    /// of no revocation itself, so one of its two must be the witness.
    ///
    /// `claimed` has the addresses in the peer's topology, for a node that has been away so long that
    /// its own are of no use. Its own are still asked, or a thief would choose who is heard.
    pub(crate) fn ask_about(
        self: &Arc<Self>,
        peer: &str,
        claimed: impl FnOnce() -> Vec<(String, String)>,
    ) -> io::Result<()> {
        if self.contact.is_in_touch() {
            return Ok(());
        }
        let routes = self.directory.topology().map(|it| self.directory.routes(&it));
        let needs_witness = routes.is_none() && !self.gossip.is_witness;
        let routes = routes.unwrap_or_else(|| self.directory.listed_with_witness());
        let majority = routes.len().div_ceil(2).max(2);
        let mut last = self.contact.survey.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|(at, _)| at.elapsed() >= SURVEY_KEPT_FOR);
        let survey = || {
            let heard = self.survey(&routes, majority);
            (Instant::now(), heard)
        };
        let mut heard = last.get_or_insert_with(survey).1.clone();
        drop(last);
        let is_enough = |heard: &BTreeSet<String>| {
            let lacks_witness = needs_witness && !heard.contains(&self.gossip.statements.witness);
            heard.len() >= majority || heard.len() >= 2 && heard.contains(peer) && !lacks_witness
        };
        if !is_enough(&heard)
            && let mut claimed = claimed()
            && claimed.iter().any(|route| !routes.contains(route))
        {
            claimed.retain(|route| !routes.contains(route));
            heard = self.survey(&[routes, claimed].concat(), majority);
        }
        let who =
            if needs_witness { "neither the witness nor a majority" } else { "no third node" };
        let why = format!("{who} can be reached to confirm that its certificate is not revoked");
        let is_confirmed = is_enough(&heard) || self.contact.is_in_touch();
        is_confirmed.then_some(()).ok_or_else(|| io::Error::other(why))
    }

    /// Asks these nodes for their policies, until the answers are conclusive or time is
    /// up. Merges those policies and returns the nodes' names, unless one stands alone.
    fn survey(self: &Arc<Self>, routes: &[(String, String)], majority: usize) -> BTreeSet<String> {
        let (done, answers) = mpsc::channel();
        for route in routes {
            let (host, done, route) = (self.clone(), done.clone(), route.clone());
            spawn("survey", move || _ = host.ask_opinion(&route).map(|it| done.send(it).is_ok()));
        }
        drop(done);
        let (mut opinions, began) = (Vec::<Opinion>::new(), Instant::now());
        while !is_conclusive(&opinions, majority) {
            // Fewer than two opinions are of no use, so slow nodes then get more time.
            let patience = if opinions.len() < 2 { 3 * SURVEY_TIMEOUT } else { SURVEY_TIMEOUT };
            let Ok(answer) = answers.recv_timeout(patience.saturating_sub(began.elapsed())) else {
                break;
            };
            // The key of a machine's predecessor must not displace the machine's own answer.
            opinions.retain(|it| it.serial != answer.serial);
            opinions.push(answer);
        }
        let believed = believed(opinions, &self.gossip.policy());
        believed.iter().for_each(|it| self.gossip.merge(it.policy.clone()));
        believed.into_iter().map(|it| it.name).collect()
    }
}

#[cfg(test)]
mod tests {
    use config::{Amendment, Stamp};

    use super::*;

    fn without_revocations(node: u8) -> Opinion {
        let serial = format!("{node:032}").parse().unwrap();
        Opinion { name: node.to_string(), serial, policy: Policy::default() }
    }

    #[test]
    fn a_node_loses_touch_in_one_long_pause_or_in_a_run_of_short_ones() {
        let cases: [(_, &[u64], _); 3] = [
            ("one long pause", &[10, 2_000], true),
            ("short ones without time to notice a cut", &[900, 10, 900, 10, 900], true),
            ("short ones with that time", &[900, 900, 100, 100, 100, 900], false),
        ];
        for (case, gaps, expected) in cases {
            let mut now = Instant::now();
            let mut stalls = Stalls::new(now);
            let is_lost = gaps.iter().any(|&gap| {
                now += Duration::from_millis(gap);
                stalls.has_lost_touch(now)
            });
            assert_eq!(is_lost, expected, "{case}");
        }
    }

    #[test]
    fn a_thief_and_two_nodes_that_are_out_of_date_do_not_end_a_survey_by_answering_first() {
        assert!(!is_conclusive(&[0, 1, 2].map(without_revocations), 3));
        assert!(is_conclusive(&[0, 1, 2, 3].map(without_revocations), 3));
    }

    #[test]
    fn an_answer_that_was_held_back_until_its_key_was_revoked_is_not_believed() {
        let opinions = [0, 1, 2].map(without_revocations);
        let (mut ours, revoke) = (Policy::default(), vec![opinions[0].serial]);
        let stamp = Stamp { at_ms: 0, by: Default::default() };
        ours.amend(Amendment { revoke, ..Amendment::default() }, stamp);
        let names = believed(opinions.into(), &ours).into_iter().map(|it| it.name);
        assert_eq!(names.collect::<Vec<_>>(), ["1", "2"]);
    }

    #[test]
    fn a_thief_who_accuses_the_true_nodes_is_never_believed() {
        let serial = |node: &u8| format!("{node:032}").parse().unwrap();
        // Node 0 is the thief. Each row lists whom nodes 0, 1 and so on say is revoked.
        let cases: [(_, &[&[u8]], &[&str]); 3] = [
            ("one against one", &[&[1], &[0]], &[]),
            ("two against one", &[&[1, 2], &[0], &[0]], &["1", "2"]),
            ("one of the two is out of date", &[&[], &[0], &[]], &["1", "2"]),
        ];
        for (case, accused, expected) in cases {
            let opinion = |(node, accused): (u8, &&[u8])| {
                let (mut policy, revoke) =
                    (Policy::default(), accused.iter().map(serial).collect());
                let stamp = Stamp { at_ms: 0, by: Default::default() };
                policy.amend(Amendment { revoke, ..Amendment::default() }, stamp);
                Opinion { name: node.to_string(), serial: serial(&node), policy }
            };
            let opinions: Vec<_> = (0..).zip(accused).map(opinion).collect();
            let believed: Vec<_> = credible(&opinions).iter().map(|it| &it.name[..]).collect();
            assert_eq!(believed, expected, "{case}");
        }
    }
}
