//! Makes a standby the ledger.
//!
//! Every machine is stopped, and the newest sound cut is chosen. Each machine is then *prepared*: it gets the
//! few records that it lacks, and writes a node's checkpoints. Until then nothing is decided, and a repeat
//! begins afresh. The first *conversion* fixes the plan, and a repeat finishes that one.
//!
//! Invariant: a machine is converted only to the plan for which it was last prepared, and the first machine that has
//! the cut is converted before any other. Of two commands that run at once, only one gets past that machine. So they
//! cannot make two ledgers, unless they leave machines out.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use client::Endpoint;
use config::{
    Amendment, Certificate, Cluster, FollowedLedger, Identity, Loss, Policy, Predecessor, Stamp,
    Takeover,
};
use ledger::{ArchiveOffset, Epoch, Note};
use serde::{Deserialize, Serialize};
use service::{Caller, StandbyPosition, StandbyStop};
use tokio::runtime::Builder;
use uuid::Uuid;

use super::books::side_by_side;
use super::{Found, Halt, Step};
use crate::Progress;
use crate::old_nodes::{Address, ensure_stopped};
use crate::restore::range_of_former_nodes;
use crate::source::Source;

/// A machine that lacks more than this is left to copy from its peers, once the ledger serves.
const EXTENSION_LEN_MAX: u64 = 64 << 20;
/// A standby whose ledger serves gets a new cut well within this time.
const NEW_CUT_WITHIN: Duration = Duration::from_millis(800);
/// This allows for a machine that has just been started, and has to load its books.
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(120);

/// All that the machines must agree on.
#[derive(Clone, Deserialize, Serialize)]
pub struct Plan {
    pub standby: Uuid,
    /// The new ledger's ID.
    pub ledger: Uuid,
    pub predecessor: Predecessor,
    lost_ledger: Option<Uuid>,
    /// The cut from which the new ledger goes on.
    pub position: StandbyPosition,
    pub(super) keeps_two_person: bool,
    pub(super) policy: Policy,
    stamp: Stamp,
}

impl Plan {
    /// Adds what the old ledger's nodes have been told since the standby stopped.
    pub fn add_policy(&mut self, latest: Policy) {
        self.policy.merge(latest.for_successor());
    }

    pub(super) fn applied_to(&self, standby: &Cluster) -> Cluster {
        let mut cluster = standby.clone();
        let (of, lost_ledger) = (self.predecessor, self.lost_ledger);
        cluster.succeed(self.ledger, Takeover::Promotion { of, lost_ledger });
        cluster
    }

    pub(super) fn note(&self) -> Note {
        let Predecessor { ledger: old, loss } = self.predecessor;
        let what = format!("promote the standby of ledger {old} as {}; {loss}", self.ledger);
        config::note("promote", self.ledger, self.stamp, what)
    }
}

/// The cut that a promotion would begin from.
pub struct Candidate {
    pub machine: String,
    pub position: StandbyPosition,
    pub loss: Loss,
}

/// The machines of a standby that a command reaches, as they were after its last step on each.
pub struct Machines<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) perform: &'a (dyn Fn(&str, &Step) -> Result<Found> + Sync),
    pub found: BTreeMap<String, Found>,
    /// The machines whose data a step has shown to be of no use.
    pub damaged: BTreeMap<String, String>,
}

impl<'a> Machines<'a> {
    /// Fails unless `perform` reaches each of the named machines.
    pub fn inspect(
        cluster: &'a Cluster,
        names: &[String],
        perform: &'a (dyn Fn(&str, &Step) -> Result<Found> + Sync),
    ) -> Result<Self> {
        let found = names.iter().map(|name| (name.clone(), Found::default())).collect();
        let mut machines = Self::of(cluster, found, perform);
        machines.on_all(&Step::Inspect).map(|()| machines)
    }

    /// For machines that have been inspected.
    pub fn of(
        cluster: &'a Cluster,
        found: BTreeMap<String, Found>,
        perform: &'a (dyn Fn(&str, &Step) -> Result<Found> + Sync),
    ) -> Self {
        let damage = |(name, found): (&String, &Found)| Some((name.clone(), found.damage.clone()?));
        Self { cluster, perform, damaged: found.iter().filter_map(damage).collect(), found }
    }

    fn on_all(&mut self, step: &Step) -> Result<()> {
        self.on(|_| true, |_| step.clone())
    }

