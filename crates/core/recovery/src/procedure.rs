//! The order of a recovery's steps.
//!
//! ```text
//!   inspect -> dry run -> confirm -> seal all -> add the witness's entries -> plan -> deliver the standby's cut
//!     -> adopt on all -> fence the lost -> store on all -> mark the lost -> convert each -> record -> start
//!                                          ^ the commit point
//! ```
//! Until one folder has stored the plan, the command can be run again with any list of lost
//! machines. A machine that has returned can then be sealed too, which loses nothing. Once a folder
//! has stored the plan, every later run that reaches that folder completes the same plan.
//!
//! Invariant: every survivor is sealed, and has the new ID in its cluster file, before any folder
//! is converted. So no survivor serves the old ledger while the new one can serve.
//!
//! Invariant: every survivor has stored the plan before any is converted, and none stores a second
//! plan meanwhile. Two operators' runs could otherwise each convert some, to different ledgers.
//!
//! A lost machine that can be reached is fenced, and then decides between two runs as a common survivor
//! does. It is marked as superseded before any survivor is converted, but only after the commit point,
//! since until then it may still be kept.
//!
//! The witness goes first. Two runs usually have it in common, and the loser then stores nothing.
//!
//! Invariant: the operator's cluster file gets the new ID only once that ledger can serve, or has
//! run. Until then the few folders that have the plan may be lost, and the others must still be
//! recovered as the old ledger.

use std::collections::BTreeSet;

use ledger::{Answers, Intent, IntentKey};
use replication::offline::DiskSummary;
use replication::{GroupId, Location, Machine};
use uuid::Uuid;

use crate::doubt::{Said, binding_answers};
use crate::plan::{
    check_damaged_plans, check_ledgers, check_numbers_of_witness, lacks_old_history,
};
use crate::{Folder, Folders, Plan, Refusal, Risk, Roster, StandbyCut, Step, witness_entries};

/// The operator and the surviving machines, as a recovery sees them.
pub trait Machines {
    type Error;

    /// Has each of these machines check the step with [`Folder::needs`] and carry it out, in any
    /// order. Returns their folders afterwards.
    fn perform(&mut self, names: &[String], step: &Step) -> Result<Folders, Self::Error>;
    /// Tries [`Step::Probe`] on the machines that are named as lost, and returns the folders of those
    /// that answer.
    fn probe_lost(&mut self) -> Folders {
        Folders::new()
    }
    /// Finds [`crate::Operator::restarted`], given the survivors' folders before this run has changed any.
    fn restarted(&mut self, _folders: &Folders) -> Result<Vec<String>, Self::Error> {
        Ok(Vec::new())
    }
    /// Whether the operator knows of a loss that the survivors may not show.
    fn announces_a_loss(&self) -> bool {
        false
    }
    /// What the sender of a request in [`Plan::in_doubt`] says.
    fn said(&self, _key: IntentKey, _request: &Intent) -> Said {
        Said::Unknown
    }
    /// The newest cut that a standby has of this ledger, if the operator has named one. It changes nothing.
    fn standby_cut(&mut self, _ledger: Uuid) -> Result<Option<StandbyCut>, Self::Error> {
        Ok(None)
    }
    /// Has that standby check its books, and the records that this plan takes from it. If they are damaged,
    /// [`Self::standby_cut`] may give an earlier cut afterwards.
    fn check_standby(&mut self, _plan: &Plan) -> Result<(), Self::Error> {
        Ok(())
    }
    /// Sends the survivors [`Plan::from_standby`], by [`Step::Deliver`] and [`Step::CheckDelivery`].
    fn deliver(&mut self, _plan: &Plan) -> Result<(), Self::Error> {
        Ok(())
    }
    /// A random ID that is greater than `after`.
    fn new_ledger_id(&mut self, after: Uuid) -> Uuid;
    /// Shows the operator what is at stake, and returns whether to go on.
    fn confirm(&mut self, plan: &Plan) -> Result<bool, Self::Error>;
    /// Asks whether to complete a recovery that an earlier run committed to. If `survivors` are not
    /// those of the plan, a second recovery will follow, and its risk is not known yet.
    fn confirm_resuming(&mut self, plan: &Plan, survivors: &[String]) -> Result<bool, Self::Error>;
    /// Writes the plan's ledger to the operator's cluster file.
    fn record(&mut self, plan: &Plan) -> Result<(), Self::Error>;
}

