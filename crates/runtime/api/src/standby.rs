//! What this node knows of the ledger's standby, and the cuts that it keeps for it.
//!
//! The standby listens on no port. Its machines call each data node to say what they have, and take the
//! policy in the answer. All that a node has heard is in memory, and a restarted node hears it again at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use config::{Policy, PolicyFile};
use ledger::{CutTag, Epoch, PartitionId, StandbyCut};
use schemars::JsonSchema;
use serde::Serialize;
use service::{StandbyMachine, StandbyReport, StandbyStatus, Status};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};
use uuid::Uuid;

use crate::Backend;

/// A standby has six data machines.
const MACHINES_MAX: usize = 6;
/// A node asks for no more than one cut in this time, however many callers want one.
const BETWEEN_CUTS: Duration = Duration::from_millis(50);
/// A cut normally takes milliseconds. After this long, its request has probably been lost.
const CUT_TIMEOUT: Duration = Duration::from_millis(300);
/// A standby fetches the parts of a cut one round trip after it was made. These last for several seconds,
/// and for half a second if all nodes ask as often as they may.
const CUTS_KEPT: usize = 64;

pub struct StandbyLink {
    pub(crate) ledger: Uuid,
    machines: watch::Sender<BTreeMap<String, Machine>>,
    /// This node's replicas' parts of the latest stable cuts, oldest first.
    cuts: watch::Sender<BTreeMap<PartitionId, VecDeque<Arc<StandbyCut>>>>,
    /// When this node has last asked for a cut, or is about to.
    request: Mutex<(Instant, CutTag)>,
}

/// Whether the standby has something.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Saved {
    NoStandby,
    Yes,
    NotYet,
}

struct Machine {
    report: StandbyReport,
    /// When it first reported the position that it has now.
    advanced_at: Instant,
    offer: Option<Offer>,
    /// The machine has fsynced the policy that this node had at that time.
    has_policy_of: Option<Instant>,
}

/// The last policy that a machine was given.
struct Offer {
    number: u32,
    policy: Arc<Policy>,
    made_at: Instant,
}

/// The answer to a report.
#[derive(Default, JsonSchema, Serialize)]
pub(crate) struct PolicyToSave {
    /// The node's policy, unless the machine has it already or the node is out of touch.
    policy: Option<Arc<Policy>>,
    /// The `saved_policy` of the reports that follow, once it is fsynced.
    number: Option<u32>,
}

impl StandbyLink {
    pub fn new(ledger: Uuid) -> Self {
        let request = Mutex::new((Instant::now(), CutTag::default()));
        Self { ledger, machines: Default::default(), cuts: Default::default(), request }
    }

    /// Takes a replica's part of a stable cut. This does not block.
    pub fn keep(&self, part: StandbyCut) {
        self.cuts.send_modify(|cuts| {
            let kept = cuts.entry(part.state.partition()).or_default();
            kept.drain(..kept.len().saturating_sub(CUTS_KEPT - 1));
            kept.push_back(part.into());
        });
    }

    /// The epoch of a cut that is made after this call began, unless none is made in time.
    pub(crate) async fn new_cut(&self, backend: &Arc<dyn Backend>) -> Option<Epoch> {
        let (tag, mut epoch) = (self.request_cut(backend), None);
        let mut cuts = self.cuts.subscribe();
        let made = cuts.wait_for(|cuts| {
            let mut parts = cuts.values().flat_map(|parts| parts.iter().rev());
            epoch = parts.find(|part| part.tags.contains(&tag)).map(|part| part.state.epoch());
            epoch.is_some()
        });
        _ = timeout(CUT_TIMEOUT, made).await;
        epoch
    }

    /// Callers share a request only until it is sent, so its cut is later than all that they have seen.
    fn request_cut(&self, backend: &Arc<dyn Backend>) -> CutTag {
        let mut request = self.request.lock().unwrap_or_else(PoisonError::into_inner);
        let now = Instant::now();
        if request.0 <= now {
            let (at, tag) =
                (now.max(request.0 + BETWEEN_CUTS), CutTag(Uuid::new_v4().as_u64_pair().1));
            *request = (at, tag);
            let backend = backend.clone();
            tokio::spawn(async move {
                sleep_until(at).await;
                backend.begin_standby_cut(tag);
            });
        }
        request.1
    }

    /// The partition's part of the cut of this epoch. It waits a moment for a replica that is behind.
    pub(crate) async fn part(
        &self,
        partition: PartitionId,
        epoch: Epoch,
    ) -> Option<Arc<StandbyCut>> {
        let mut cuts = self.cuts.subscribe();
        let reached = cuts.wait_for(|cuts| {
            let latest = cuts.get(&partition).and_then(VecDeque::back);
            latest.is_none_or(|part| part.state.epoch() >= epoch)
        });
        let cuts = timeout(BETWEEN_CUTS, reached).await.ok()?.ok()?;
        cuts.get(&partition)?.iter().rfind(|part| part.state.epoch() == epoch).cloned()
    }