    fn on(
        &mut self,
        is_meant: impl Fn(&Found) -> bool,
        step: impl Fn(&Found) -> Step,
    ) -> Result<()> {
        let meant = self.found.iter().filter(|(_, found)| is_meant(found));
        let perform = |(name, step): (&String, Step)| {
            let found = (self.perform)(name, &step).with_context(|| format!("on {name}"))?;
            Ok((name.clone(), found))
        };
        for (name, found) in side_by_side(meant.map(|(name, found)| (name, step(found))), perform)?
        {
            self.damaged.extend(found.damage.clone().map(|damage| (name.clone(), damage)));
            self.found.insert(name, found);
        }
        Ok(())
    }

    /// The plan of an earlier run that has converted a machine, and so cannot be withdrawn. There may be
    /// two, if every such machine was left out of a later run. That run's plan is then the one that counts.
    pub fn fixed_plan(&self) -> Option<Plan> {
        let converted = self.found.values().filter(|found| found.is_converted);
        converted
            .filter_map(|found| Some(found.prepared.clone()?.plan))
            .max_by_key(|plan| plan.ledger)
    }

    fn follows(&self) -> Result<&config::Follows> {
        self.cluster.follows.as_ref().context("this standby has been promoted already")
    }

    /// The old ledger, with the latest addresses that any machine knows.
    pub fn ledger(&self) -> Result<Cluster> {
        let listed = &self.follows()?.ledger;
        Ok(self.cluster.followed(self.followed().unwrap_or(listed)))
    }

    /// The machines keep this after their conversion, when the cluster file no longer has it.
    fn followed(&self) -> Option<&FollowedLedger> {
        let learned =
            self.found.values().filter_map(|found| Some(&found.followed.as_ref()?.ledger));
        let listed = self.cluster.follows.iter().map(|follows| &follows.ledger);
        learned.chain(listed).max_by_key(|ledger| ledger.topology_version)
    }

    /// The machines whose cuts may be promoted. If some have found that the ledger has lost their history, the
    /// others may have followed it into another one, whose later epochs lack answers that those have.
    fn eligible(&self) -> impl Iterator<Item = (&String, &Found)> {
        let has_two_histories = self.found.values().any(has_lost_answers);
        self.found.iter().filter(move |(_, found)| !has_two_histories || has_lost_answers(found))
    }

    pub fn candidate(&self) -> Result<Candidate> {
        let sound = self.eligible().filter(|(name, _)| !self.damaged.contains_key(*name));
        let with_cut = sound.filter_map(|(name, found)| Some((name, found.position.clone()?)));
        let Some((machine, position)) = with_cut.max_by_key(|(_, position)| position.epoch) else {
            let damage = self.damaged.iter().map(|(name, damage)| format!("\n  {name}: {damage}"));
            bail!("no machine of the standby has a sound cut{}", String::from_iter(damage));
        };
        let mut learned = self.eligible().filter_map(|(_, found)| found.followed.as_ref());
        let loss = match learned.any(|followed| followed.has_lost_history) {
            true => Loss::Unknown,
            false => Loss::since(UNIX_EPOCH + Duration::from_millis(position.time.0)),
        };
        Ok(Candidate { machine: machine.clone(), position, loss })
    }

    /// Fails if anything shows that the old ledger runs. Both would then pay out the same money.
    ///
    /// A dead region and one that is cut off look alike, so `stopped` must name each of its data nodes too.
    pub fn ensure_ledger_has_stopped(&mut self, stopped: &[String]) -> Result<()> {
        let ledger = self.ledger()?;
        ensure_data_nodes_stopped(&ledger, stopped, ", or move with --planned")?;
        let unnamed = ledger.data_nodes().map(|node| &*node.name);
        let unnamed = Vec::from_iter(unnamed.filter(|&name| stopped.iter().all(|it| it != name)));
        ensure!(
            unnamed.is_empty(),
            "the old ledger may only be cut off from here ({}), and the same money could then be spent in \
             both. Make sure that those nodes are stopped for good, and name them with --stopped",
            unnamed.join(", ")
        );
        ensure!(
            !self.still_gets_cuts()?,
            "the old ledger has not stopped, for the standby still gets its cuts; stop it for good, or move with --planned"
        );
        Ok(())
    }