#[derive(Debug)]
pub enum Outcome {
    /// Every survivor has been converted and started.
    Recovered(Box<Plan>),
    /// The operator did not confirm this plan.
    Declined(Box<Plan>),
}

#[derive(Debug)]
pub enum Stop<Error> {
    Refused(Refusal),
    Failed(Error),
}

/// `survivors` names every machine of the roster that is not lost.
pub fn recover<M: Machines>(
    machines: &mut M,
    mut roster: Roster,
    survivors: &[String],
) -> Result<Outcome, Stop<M::Error>> {
    let mut folders = inspect(machines, survivors).map_err(Stop::Failed)?;
    roster.operator.restarted = machines.restarted(&folders).map_err(Stop::Failed)?;
    check_damaged_plans(&folders).map_err(Stop::Refused)?;
    check_plan_of_witness(&roster, &folders).map_err(Stop::Refused)?;
    let lost = machines.probe_lost();
    let stored =
        folders.values().filter_map(|folder| folder.plan.clone()).max_by_key(|plan| plan.ledger);
    if let Some(plan) = stored.filter(|plan| plan.ledger >= roster.ledger) {
        if is_unfinished(&plan, &roster, &folders) {
            // A machine that the plan gave up cannot join it, and the operator should hear so
            // before anything changes.
            let mut returned = folders.clone();
            returned.retain(|name, _| !plan.survivors.contains_key(name));
            check_ledgers(plan.ledger, &returned).map_err(Stop::Refused)?;
            check_for_rivals(&plan, &lost).map_err(Stop::Refused)?;
            if !machines.confirm_resuming(&plan, survivors).map_err(Stop::Failed)? {
                return Ok(Outcome::Declined(plan));
            }
            folders = complete(machines, &plan, &folders, &lost).map_err(Stop::Failed)?;
            let says_enough = !machines.announces_a_loss()
                || plan.risk.as_ref().is_some_and(|it| it.since.is_none());
            if says_enough && can_serve(&plan, &roster, &folders) {
                return start(machines, plan, survivors);
            }
        } else if plan.ledger > roster.ledger {
            machines.record(&plan).map_err(Stop::Failed)?;
        }
        // Either the survivors are no longer those of that plan, or it announces too little, or the
        // operator's file had missed it. In each case it is the plan's ledger that may need a recovery now.
        roster.ledger = plan.ledger;
    }

    check_numbers_of_witness(&roster, &folders).map_err(Stop::Refused)?;
    let ids = folders
        .values()
        .flat_map(|it| it.ledger.into_iter().chain(it.plan.as_ref().map(|it| it.ledger)));
    let ledger = machines.new_ledger_id(ids.fold(roster.ledger, Ord::max));
    let plan_from = |machines: &mut M, folders: &Folders, is_dry_run| {
        let plan = make_plan(machines, &roster, folders, ledger, is_dry_run)?;
        check_for_rivals(&plan, &lost).map(|()| Box::new(plan)).map_err(Stop::Refused)
    };
    let dry_run = plan_from(machines, &folders, true)?;
    if !machines.confirm(&dry_run).map_err(Stop::Failed)? {
        return Ok(Outcome::Declined(dry_run));
    }

    if dry_run.from_standby.is_some() {
        machines.check_standby(&dry_run).map_err(Stop::Failed)?;
    }
    let mut folders = seal(machines, &folders, dry_run.old_ledger).map_err(Stop::Failed)?;
    if witness_entries::carry_over(machines, &roster, &folders).map_err(Stop::Failed)? {
        // A second seal changes nothing, and describes the folders as they are now.
        folders = seal(machines, &folders, dry_run.old_ledger).map_err(Stop::Failed)?;
    }
    let mut plan = plan_from(machines, &folders, false)?;
    // The standby may have finished a last round since, or the witness's entries may have been damaged.
    if plan.from_standby.is_some() && dry_run.from_standby.is_none() {
        machines.check_standby(&plan).map_err(Stop::Failed)?;
        plan = plan_from(machines, &folders, false)?;
    }
    let shown = BTreeSet::from_iter(dry_run.in_doubt.iter().map(|it| it.0));
    let is_accepted = Risk::is_within(plan.risk.as_ref(), dry_run.risk.as_ref())
        && plan.in_doubt.iter().all(|it| shown.contains(&it.0));
    if !is_accepted && !machines.confirm(&plan).map_err(Stop::Failed)? {
        return Ok(Outcome::Declined(plan));
    }
    if plan.from_standby.is_some() {
        machines.deliver(&plan).map_err(Stop::Failed)?;
    }
    convert(machines, &plan, survivors, &lost, false).map_err(Stop::Failed)?;
    start(machines, plan, survivors)
}

