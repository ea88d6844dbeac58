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

use config::{PeerView, Policy, Serial};
use replication::{Location, NodeId, NodeSet, Site, Topology};
use service::{Mode, Status};

use crate::peers::Host;
use crate::questions::Questions;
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
pub(crate) const SURVEY_TIMEOUT: Duration = Duration::from_millis(400);
/// All the connections that a starting node makes at once share one survey.
const SURVEY_KEPT_FOR: Duration = Duration::from_millis(100);
/// Longer than the time between two attempts to connect.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(5);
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
            tracing::warn!(
                ms = gap.as_millis(),
                "event loop stalled: the process was paused, starved of CPU or overloaded"
            );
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
    /// When the last survey ended, and its answers.
    survey: Mutex<Option<(Instant, Vec<Opinion>)>>,
    questions: Questions<Opinion>,
    /// When a peer was last refused because too few could confirm it, and the nodes that ran then.
    unconfirmed: Mutex<Option<(Instant, BTreeSet<String>)>>,
}

impl Contact {
    pub fn note_leader(&self, at: Instant) {
        *self.had_leader_at.lock().unwrap_or_else(PoisonError::into_inner) = Some(at);
    }

    pub fn is_in_touch(&self) -> bool {
        let at = *self.had_leader_at.lock().unwrap_or_else(PoisonError::into_inner);
        at.is_some_and(|at| at.elapsed() < IN_TOUCH_FOR)
    }

    fn note_unconfirmed(&self, running: BTreeSet<String>) {
        *self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner) =
            Some((Instant::now(), running));
    }

    /// Explains why nodes that run are shown as down. The core never hears of a peer that is refused.
    pub fn add_to(&self, status: &mut Status) {
        let unconfirmed = self.unconfirmed.lock().unwrap_or_else(PoisonError::into_inner);
        let Some((at, running)) = &*unconfirmed else { return };
        let refused = status.nodes.iter().filter(|it| !it.up && running.contains(&it.name));
        let refused: Vec<_> = refused.map(|it| it.name.as_str()).collect();
        if status.mode == Mode::Unavailable
            && at.elapsed() < REFUSAL_SHOWN_FOR
            && !refused.is_empty()
        {
            status.waiting_for.push(format!(
                "another node, to confirm the certificates of those that run but cannot connect yet: \
                 {}. A node with an empty disk confirms none, unless every node runs",
                refused.join(", ")
            ));
        }
    }
}

/// What a node answered in a survey, and the certificate that it presented.
#[derive(Clone)]
pub(crate) struct Opinion {
    pub name: String,
    pub serial: Serial,
    pub policy: Policy,
    /// Whether the policy may lack revocations because the node has only just got its disk.
    pub is_blank: bool,
    /// The revocations that the witness reports but cannot prove. They are not in `policy`.
    pub unproved: BTreeSet<Serial>,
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
    credible(&opinions).into_iter().cloned().collect()
}

/// The names of the nodes that could know of a revocation.
fn informed<'a>(opinions: impl IntoIterator<Item = &'a Opinion>) -> BTreeSet<&'a str> {
    let is_informed = |it: &&Opinion| !it.is_blank && it.unproved.is_empty();
    opinions.into_iter().filter(is_informed).map(|it| it.name.as_str()).collect()
}

/// The node that makes a survey.
struct Asker<'a> {
    others: Vec<&'a str>,
    witness: &'a str,
    is_blank: bool,
}