    /// Fails if the old ledger has come back since the plan was made. That was minutes ago for a large ledger, and
    /// may have been days ago for a repeat. The operator has given their word on the nodes that do not answer.
    fn ensure_ledger_is_not_back(&mut self) -> Result<()> {
        let Some(followed) = self.followed() else { return Ok(()) };
        let mut ledger = self.cluster.followed(followed);
        ledger.acting_operator.clone_from(&self.cluster.acting_operator);
        // The new ledger may have been given some of the old machines since.
        ledger.nodes.retain(|old| self.cluster.nodes.iter().all(|new| new.api != old.api));
        let names = Vec::from_iter(ledger.nodes.iter().map(|node| node.name.clone()));
        let advice = ", and run this again";
        if ensure_data_nodes_stopped(&ledger, &names, advice).is_err() {
            // The old nodes still run after a planned move, and can then tell that they are closed for good.
            let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            let answers = runtime.block_on(client::policies(&ledger, None));
            for (name, answer) in answers.into_iter().flatten() {
                if answer.is_ok_and(|answer| answer.policy.closure_of(ledger.id).is_final) {
                    ledger.nodes.retain(|node| node.name != name);
                }
            }
            return ensure_data_nodes_stopped(&ledger, &names, advice);
        }
        let may_follow = self.found.values().any(|found| found.is_running && !found.is_converted);
        ensure!(
            !may_follow || !self.still_gets_cuts()?,
            "the old ledger is back, for the standby gets its cuts, and the same money could be spent in both; stop \
             it for good{advice}"
        );
        Ok(())
    }

