//! Keeps a node that may have missed a revocation from acting on the revoked certificate.
//!
//! A node is *in touch* while it has a leader that can commit. The policy travels ahead of every
//! message, so such a node knows every revocation that the serving nodes knew a moment ago, and
//! `meridian certs revoke` waits for that moment to pass. Three things follow for any other node:
//!
//! - Its gateway starts no call, because it has no route.
//! - It acts for an operator only after it has exchanged policies with enough nodes.
//! - It trusts a peer only after it has asked the others about that peer's certificate, and it
//!   gives up a link when no others are left to ask.
//!
//! Invariant: a node counts as in touch for less than [`config::REVOCATION_SPREADS_WITHIN`] after
//! its last real contact. The failure detector's clock stops during a pause, so [`Stalls`] makes a
//! node that was paused give up its links, and with them its routes.

use std::io::{self, Read, Write};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant};

use config::{Policy, Serial};
use replication::{Location, NodeSet, Site};

use crate::link::RevocationGuard;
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
/// Long enough for a node's second link to follow its first.
const ONLY_LINK_KEPT_FOR: Duration = Duration::from_secs(1);
const SURVEY_TIMEOUT: Duration = Duration::from_millis(400);
/// All the connections that a starting node makes at once share one survey.
const SURVEY_KEPT_FOR: Duration = Duration::from_millis(100);
/// How long a connection that is not yet a link may rely on the last check of its certificate.
const TRUSTED_FOR: Duration = Duration::from_millis(500);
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

/// Watches a node's only link. Its peer may have been revoked since the link was made, and nobody is
/// left to say so. The peer could then feed this node a policy or a log to spread when it returns.
pub(crate) struct OnlyLink {
    /// When the node last gained a link, or had no reason for doubt.
    trusted_at: Instant,
    /// Whether the node's site held the grant while it still had several links.
    holds_grant: bool,
}

impl OnlyLink {
    pub fn new(now: Instant) -> Self {
        Self { trusted_at: now, holds_grant: false }
    }

    pub fn note_new_link(&mut self, now: Instant) {
        self.trusted_at = now;
    }

    /// Whether the node has one link, to a data node with which it could not serve.
    pub fn is_doubtful(
        &mut self,
        mut peers: impl ExactSizeIterator<Item = Location>,
        here: Location,
        grant_holder: Option<Site>,
        now: Instant,
    ) -> bool {
        if peers.len() > 1 {
            self.holds_grant = grant_holder.map(Location::Site) == Some(here);
        }
        let is_doubtful = peers.len() == 1
            && peers.all(|it| it != Location::Witness && !(it == here && self.holds_grant));
        if !is_doubtful {
            self.trusted_at = now;
        }
        is_doubtful
    }

    pub fn must_close(&self, now: Instant) -> bool {
        now >= self.trusted_at + ONLY_LINK_KEPT_FOR
    }
}

/// A stream that checks its peer's certificate again, if something arrives long after the last check.
/// A thief could otherwise hold a connection open until this node is cut off or paused, and use it
/// after the revocation.
pub(crate) struct Wary<'a, Stream> {
    host: &'a Arc<Host>,
    peer: &'a str,
    serial: Serial,
    checked_at: Instant,
    stream: Stream,
}

impl<'a, Stream> Wary<'a, Stream> {
    /// Call it as soon as `Host::trust` has returned the guard.
    pub fn new(
        host: &'a Arc<Host>,
        peer: &'a str,
        guard: &RevocationGuard,
        stream: Stream,
    ) -> Self {
        Self { host, peer, serial: guard.serial, checked_at: Instant::now(), stream }
    }
}

impl<Stream: Read> Read for Wary<'_, Stream> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = self.stream.read(into)?;
        if self.checked_at.elapsed() >= TRUSTED_FOR {
            self.host.ask_about(self.peer, Vec::new)?;
            self.checked_at = Instant::now();
        }
        if self.host.gossip.policy().is_revoked(self.serial) {
            return Err(io::Error::other("its certificate has been revoked"));
        }
        Ok(len)
    }
}

impl<Stream: Write> Write for Wary<'_, Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

#[derive(Default)]
pub(crate) struct Contact {
    had_leader_at: Mutex<Option<Instant>>,
    /// When the last survey ended, and the names of the nodes whose answers it believed.
    survey: Mutex<Option<(Instant, Vec<String>)>>,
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

/// Whether a survey need wait for nobody else. One of the opinions may be the thief's own, so the
/// others must be a majority without it.
fn is_conclusive(opinions: &[Opinion], majority: usize) -> bool {
    credible(opinions).len() > majority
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
    /// three nodes can serve. `claimed` has the addresses in the peer's topology, for a node that
    /// has been away so long that its own are of no use.
    pub(crate) fn ask_about(
        self: &Arc<Self>,
        peer: &str,
        claimed: impl FnOnce() -> Vec<(String, String)>,
    ) -> io::Result<()> {
        if self.contact.is_in_touch() {
            return Ok(());
        }
        let routes = self.directory.topology().map(|it| self.directory.routes(&it));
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
        let is_enough = |heard: &[String]| {
            heard.len() >= majority || heard.len() >= 2 && heard.iter().any(|it| it == peer)
        };
        if !is_enough(&heard)
            && let claimed = claimed()
            && claimed.iter().any(|route| !routes.contains(route))
        {
            heard = self.survey(&claimed, majority);
        }
        let why = "no third node can be reached to confirm that its certificate is not revoked";
        let is_confirmed = is_enough(&heard) || self.contact.is_in_touch();
        is_confirmed.then_some(()).ok_or_else(|| io::Error::other(why))
    }

    /// Asks these nodes for their policies, until the answers are conclusive or time is
    /// up. Merges those policies and returns the nodes' names, unless one stands alone.
    fn survey(self: &Arc<Self>, routes: &[(String, String)], majority: usize) -> Vec<String> {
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
            opinions.retain(|it| it.name != answer.name);
            opinions.push(answer);
        }
        let believed = Some(credible(&opinions)).filter(|it| it.len() >= 2).unwrap_or_default();
        believed.iter().for_each(|it| self.gossip.merge(it.policy.clone()));
        believed.into_iter().map(|it| it.name.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use config::{Amendment, Stamp};

    use super::*;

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
        let opinion = |node: u8| Opinion {
            name: node.to_string(),
            serial: format!("{node:032}").parse().unwrap(),
            policy: Policy::default(),
        };
        assert!(!is_conclusive(&[0, 1, 2].map(opinion), 3));
        assert!(is_conclusive(&[0, 1, 2, 3].map(opinion), 3));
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
