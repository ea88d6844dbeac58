//! The standby that a recovery is given: its newest cut, and the delivery of that to the survivors.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use backup::standby::{Exported, Found, Machines, Place, Step};
use config::{Cluster, Loss};
use ledger::ArchiveOffset;
use recovery::{CutPart, Piece, Plan, StandbyCut};
use uuid::Uuid;

use crate::commands::standby::{Access, time_text};
use crate::report::remark;

const UNUSABLE: &str = "cannot use the standby (--without-standby goes on without it, and loses what only it has. If it was to replace \
     an earlier standby, that one may still have followed the ledger, so give its file with --standby as well)";

type Perform<'a> = &'a (dyn Fn(&str, &Step) -> Result<Found> + Sync);

pub struct Standby<'a> {
    access: &'a Access,
    perform: Perform<'a>,
    /// They are asked only once a plan needs them, so a run that resumes one does without.
    machines: Option<Machines<'a>>,
    /// The machine that has been stopped, and has its cut ready.
    exporter: Option<String>,
}

impl<'a> Standby<'a> {
    /// Fails unless it follows this ledger, or one from which that was recovered. A repeat of the command finds the latter.
    pub fn new(access: &'a Access, perform: Perform<'a>, ledger: &Cluster) -> Result<Self> {
        let follows = access.cluster.follows.as_ref().context(
            "that standby has been promoted, so a recovery would make a second ledger; keep the survivors off",
        )?;
        let followed = follows.ledger.id;
        ensure!(
            followed == ledger.id || ledger.predecessor.is_some_and(|it| it.ledger == followed),
            "that standby follows ledger {followed}, and not ledger {}; nothing has changed",
            ledger.id
        );
        Ok(Self { access, perform, machines: None, exporter: None })
    }

    /// `latest` is the last standby that was set up for this ledger, and `gives_up_latest` is the operator's word that
    /// it is of no use.
    ///
    /// Either standby may have transfers that nobody else has, because the earlier one follows the ledger until the
    /// later one first calls. So an earlier standby's cut can be used, but its file is no word on the later one.
    pub fn cut_of(
        &mut self,
        ledger: Uuid,
        latest: Option<Uuid>,
        gives_up_latest: bool,
    ) -> Result<Option<StandbyCut>> {
        let given = self.access.cluster.id;
        match (latest.filter(|&latest| latest > given), gives_up_latest) {
            (Some(latest), false) => bail!(
                "that is the earlier standby {given}, and the standby {latest} has been set up for ledger {ledger} \
                 since. Give that one's cluster file. If it is lost or has never followed the ledger, keep this \
                 --standby and add --without-standby"
            ),
            (None, true) => bail!(
                "--without-standby gives up the ledger's latest standby, and --standby names that one; leave one out"
            ),
            _ => {}
        }
        if self.access.cluster.follows.as_ref().is_some_and(|it| it.ledger.id != ledger) {
            remark(format_args!(
                "note: the standby has nothing of ledger {ledger}, for it followed the one before"
            ));
            return Ok(None);
        }
        let candidate = self.machines()?.candidate().context(UNUSABLE)?;
        let since = if let Loss::Since(since) = candidate.loss { Some(since) } else { None };
        let parts = candidate.position.partitions.iter().map(|it| CutPart {
            digest: it.digest,
            archive_end: it.archive_end,
            archive_digest: it.archive_digest,
        });
        Ok(Some(StandbyCut { epoch: candidate.position.epoch, since, parts: parts.collect() }))
    }

    /// One machine is enough. One that is out of reach may have had a later cut, and the verdict's time allows for that.
    fn machines(&mut self) -> Result<&mut Machines<'a>> {
        if self.machines.is_none() {
            let mut found = BTreeMap::new();
            for (name, inspected) in self.access.inspect(self.access.cluster.data_nodes()) {
                match inspected {
                    Ok(inspected) => _ = found.insert(name.to_owned(), inspected),
                    Err(error) => remark(format_args!(
                        "warning: going on without {name} of the standby: {error:#}"
                    )),
                }
            }
            ensure!(!found.is_empty(), "{UNUSABLE}: none of its machines can be reached");
            let machines = Machines::of(&self.access.cluster, found, self.perform);
            machines.ensure_continues_its_ledger()?;
            self.machines = Some(machines);
        }
        Ok(self.machines.as_mut().expect("they have just been inspected"))
    }

    /// Whether the ledger evidently runs, although this host may not reach it.
    pub fn still_gets_cuts(&mut self) -> Result<bool> {
        self.machines.as_mut().map_or(Ok(false), Machines::still_gets_cuts)
    }

    pub fn check(&mut self, plan: &Plan) -> Result<()> {
        let Some(machines) = &mut self.machines else { return Ok(()) };
        remark("checking the standby's books");
        let exported = machines.export(&starts(plan));
        for (name, damage) in &machines.damaged {
            remark(format_args!("warning: {name} of the standby is damaged: {damage}"));
        }
        self.exporter = Some(exported.context(UNUSABLE)?.machine);
        Ok(())
    }

    /// `perform` carries a step out on the survivors that take a part.
    pub fn deliver(
        &mut self,
        plan: &Plan,
        mut perform: impl FnMut(&recovery::Step) -> Result<()>,
    ) -> Result<()> {
        let (machines, exporter) = (self.machines.as_ref().zip(self.exporter.as_ref()))
            .context("the standby's books have not been checked")?;
        let deliveries = || plan.from_standby.iter().flat_map(|it| &it.deliveries);
        let take = |places: &[Place], exported: &[Exported]| {
            let groups = plan.start.topology.groups().zip(deliveries());
            let pieces =
                groups.zip(places).zip(exported).flat_map(|(((group, delivery), place), it)| {
                    let (image, records) = it.parts();
                    let records_at = place.records.0 - delivery.start.0;
                    [
                        Piece::new(group, true, place.image, image),
                        Piece::new(group, false, records_at, records),
                    ]
                });
            perform(&recovery::Step::Deliver {
                plan: plan.clone().into(),
                pieces: pieces.collect(),
            })
        };
        machines.read_export(exporter, &starts(plan), take)?;
        let policy = serde_json::to_string(&machines.policy())?;
        perform(&recovery::Step::CheckDelivery { plan: plan.clone().into(), policy })
            .context(UNUSABLE)
    }

    /// Starts the machine that was stopped, so that it can tell an old site of the new ledger.
    pub fn release(&self) {
        let Some(name) = &self.exporter else { return };
        if let Err(error) = (self.perform)(name, &Step::Follow) {
            remark(format_args!("warning: {name} of the standby is still stopped: {error:#}"));
        }
    }

    /// A line for the operator, if the standby has been asked.
    pub fn describe(&self) -> Option<String> {
        let candidate = self.machines.as_ref()?.candidate().ok()?;
        let (machine, time) = (candidate.machine, time_text(candidate.position.time));
        Some(format!(
            "The standby's newest cut, on {machine}, has every answer from before {time}."
        ))
    }
}

/// For each partition, the offset from which the survivors need the standby's records.
fn starts(plan: &Plan) -> Vec<ArchiveOffset> {
    plan.from_standby.iter().flat_map(|it| &it.deliveries).map(|it| it.start).collect()
}