impl Asker<'_> {
    /// How many others make a majority with this node.
    fn majority(&self) -> usize {
        self.others.len().div_ceil(2).max(2)
    }

    /// Whether these opinions are enough to judge the peer's certificate by.
    ///
    /// A majority is enough, and so are all nodes, however little they know. So are the peer and one
    /// third node, because three nodes can serve. But a data node with an empty disk cannot be one of
    /// those three, so it needs the witness as well as a data node.
    ///
    /// The data nodes never learn a revocation that the witness cannot prove. So for a node that has
    /// its disk, the witness is still a third node unless that revocation concerns `serial`, which the
    /// peer has presented, or someone whose opinion would be merged.
    fn has_heard_enough(&self, opinions: &[Opinion], peer: &str, serial: Serial) -> bool {
        let (informed, has_heard) =
            (informed(opinions), |name| opinions.iter().any(|it| it.name == name));
        let has_third = if self.is_blank {
            informed.len() >= 2
                && (informed.contains(self.witness) || !self.others.contains(&self.witness))
        } else {
            let concerned = || opinions.iter().map(|it| it.serial).chain([serial]);
            let is_concerned = |revoked: &Serial| concerned().any(|it| revoked.covers(it));
            let doubts = |it: &Opinion| it.unproved.iter().any(is_concerned);
            opinions.iter().any(|it| it.name != peer && !it.is_blank && !doubts(it))
        };
        informed.len() >= self.majority()
            || self.others.iter().all(|&name| has_heard(name))
            || has_heard(peer) && has_third
    }
}

/// Whether a survey need wait for nobody else. One of the opinions may be the thief's own, so the
/// others must be a majority without it.
fn is_conclusive(opinions: &[Opinion], majority: usize) -> bool {
    informed(credible(opinions)).len() > majority
}

/// The witness, and the machines that have a replica.
pub(crate) fn holders(topology: &Topology) -> NodeSet {
    topology.groups().flat_map(|it| topology.group_config(it).all().iter()).collect()
}

impl Host {
    /// Whether this node knows every revocation that has succeeded. It may block to find out.
    ///
    /// A revocation succeeds only once it has reached one of every majority, and one of every set of
    /// the witness and two nodes of a site. So it is enough to hear from either. That one node may have
    /// restarted on an earlier disk, which nothing shows. So a node that has had no leader since it started
    /// counts only if all are heard.
    ///
    /// One operator can add any number of machines that never run, so a revocation may count only the [`holders`].
    pub(crate) fn confirm_policy(self: &Arc<Self>) -> bool {
        if self.contact.is_in_touch() {
            return true;
        }
        let Some(topology) = self.directory.topology() else { return false };
        let (mut heard, holders) = (NodeSet::EMPTY, holders(&topology));
        let mut unheard = topology.nodes().count();
        let may_have_forgotten = |name: &str| {
            self.gossip.peer_awaits_first_leader(name)
                || name == self.directory.me.name && self.gossip.awaits_first_leader()
        };
        for peer in self.exchange_policies(&topology, REFRESH_TIMEOUT) {
            unheard -= 1;
            if !may_have_forgotten(topology.name(peer)) {
                heard = heard.with(peer);
            }
            let has_two = |site| (heard & holders & topology.at(Location::Site(site))).len() >= 2;
            let has_most_of = |nodes: NodeSet| (heard & nodes).len() > nodes.len() / 2;
            if unheard == 0
                || has_most_of(topology.nodes().collect()) && has_most_of(holders)
                || heard.has(topology.witness()) && Site::BOTH.into_iter().any(has_two)
            {
                return true;
            }
        }
        self.contact.is_in_touch()
    }

    /// Tells the other nodes that this one is about to revoke `serials`, and yields the view of each node
    /// that has answered. See [`crate::intents`].
    pub(crate) fn announce(
        self: &Arc<Self>,
        serials: &[Serial],
        patience: Duration,
    ) -> impl Iterator<Item = PeerView> + use<> {
        self.gossip.intents.announce(serials);
        let answers = self.directory.topology().map(|topology| {
            let host = self.clone();
            self.exchange_policies(&topology, patience)
                .map(move |peer| host.gossip.view_of(topology.name(peer)))
        });
        answers.into_iter().flatten()
    }

    /// Yields each node once its exchange has succeeded, until time is up. This node's own does at once.
    fn exchange_policies(
        self: &Arc<Self>,
        topology: &Topology,
        patience: Duration,
    ) -> impl Iterator<Item = NodeId> + use<> {
        let (done, exchanges) = mpsc::channel();
        // A cluster file that is newer than the disk has no address for a machine that has gone since.
        for peer in topology.nodes().filter(|&peer| self.directory.locate(peer).is_some()) {
            let (host, done) = (self.clone(), done.clone());
            spawn("refresh", move || _ = host.tell_policy(peer).map(|()| done.send(peer)));
        }
        let deadline = Instant::now() + patience;
        let left = move || deadline.saturating_duration_since(Instant::now());
        std::iter::from_fn(move || exchanges.recv_timeout(left()).ok())
    }

