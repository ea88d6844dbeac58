//! Replaces, adds and removes a lab's machines, through the same calls as `meridian machines`.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::machines;
use config::NodePlan;
use service::Status;
use tokio::runtime::Runtime;

use crate::control::{CLUSTER_FILE, end, wait_until};
use crate::process::Process;
use crate::state::State;
use crate::{Lab, Machine, Target};

const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

impl Lab {
    /// Kills the machine if it runs, and starts its replacement at a new address. Does not wait for
    /// it to catch up.
    pub fn replace(&self, machine: Machine) -> Result<()> {
        self.kill(Target::One(machine))?;
        let (mut cluster, mut next) = (self.cluster()?, State::load(&self.directory)?);
        self.save_replaced(machine)?;
        *next.replacements.entry(machine).or_default() += 1;
        let (name, api, peer) =
            (machine.name(), next.api(machine).to_string(), next.peer(machine).to_string());
        let running: Vec<_> = self.running()?.into_iter().map(|it| it.name()).collect();
        let stopped = cluster.nodes.iter().map(|it| it.name.clone());
        let stopped = Vec::from_iter(stopped.filter(|it| *it != name && !running.contains(it)));
        let runtime = Runtime::new()?;
        let replace = |cluster: &mut config::Cluster| {
            let (api, peer, stopped) = (api.clone(), peer.clone(), stopped.clone());
            runtime.block_on(machines::replace(cluster, &name, api, peer, true, stopped))
        };
        match replace(&mut cluster) {
            // A lab has every key, so it plays the second operator too.
            Err(machines::MachinesError::Refused(why)) if why.contains("a second operator") => {
                let second = "lab".parse().expect("it is a name");
                cluster.issue_to_operator(second, vec![service::Role::Cluster].into(), None)?;
                cluster = cluster.acting_as(second);
                replace(&mut cluster)?
            }
            first => first?,
        };
        let data = &cluster.node(&name)?.data;
        fs::rename(data, self.replaced_dir(machine).join("data"))
            .context("cannot set the old disk aside")?;
        self.rewire(|state| state.replacements = next.replacements)?;
        self.start(Target::One(machine))
    }

    /// Starts a new machine. Partitions then move to it by themselves.
    pub fn add(&self, machine: Machine) -> Result<()> {
        let state = State::load(&self.directory)?;
        ensure!(state.roster.all().all(|it| it != machine), "{machine} is in this lab already");
        let (api, peer) = (state.api(machine).to_string(), state.peer(machine).to_string());
        let plan = NodePlan { name: machine.name(), site: machine.site(), api, peer };
        Runtime::new()?.block_on(machines::add(&mut self.cluster()?, plan))?;
        self.rewire(|state| state.roster = state.roster.with(machine))?;
        self.wipe(Target::One(machine))?;
        self.start(Target::One(machine))
    }

    /// Returns once its partitions have moved and it has left. Its process ends by itself.
    pub fn remove(&self, machine: Machine, progress: impl Fn(&Status)) -> Result<()> {
        Runtime::new()?.block_on(machines::remove(
            &mut self.cluster()?,
            &machine.name(),
            progress,
        ))?;
        self.change(|state| {
            state.roster = state.roster.without(machine);
            let process = state.processes.remove(&machine).filter(Process::is_running);
            // A machine that is paused or cut off would not learn that it was removed, so it is
            // killed after a while.
            wait_until(EXIT_TIMEOUT, || !process.as_ref().is_some_and(Process::is_running));
            end(process.as_slice())
        })
    }

    /// Starts the machine that this one last replaced, with its old address, files and disk.
    /// Returns the last line of its log, or fails if it keeps running.
    pub fn start_replaced(&self, machine: Machine) -> Result<String> {
        let (replaced_dir, state) = (self.replaced_dir(machine), State::load(&self.directory)?);
        let (mut command, log) = (
            self.node_command(machine, &state, &replaced_dir.join(CLUSTER_FILE)),
            replaced_dir.join("log"),
        );
        let process = Process::spawn(command.process_group(self.group), &log)?;
        let ended = process.await_exit();
        end(&[process]).and(ended).with_context(|| format!("the old {machine} keeps running"))?;
        Ok(fs::read_to_string(log)?
            .lines()
            .rfind(|line| !line.starts_with(' '))
            .unwrap_or_default()
            .to_owned())
    }

    fn replaced_dir(&self, machine: Machine) -> PathBuf {
        self.directory.join("replaced").join(machine.name())
    }

    fn save_replaced(&self, machine: Machine) -> Result<()> {
        let (replaced_dir, mut cluster) = (self.replaced_dir(machine), self.cluster()?);
        crate::disks::remove(&replaced_dir).and_then(|()| fs::create_dir_all(&replaced_dir))?;
        for node in cluster.nodes.iter_mut().filter(|node| node.name == machine.name()) {
            for (path, name) in [(&mut node.cert, "node.pem"), (&mut node.key, "node.key")] {
                fs::copy(
                    std::mem::replace(path, replaced_dir.join(name)),
                    replaced_dir.join(name),
                )?;
            }
            node.data = replaced_dir.join("data");
        }
        cluster.file = replaced_dir.join(CLUSTER_FILE);
        Ok(cluster.save()?)
    }
}