/// If a standby has more, it goes on from that. Otherwise, if some requests are in doubt, it reads them, and plans again with their senders' answers.
fn make_plan<M: Machines>(
    machines: &mut M,
    roster: &Roster,
    folders: &Folders,
    ledger: Uuid,
    is_dry_run: bool,
) -> Result<Plan, Stop<M::Error>> {
    let a_loss = machines.announces_a_loss();
    let plan_with = |answers| {
        Plan::announcing(a_loss, is_dry_run, answers, roster, folders, ledger)
            .map_err(Stop::Refused)
    };
    let standby = machines.standby_cut(roster.ledger).map_err(Stop::Failed)?;
    let plan = plan_with(Answers::new())?;
    if let Some(cut) = standby
        && needs_cut(machines, roster, &plan, &cut)?
    {
        return plan.with_standby(cut, a_loss, roster, folders).map_err(Stop::Refused);
    }
    let Some(doubt) = plan.doubt else { return Ok(plan) };

    let names = Vec::from_iter(BTreeSet::from_iter(doubt.logs.iter().map(|it| it.machine.clone())));
    let listed = machines.perform(&names, &Step::ListRequests(doubt)).map_err(Stop::Failed)?;
    let (sites_key, mut seen) = (roster.key(folders).map_err(Stop::Refused)?, BTreeSet::new());
    let requests =
        listed.into_values().flat_map(|it| it.requests).map(|it| (it.key(sites_key.0), it));
    let in_doubt = Vec::from_iter(requests.filter(|&(key, _)| seen.insert(key)));
    let mut plan = plan_with(binding_answers(&in_doubt, |key, it| machines.said(key, it)))?;
    plan.in_doubt = in_doubt;
    Ok(plan)
}

/// A plan does without the standby only if the survivors prove that they have its cut, or if it admits a loss of any age.
fn needs_cut<M: Machines>(
    machines: &mut M,
    roster: &Roster,
    plan: &Plan,
    cut: &StandbyCut,
) -> Result<bool, Stop<M::Error>> {
    if plan.is_behind(cut) {
        return Ok(true);
    }
    let names = Vec::from_iter(plan.survivors.keys().filter(|it| !roster.is_witness(it)).cloned());
    let answers = machines.perform(&names, &Step::FindCut(cut.clone())).map_err(Stop::Failed)?;
    plan.yields_to(cut, cut.lineage(&answers)).map_err(Stop::Refused)
}

/// The survivors of another run are sealed, so they answer no call and look like dead machines.
fn check_for_rivals(plan: &Plan, lost: &Folders) -> Result<(), Refusal> {
    match lost.iter().find_map(|(name, folder)| Some((name.clone(), folder.rival_of(plan)?))) {
        Some((name, found)) => Err(Refusal::RivalOnLostMachine { name, found }),
        None => Ok(()),
    }
}