    /// Fails unless this node has reason to think that it would know if the peer's certificate were
    /// revoked. Check for that afterwards.
    ///
    /// `claimed` has the addresses in the peer's topology, for a node that has been away so long that
    /// its own are of no use. Its own are still asked, or a thief would choose who is heard.
    ///
    /// `answer_time` is how long the peer's own opinion may take. If that is longer than a survey lasts, and too
    /// few have answered, this waits for it. Both ends of a connection must have their answers during the same
    /// attempt, and if each gave up early, they could have them by turns for ever.
    pub(crate) fn ask_about(
        self: &Arc<Self>,
        peer: &str,
        serial: Serial,
        answer_time: Duration,
        claimed: impl FnOnce() -> Vec<(String, String)>,
    ) -> io::Result<()> {
        if self.contact.is_in_touch() {
            return Ok(());
        }
        let topology = self.directory.topology();
        let routes = topology.as_ref().map(|it| self.directory.routes(it));
        let routes = routes.unwrap_or_else(|| self.directory.listed_with_witness());
        // A node for which this one has no address counts as silent, and not as absent.
        let mut others: Vec<_> = match &topology {
            Some(topology) => topology.nodes().map(|node| topology.name(node)).collect(),
            None => routes.iter().map(|(name, _)| name.as_str()).collect(),
        };
        others.retain(|&name| name != self.directory.me.name);
        let asker = Asker {
            others,
            witness: &self.gossip.statements.witness,
            is_blank: self.gossip.is_blank(),
        };
        let mut last = self.contact.survey.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|(at, _)| at.elapsed() >= SURVEY_KEPT_FOR);
        let survey = || {
            let opinions = self.survey(&routes, asker.majority(), Duration::ZERO);
            (Instant::now(), opinions)
        };
        let opinions = last.get_or_insert_with(survey).1.clone();
        drop(last);
        let mut opinions = believed(opinions, &self.gossip.policy());
        if !asker.has_heard_enough(&opinions, peer, serial)
            && let mut claimed = claimed()
            && (answer_time > SURVEY_TIMEOUT || claimed.iter().any(|it| !routes.contains(it)))
        {
            claimed.retain(|route| !routes.contains(route));
            let all = [&routes[..], &claimed].concat();
            let answers = self.survey(&all, asker.majority(), answer_time);
            opinions = believed(answers, &self.gossip.policy());
        }
        if asker.has_heard_enough(&opinions, peer, serial) {
            // Fewer opinions must not be merged either, because one may be a thief's.
            opinions.into_iter().for_each(|it| self.gossip.merge(it.policy));
            self.gossip.note_informed();
        } else if !self.contact.is_in_touch() {
            let running = opinions.into_iter().map(|it| it.name).chain([peer.to_owned()]);
            self.contact.note_unconfirmed(running.collect());
            let needs_witness = asker.is_blank && !self.gossip.is_witness;
            let who =
                if needs_witness { "neither the witness nor a majority" } else { "no third node" };
            return Err(io::Error::other(format!(
                "{who} can be reached to confirm that its certificate is not revoked; a node with an \
                 empty disk does not count"
            )));
        }
        Ok(())
    }

    /// Asks these nodes for their policies, until the answers are conclusive or time is up. Each node gets at least
    /// `answer_time`.
    fn survey(
        self: &Arc<Self>,
        routes: &[(String, String)],
        majority: usize,
        answer_time: Duration,
    ) -> Vec<Opinion> {
        let (done, answers) = mpsc::channel();
        for route in routes {
            let (host, asked) = (self.clone(), route.clone());
            self.contact.questions.put(route, done.clone(), move || host.ask_opinion(&asked).ok());
        }
        drop(done);
        let (mut opinions, began) = (Vec::<Opinion>::new(), Instant::now());
        while !is_conclusive(&opinions, majority) {
            // Fewer than two opinions are of no use, so slow nodes then get more time.
            let patience = if opinions.len() < 2 { 3 * SURVEY_TIMEOUT } else { SURVEY_TIMEOUT };
            let left = patience.max(answer_time).saturating_sub(began.elapsed());
            let Ok(answer) = answers.recv_timeout(left) else { break };
            // The key of a machine's predecessor must not displace the machine's own answer.
            opinions.retain(|it| it.serial != answer.serial);
            opinions.push(answer);
        }
        opinions
    }
}