    /// This host may be cut off from a ledger that the standby still reaches. One last round may be ending.
    pub fn still_gets_cuts(&mut self) -> Result<bool> {
        for _ in 0..2 {
            let before = self.latest_epoch();
            sleep(NEW_CUT_WITHIN);
            self.on_all(&Step::Inspect)?;
            if self.latest_epoch() <= before {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// All that any machine has learned of the ledger's policy.
    pub fn policy(&self) -> Policy {
        let mut policy = Policy::default();
        let saved = self.found.values().filter_map(|found| found.policy.clone());
        saved.for_each(|saved| policy.merge(saved));
        policy
    }

    fn latest_epoch(&self) -> Option<Epoch> {
        self.found.values().filter_map(|found| Some(found.position.as_ref()?.epoch)).max()
    }

    /// Starts the machines that have been following, and waits until one has a cut from after this call.
    /// Returns the epoch of the earliest such cut.
    pub fn catch_up(&mut self) -> Result<Epoch> {
        self.follow_again()?;
        // A cut from a history that the ledger has lost could have a later epoch, but it would not advance.
        let (before, began) = (self.candidate()?.position, Instant::now());
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let nodes = Endpoint::all(&self.ledger()?, Caller::Operator)?;
        let epoch = Source::of_standby(runtime.handle().clone(), &nodes, 0).make_cut()?;
        loop {
            self.on_all(&Step::Inspect)?;
            if let Some((name, halt)) =
                self.found.iter().find_map(|(name, found)| Some((name, found.halt?)))
            {
                bail!("{name} of the standby has stopped following, because {halt}");
            }
            let newest = self.candidate()?.position;
            if newest.epoch >= epoch && newest != before {
                return Ok(epoch);
            }
            ensure!(
                began.elapsed() < CATCHES_UP_WITHIN,
                "the standby does not catch up; see `meridian standby status`"
            );
            sleep(NEW_CUT_WITHIN / 8);
        }
    }

    /// Starts a standby again that a promotion has stopped, and has not converted.
    pub fn follow_again(&mut self) -> Result<()> {
        self.on(|found| found.position.is_some(), |_| Step::Follow)
    }

    /// Stops the machines, and prepares them for the newest cut that proves sound. `loss_of` is given each cut
    /// that is tried, and returns the loss to announce, or refuses.
    pub fn prepare(
        &mut self,
        stamp: Stamp,
        loss_of: impl Fn(&Candidate) -> Result<Loss>,
        progress: Progress,
    ) -> Result<Plan> {
        progress("stopping the standby");
        self.on_all(&Step::Stop)?;
        loop {
            let candidate = self.candidate()?;
            let plan = self.plan(&candidate, loss_of(&candidate)?, stamp)?;
            let Some(extension) = self.read_from(&candidate)? else { continue };
            progress("checking the books, and writing the nodes' checkpoints");
            let has_two_histories = self.found.values().any(has_lost_answers);
            let step = |found: &Found| {
                let needs_it = has_lost_answers(found) == has_two_histories
                    && lacking(found, &candidate.position).is_some();
                Step::Prepare(plan.clone().into(), extension.clone().filter(|_| needs_it))
            };
            self.on(|_| true, step)?;
            if self.found.values().any(is_filled) {
                self.ensure_one_history(&candidate)?;
                if self.has_sound_history(&candidate, progress)? {
                    return Ok(plan);
                }
                continue;
            }
            self.damaged.entry(candidate.machine).or_insert("its cut has changed".into());
        }
    }

    /// The check of the books reads only the latest records, and nodes repair older ones from each other. But if one
    /// machine alone has the cut, the others are about to set aside their copies of those. So it reads them all first.
    fn has_sound_history(&mut self, candidate: &Candidate, progress: Progress) -> Result<bool> {
        let [only] = self.filled()[..] else { return Ok(true) };
        let only = only.to_owned();
        let has_copy = |(name, found): (&String, &Found)| {
            *name != only && found.position.is_some() && !self.damaged.contains_key(name)
        };
        if !self.eligible().any(has_copy) {
            return Ok(true);
        }
        progress(&format!("reading the whole history on {only}, which alone has the newest cut"));
        self.check_records(&only, vec![ArchiveOffset(0); candidate.position.partitions.len()])
    }

    /// Returns whether the machine's records from these offsets on are intact, and otherwise notes it as damaged.
    pub(super) fn check_records(&mut self, name: &str, from: Vec<ArchiveOffset>) -> Result<bool> {
        let found = (self.perform)(name, &Step::CheckRecords(from));
        let damage = found.with_context(|| format!("on {name} of the standby"))?.damage;
        self.damaged.extend(damage.clone().map(|damage| (name.to_owned(), damage)));
        Ok(damage.is_none())
    }

    /// A machine that was down when the ledger went back has had no chance to notice that, and to stop.
    fn ensure_one_history(&self, Candidate { machine, position, .. }: &Candidate) -> Result<()> {
        let differs = |found: &Found| {
            let Some(own) = found.position.as_ref().filter(|own| own.epoch <= position.epoch)
            else {
                return false;
            };
            let mut pairs = own.partitions.iter().zip(&position.partitions);
            own.epoch == position.epoch && own != position
                || pairs.any(|(own, chosen)| own.archive_end > chosen.archive_end)
                || found.prepared.as_ref().is_some_and(|prepared| prepared.has_other_history)
        };
        match self.eligible().find(|(_, found)| differs(found)) {
            None => Ok(()),
            Some((other, _)) => bail!(
                "the ledger has had two histories, and {other} has answers that {machine} lacks. The earlier cut in \
                 `meridian standby status` keeps the word that was given first, so name the machines with a later one with --without"
            ),
        }
    }

    /// What the machines that are a little behind lack, if there are any. Returns `None` if it cannot be read.
    fn read_from(
        &mut self,
        Candidate { machine, position, .. }: &Candidate,
    ) -> Result<Option<Option<super::step::Extension>>> {
        let starts = self.eligible().filter_map(|(_, found)| lacking(found, position));
        let earliest = |one: Vec<_>, other| {
            one.into_iter().zip(other).map(|(one, other)| ArchiveOffset::min(one, other)).collect()
        };
        let Some(from) = starts.reduce(earliest) else { return Ok(Some(None)) };
        let read =
            (self.perform)(machine, &Step::Read(from)).with_context(|| format!("on {machine}"))?;
        if read.extension.is_none() {
            self.damaged.insert(machine.clone(), read.damage.unwrap_or("it cannot be read".into()));
        }
        Ok(read.extension.map(Some))
    }

    fn plan(&self, candidate: &Candidate, loss: Loss, stamp: Stamp) -> Result<Plan> {
        let old = self.ledger()?.id;
        let (mut latest, mut lost_ledger) = (old, None);
        for found in self.found.values() {
            lost_ledger =
                lost_ledger.max(found.followed.as_ref().and_then(|followed| followed.lost_ledger));
            if let Some(Halt::Replaced(successor)) = found.halt {
                latest = latest.max(successor);
            }
        }
        let policy = self.policy();
        let keeps_two_person = self.cluster.keeps_two_person || policy.had_two_person_rule();
        let mut policy = policy.for_successor();
        self.cluster.repeat_revocations(&mut policy, stamp)?;
        let own = Certificate::load(&self.follows()?.credentials.cert)?.serial;
        // The operator `standby` may copy the whole ledger, and any admin host may have issued it a certificate.
        let standby = Identity::Operator(service::standby_operator());
        let others = self.cluster.generations(policy.ranges())?.all_of(&standby);
        let revoke =
            range_of_former_nodes(self.cluster)?.into_iter().chain([own, others]).collect();
        policy.amend(Amendment { revoke, ..Amendment::default() }, stamp);
        // These are the promotion's doing, and must not use up what its operator may revoke alone in a day.
        let made = policy.revoked.iter().filter(|(_, made)| **made == stamp);
        policy.confirmed.extend(made.map(|(&serial, _)| serial));
        Ok(Plan {
            standby: self.cluster.id,
            // Clients may know a successor of the old ledger, and take the greatest ID for the true one.
            ledger: config::new_ledger_id(Some(latest.max(self.cluster.id))),
            predecessor: Predecessor { ledger: old, loss },
            lost_ledger: if loss == Loss::Nothing { lost_ledger } else { Some(latest) },
            position: candidate.position.clone(),
            keeps_two_person,
            policy,
            stamp,
        })
    }

    /// Converts and starts the machines, and returns the new ledger's cluster file, which it has saved.
    pub fn finish(&mut self, plan: &Plan, progress: Progress) -> Result<Cluster> {
        let is_prepared =
            |found: &Found| found.prepared.as_ref().is_some_and(|it| it.plan.ledger == plan.ledger);
        let is_stale =
            |found: &Found| found.is_converted && found.prepared.is_some() && !is_prepared(found);
        let is_promoted = self.cluster.follows.is_none();
        if is_promoted
            && self.cluster.id > plan.ledger
            && self.cluster.promoted_to() == Some(plan.ledger)
        {
            let absent =
                self.found.iter().filter(|(_, found)| !found.is_converted || is_stale(found));
            let absent = Vec::from_iter(absent.map(|(name, _)| name.as_str()));
            bail!(
                "the promotion is over, for its ledger has since been recovered as {}. Machines that are not part of \
                 that ledger: {}. For those, see \"Bring the lost machines back\" in docs/recovery.md",
                self.cluster.id,
                if absent.is_empty() { "none".into() } else { absent.join(", ") }
            );
        }
        let is_superseded = is_promoted && self.cluster.id > plan.ledger;
        if let Some((name, _)) = self
            .found
            .iter()
            .find(|(_, found)| is_stale(found) || is_superseded && found.is_converted)
        {
            bail!(
                "{name} was converted by an earlier promotion, which a later one has replaced. Move its data \
                 directory's contents and its /etc/meridian away, install a new bundle, and start it"
            );
        }
        self.ensure_ledger_is_not_back()?;
        self.on(
            |found| !found.is_converted && !is_prepared(found),
            |_| Step::Prepare(plan.clone().into(), None),
        )?;
        let filled = self.filled();
        let first = filled
            .first()
            .context("no machine has the promotion's cut any more; run this again")?;
        progress("converting the machines");
        // If this is interrupted, the machines that have fixed the plan must be those that have its cut.
        let convert = |_: &Found| Step::Convert(plan.clone().into());
        (self.perform)(first, &Step::Convert(plan.clone().into()))
            .with_context(|| format!("on {first}"))?;
        self.on(is_filled, convert)?;
        self.on(|found| !is_filled(found), convert)?;
        let mut cluster = self.cluster.clone();
        let lock = cluster.lock_and_reload()?;
        let cluster = plan.applied_to(&cluster);
        cluster.save()?;
        drop(lock);
        progress("starting the nodes");
        self.on_all(&Step::Start).map(|()| cluster)
    }

    /// The names of the machines whose nodes start with the whole ledger.
    pub fn filled(&self) -> Vec<&str> {
        self.found
            .iter()
            .filter(|(_, found)| is_filled(found))
            .map(|(name, _)| name.as_str())
            .collect()
    }
}

/// Fails if one of the ledger's data nodes answers, or may do so and is not named as `stopped`.
fn ensure_data_nodes_stopped(ledger: &Cluster, stopped: &[String], advice: &str) -> Result<()> {
    let is_data = |address: &Address| ledger.data_nodes().any(|node| node.name == address.name);
    let addresses = BTreeSet::from_iter(Address::all(ledger).filter(is_data));
    ensure_stopped(&fs_err::read_to_string(&ledger.ca)?, &addresses, stopped, advice)
}

pub(super) fn has_lost_answers(found: &Found) -> bool {
    found.position.is_some() && found.halt == Some(Halt::Check(StandbyStop::OtherHistory))
}

fn is_filled(found: &Found) -> bool {
    found.prepared.as_ref().is_some_and(|prepared| prepared.is_filled)
}

/// Where the machine's archives end, if it is a little behind `wanted`.
fn lacking(found: &Found, wanted: &StandbyPosition) -> Option<Vec<ArchiveOffset>> {
    let own = found.position.as_ref().filter(|own| own.epoch < wanted.epoch)?;
    let pairs = own.partitions.iter().zip(&wanted.partitions);
    let gaps = pairs.map(|(own, wanted)| wanted.archive_end.0.checked_sub(own.archive_end.0));
    let is_near = gaps.sum::<Option<u64>>()? <= EXTENSION_LEN_MAX;
    is_near.then(|| own.partitions.iter().map(|partition| partition.archive_end).collect())
}