/// A stored plan is completed as it is, and the witness may be the only machine that has it.
fn check_plan_of_witness(roster: &Roster, folders: &Folders) -> Result<(), Refusal> {
    for (name, folder) in folders.iter().filter(|(name, _)| roster.is_witness(name)) {
        if let Some(plan) = &folder.plan
            && !plan.is_signed_with(roster.key(folders)?)
        {
            return Err(Refusal::FalsePlan(name.clone()));
        }
    }
    Ok(())
}

/// Running nodes are read at different moments, so one may show the effects of entries that another
/// got just after it was read. Logs only grow. So the effects, such as a checkpoint's epoch or a
/// record of a peer's commit or start, are taken from a first reading, and the logs from a second.
fn inspect<M: Machines>(machines: &mut M, survivors: &[String]) -> Result<Folders, M::Error> {
    let first = machines.perform(survivors, &Step::Inspect)?;
    if !first.values().any(|folder| folder.in_use) {
        return Ok(first);
    }
    let mut second = machines.perform(survivors, &Step::Inspect)?;
    for ((name, later), earlier) in second.iter_mut().zip(first.into_values()) {
        // The folder has been emptied or swapped in between, so the first reading says nothing
        // about it.
        if later.ledger != earlier.ledger {
            continue;
        }
        if is_witness(name, later) {
            later.is_advancing = later.disk.logs != earlier.disk.logs;
            later.disk.logs = earlier.disk.logs.clone();
        }
        let DiskSummary { topology, claims, .. } = &mut later.disk;
        if let Some(topology) = topology {
            for peer in topology.nodes().filter(|&it| topology.name(it) != name) {
                // A replacement may have a lower claim than the machine that the first reading knew.
                claims.set(peer, claims.of(peer).min(earlier.disk.claims.of(peer)));
            }
        }
        for (group, log) in &mut later.disk.logs {
            let earlier = earlier.disk.logs.get(group);
            log.peer_commits = earlier.map(|it| it.peer_commits).unwrap_or_default();
        }
        for (group, epochs) in &mut later.epochs {
            let earlier = earlier.epochs.get(group).cloned().unwrap_or_default();
            (epochs.checkpoint, epochs.executed) = (earlier.checkpoint, earlier.executed);
        }
    }
    Ok(second)
}

fn is_witness(name: &str, folder: &Folder) -> bool {
    folder
        .disk
        .topology
        .iter()
        .any(|it| it.find(name).is_some_and(|node| it.location(node) == Location::Witness))
}

/// Whether an earlier run was interrupted while it carried out this plan.
fn is_unfinished(plan: &Plan, roster: &Roster, folders: &Folders) -> bool {
    let awaits_conversion = |(name, folder): (&String, &Folder)| {
        plan.survivors.contains_key(name) && folder.sealed && folder.ledger != Some(plan.ledger)
    };
    let awaits_start = !has_run(plan, folders)
        && (roster.ledger < plan.ledger || can_serve(plan, roster, folders));
    awaits_start || folders.iter().any(awaits_conversion)
}

/// Whether any group has held an election under the new ID.
fn has_run(plan: &Plan, folders: &Folders) -> bool {
    let converted = folders.values().filter(|folder| folder.ledger == Some(plan.ledger));
    converted.flat_map(|folder| folder.disk.logs.values()).any(|log| log.term > plan.start.term)
}