#[cfg(test)]
mod tests {
    use config::{Amendment, Stamp};

    use super::*;

    fn without_revocations(node: u8) -> Opinion {
        let serial = format!("{node:032}").parse().unwrap();
        Opinion {
            name: node.to_string(),
            serial,
            policy: Policy::default(),
            is_blank: false,
            unproved: BTreeSet::new(),
        }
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
    fn a_node_with_an_empty_disk_vouches_for_nobody_and_needs_more_than_a_third_node() {
        const WITNESS: u8 = 7;
        // The peer is node 1. Each row has the asker, those who answer, and those whose disks are empty.
        let cases: [(_, u8, &[u8], &[u8], _); 10] = [
            ("any third node", 6, &[1, 5], &[], true),
            ("the peer alone", 6, &[1], &[], false),
            ("an empty third node", 6, &[1, 4, 5], &[4, 5], false),
            ("an empty peer", 6, &[1, 5], &[1], true),
            ("an empty asker and a data node", 6, &[1, 5], &[6], false),
            ("an empty asker and two", 6, &[1, 4, 5], &[6], true),
            ("an empty asker and the witness", 6, &[1, WITNESS], &[6], true),
            ("an empty asker and an empty witness", 6, &[1, 5, WITNESS], &[6, WITNESS], false),
            ("an empty witness asks", WITNESS, &[1, 5], &[WITNESS], true),
            (
                "every disk is empty",
                6,
                &[1, 2, 3, 4, 5, WITNESS],
                &[1, 2, 3, 4, 5, 6, WITNESS],
                true,
            ),
        ];
        for (case, me, answering, blank, expected) in cases {
            let others: Vec<_> =
                (1..=WITNESS).filter(|&it| it != me).map(|it| it.to_string()).collect();
            let others = others.iter().map(String::as_str).collect();
            let asker = Asker { others, witness: "7", is_blank: blank.contains(&me) };
            let opinion = |node: &u8| Opinion {
                is_blank: blank.contains(node),
                ..without_revocations(*node)
            };
            let opinions: Vec<_> = answering.iter().map(opinion).collect();
            let serial = without_revocations(1).serial;
            assert_eq!(asker.has_heard_enough(&opinions, "1", serial), expected, "{case}");
        }
    }

    #[test]
    fn a_revocation_that_the_witness_cannot_prove_stops_only_the_nodes_that_it_may_concern() {
        let serial = |node| without_revocations(node).serial;
        // The peer is node 1. Each row has the certificate that it presents, the one that the witness says
        // is revoked, and whether the asker's disk is empty.
        let cases: [(_, u8, u8, _, _); 5] = [
            ("somebody else's certificate", 1, 9, false, true),
            ("the peer's certificate", 1, 1, false, false),
            ("another certificate for the peer's name", 9, 9, false, false),
            ("a thief answers at the peer's address", 9, 1, false, false),
            ("an empty asker, which would then vouch for others", 1, 9, true, false),
        ];
        for (case, presented, revoked, is_blank, expected) in cases {
            let others = vec!["1", "2", "3", "4", "5", "7"];
            let asker = Asker { others, witness: "7", is_blank };
            let mut opinions = vec![without_revocations(1)];
            opinions.push(Opinion { unproved: [serial(revoked)].into(), ..without_revocations(7) });
            assert_eq!(
                asker.has_heard_enough(&opinions, "1", serial(presented)),
                expected,
                "{case}"
            );
        }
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
                Opinion { policy, ..without_revocations(node) }
            };
            let opinions: Vec<_> = (0..).zip(accused).map(opinion).collect();
            let believed: Vec<_> = credible(&opinions).iter().map(|it| &it.name[..]).collect();
            assert_eq!(believed, expected, "{case}");
        }
    }
}