    pub fn add_to(&self, status: &mut Status, policy: &Policy) {
        let closure = policy.closure_of(self.ledger);
        if closure.is_closed() {
            status.make_unavailable(match closure.is_final {
                true => "an operator to stop these machines, because the ledger has moved to its standby".into(),
                false => "`meridian standby promote --planned` to finish, or for `meridian standby reopen`".into(),
            });
        }
        // This node's own clock may be slow, and is then corrected by what the others say. It is never put back,
        // because their readings arrive a little late, and the lag must not be understated.
        let own = status.nodes.iter().find(|node| node.name == status.seen_by);
        let offset_ms = own.and_then(|node| node.clock_offset_ms).unwrap_or(0).min(0);
        let now_ms = (telemetry::unix_time().as_millis() as u64).saturating_sub_signed(offset_ms);
        let describe = |Machine { report, advanced_at, .. }: &Machine| StandbyMachine {
            name: report.machine.clone(),
            lag_ms: report
                .position
                .as_ref()
                .map(|position| position.lag_ms(now_ms, advanced_at.elapsed())),
            stopped: report.stopped,
            expires: report.expires,
            newest_rules: report.newest_rules,
        };
        let is_witness =
            status.nodes.iter().any(|node| node.name == status.seen_by && node.site == "witness");
        status.standby =
            policy.standby.filter(|known| !known.is_given_up && !is_witness).map(|known| {
                let machines = self.machines.borrow();
                let machines =
                    machines.values().filter(|machine| machine.report.standby == known.id);
                let machines = machines.map(describe).collect();
                StandbyStatus { id: known.id, is_obsolete: known.of != self.ledger, machines }
            });
    }

    /// Takes a machine's report. `policy` is `None` if the caller may not be shown it.
    pub(crate) fn hear(&self, report: StandbyReport, policy: Option<&PolicyFile>) -> PolicyToSave {
        let (mut answer, now) = (PolicyToSave::default(), Instant::now());
        let policy = policy.map(PolicyFile::current);
        self.machines.send_modify(|machines| {
            machines.retain(|_, machine| machine.report.standby == report.standby);
            let unmoved =
                machines.get(&report.machine).filter(|it| it.report.position == report.position);
            let advanced_at = unmoved.map_or(now, |it| it.advanced_at);
            let (offer, mut has_policy_of) = match machines.remove(&report.machine) {
                Some(Machine { offer, has_policy_of, .. }) => (offer, has_policy_of),
                None if machines.len() >= MACHINES_MAX => return,
                None => (None, None),
            };
            let mut offer = offer.filter(|offer| Some(offer.number) == report.saved_policy);
            has_policy_of = has_policy_of.filter(|_| report.saved_policy.is_some());
            has_policy_of = has_policy_of.max(offer.as_ref().map(|offer| offer.made_at));
            if let Some(policy) = policy {
                if offer.as_ref().is_some_and(|offer| Arc::ptr_eq(&offer.policy, &policy)) {
                    has_policy_of = Some(now);
                } else {
                    let number = Uuid::new_v4().as_fields().0;
                    answer = PolicyToSave { policy: Some(policy.clone()), number: Some(number) };
                    offer = Some(Offer { number, policy, made_at: now });
                }
            }
            machines.insert(
                report.machine.clone(),
                Machine { report, advanced_at, offer, has_policy_of },
            );
        });
        answer
    }
}

/// Waits for one machine to have both a cut and a policy from after this call began.
pub(crate) async fn has_everything(backend: &Arc<dyn Backend>, policy: &PolicyFile) -> Saved {
    let began = Instant::now();
    let known = |link: &StandbyLink| policy.current().standby_of(link.ledger);
    let Some((link, id)) = backend.standby().and_then(|link| Some((link, known(link)?))) else {
        return Saved::NoStandby;
    };
    let saved = async {
        let epoch = loop {
            if let Some(epoch) = link.new_cut(backend).await {
                break epoch;
            }
        };
        let has_both = |Machine { report, has_policy_of, .. }: &Machine| {
            report.standby == id
                && report.position.as_ref().is_some_and(|position| position.epoch >= epoch)
                && *has_policy_of >= Some(began)
        };
        _ = link.machines.subscribe().wait_for(|machines| machines.values().any(has_both)).await;
    };
    timeout(service::STANDBY_WAIT, saved).await.map_or(Saved::NotYet, |()| Saved::Yes)
}