/// Whether the plan's survivors are all converted, and one of them still has each log that it kept,
/// and one each partition's old history.
///
/// An earlier or a later witness than the plan's is not one of its survivors, although it has the
/// same name. The plan's topology would shut it out, so only a second recovery helps.
fn can_serve(plan: &Plan, roster: &Roster, folders: &Folders) -> bool {
    let topology = &plan.start.topology;
    let is_kept = |group| {
        let mut logs = folders.values().filter_map(|folder| folder.disk.logs.get(&group));
        logs.any(|log| log.committed >= topology.group_config(group).changed_at)
    };
    let witness = topology.machine(topology.group_config(GroupId(0)).witness);
    let is_other_witness = |listed: &Machine| {
        witness.is_some_and(|planned| listed.name == planned.name && listed.since != planned.since)
    };
    folders.keys().eq(plan.survivors.keys())
        && folders.values().all(|folder| folder.ledger == Some(plan.ledger) && !folder.sealed)
        && !roster.machines.iter().any(is_other_witness)
        && topology.groups().all(is_kept)
        && !lacks_old_history(roster, folders)
}

/// Converts those of the plan's survivors that are still at hand, and returns all the folders
/// afterwards.
fn complete<M: Machines>(
    machines: &mut M,
    plan: &Plan,
    folders: &Folders,
    lost: &Folders,
) -> Result<Folders, M::Error> {
    let mut remaining = folders.clone();
    remaining.retain(|name, folder| {
        plan.survivors.contains_key(name) && folder.ledger != Some(plan.ledger)
    });
    // Only a folder that has been emptied since the earlier run is not sealed, or else the next
    // step refuses it.
    let emptied = remaining
        .clone()
        .into_iter()
        .filter(|(_, folder)| !folder.has_heard_from_its_ledger())
        .collect();
    seal(machines, &emptied, plan.old_ledger)?;
    // The lost machines are fenced even if a second recovery is to follow. That one may be refused, and a
    // converted node runs as soon as its machine restarts.
    let converted =
        convert(machines, plan, &remaining.into_keys().collect::<Vec<_>>(), lost, true)?;
    Ok(folders.clone().into_iter().chain(converted).collect())
}

fn seal<M: Machines>(
    machines: &mut M,
    folders: &Folders,
    ledger: Uuid,
) -> Result<Folders, M::Error> {
    let found = folders.iter().map(|(name, folder)| (name.clone(), folder.ledger)).collect();
    machines.perform(&folders.keys().cloned().collect::<Vec<_>>(), &Step::Seal { found, ledger })
}

fn convert<M: Machines>(
    machines: &mut M,
    plan: &Plan,
    names: &[String],
    lost: &Folders,
    is_stored: bool,
) -> Result<Folders, M::Error> {
    machines.perform(names, &Step::Adopt { plan: plan.clone().into(), is_stored })?;
    fence(machines, plan, lost, is_stored)?;
    let topology = &plan.start.topology;
    let witness = topology.name(topology.group_config(GroupId(0)).witness);
    let (first, rest): (Vec<_>, Vec<_>) = names.iter().cloned().partition(|name| name == witness);
    let mut folders = Folders::new();
    let in_turn = || [&first, &rest].into_iter().filter(|names| !names.is_empty());
    for names in in_turn() {
        machines.perform(names, &Step::Store(plan.clone().into()))?;
    }
    if !is_stored {
        fence(machines, plan, lost, true)?;
    }
    for names in in_turn() {
        folders.extend(machines.perform(names, &Step::Convert(plan.clone().into()))?);
    }
    Ok(folders)
}

fn fence<M: Machines>(
    machines: &mut M,
    plan: &Plan,
    lost: &Folders,
    is_stored: bool,
) -> Result<(), M::Error> {
    if lost.is_empty() {
        return Ok(());
    }
    let names: Vec<_> = lost.keys().cloned().collect();
    machines.perform(&names, &Step::Fence { plan: plan.clone().into(), is_stored }).map(drop)
}

fn start<M: Machines>(
    machines: &mut M,
    plan: Box<Plan>,
    names: &[String],
) -> Result<Outcome, Stop<M::Error>> {
    machines.record(&plan).map_err(Stop::Failed)?;
    machines.perform(names, &Step::Start).map(|_| Outcome::Recovered(plan)).map_err(Stop::Failed)
}
