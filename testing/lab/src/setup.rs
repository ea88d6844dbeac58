//! Brings a lab up: bootstraps its cluster the first time, starts it, and waits until it serves.

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use config::{Cluster, NodePlan};
use model::MemberId;

use crate::ports::Ports;
use crate::state::State;
use crate::{Lab, Machine, Roster, Target, Watch};

/// The settings for a lab. One that is not given keeps its present value, or has the default in a
/// new lab.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub roster: Option<Roster>,
    pub partitions: Option<NonZeroU16>,
    pub link_delay: Option<Duration>,
    pub witness_delay: Option<Duration>,
    pub site_delay: Option<Duration>,
    /// Gives the lab two object stores, and keeps this much history on each disk.
    pub keep_local: Option<config::Size>,
    /// The members to issue certificates to, if they have none yet.
    pub members: Vec<MemberId>,
    /// The program of an earlier release, which creates the lab and runs its nodes at first.
    pub older: Option<PathBuf>,
    /// See [`Cluster::filter_memory_mib`]. It counts only for a new lab.
    pub filter_memory_mib: Option<u32>,
    /// Gives the lab a standby, if it has none.
    pub standby: bool,
    /// See [`Cluster::witness_space_mib`]. It too counts only for a new lab.
    pub witness_space_mib: Option<u32>,
}

impl Lab {
    /// Bootstraps the cluster if the directory has none, and checks that `plan` is compatible with
    /// it. Starts nothing.
    pub fn prepare(&self, plan: &Plan) -> Result<()> {
        self.bootstrap_once(plan)?;
        self.change(|state| {
            let mut cluster = self.cluster()?;
            ensure!(
                plan.partitions.is_none_or(|wanted| wanted == cluster.partitions),
                "this lab was created with {} partitions, and that cannot change; choose another directory",
                cluster.partitions
            );
            ensure!(
                plan.roster.is_none_or(|wanted| wanted == state.roster),
                "this lab has {}; `meridian lab add` and `meridian lab remove` change that",
                state.roster
            );
            state.delays.link = plan.link_delay.unwrap_or(state.delays.link);
            state.delays.witness = plan.witness_delay.unwrap_or(state.delays.witness);
            state.delays.within_site = plan.site_delay.unwrap_or(state.delays.within_site);
            let present = cluster.history.as_ref().map(|it| it.keep_local);
            if let Some(keep_local) = plan.keep_local.filter(|&it| Some(it) != present) {
                ensure!(self.running()?.is_empty(), "--keep-local can change only while the lab is down");
                cluster.history = Some(self.make_stores(keep_local)?);
                cluster.save()?;
            }
            Ok(cluster.issue_members(plan.members.iter().copied())?)
        })?;
        if plan.standby { self.create_standby() } else { Ok(()) }
    }

    /// Heals every fault, and returns once all machines serve. `progress` is told what they are
    /// waiting for.
    pub fn up(&self, mut progress: impl FnMut(&str)) -> Result<()> {
        self.heal_all()?;
        Watch::start(&self.cluster()?)?.await_normal(|waiting_for| {
            progress(waiting_for);
            self.ensure_running(Target::All)
        })?;
        self.start_any_iso20022()?;
        progress("the standby");
        self.await_standby()
    }

    /// Heals every fault, and does not wait for the machines to serve.
    pub fn heal_all(&self) -> Result<()> {
        self.change(|state| {
            state.clear_faults();
            Ok(())
        })?;
        if self.cluster()?.history.is_some() {
            self.start_store(Target::All)?;
        }
        self.resume(Target::All)?;
        self.start(Target::All)?;
        self.start_any_standby()
    }

    /// Bootstraps the cluster, unless the lab exists. The state file is written last, so a
    /// directory that has one holds a complete lab.
    fn bootstrap_once(&self, plan: &Plan) -> Result<()> {
        let _lock = self.lock()?;
        if State::exists(&self.directory) {
            return Ok(());
        }
        let (roster, ports) = (plan.roster.unwrap_or(Roster::USUAL), Ports::find_free()?);
        let one_each = || u16::try_from(roster.all().count() - 1)?.try_into();
        let partitions = plan.partitions.map_or_else(one_each, Ok)?;
        let state = State::new(roster, ports);
        let cluster = Cluster::create(&self.cluster_file(), partitions, node_plans(&state))?;
        let &Plan { filter_memory_mib, witness_space_mib, .. } = plan;
        let cluster = Cluster { filter_memory_mib, witness_space_mib, ..cluster };
        cluster.save()?;
        server::bootstrap(&cluster)?;
        state.save(&self.directory)
    }
}

pub(crate) fn node_plans(state: &State) -> Vec<NodePlan> {
    let node = |machine: Machine| NodePlan {
        name: machine.name(),
        site: machine.site(),
        api: state.api(machine).to_string(),
        peer: state.peer(machine).to_string(),
    };
    state.roster.all().map(node).collect()
}
