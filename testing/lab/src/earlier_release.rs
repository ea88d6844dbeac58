//! Takes over a lab that an earlier release has made.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::control::own_cluster_file;
use crate::{Lab, Plan, Target};

impl Lab {
    /// Has another `meridian` program create the lab and start it.
    pub fn create_with(&self, program: &Path, plan: &Plan) -> Result<()> {
        let millis = |delay: Duration| (delay.as_secs_f64() * 1e3).to_string();
        let options = [
            ("machines", plan.roster.map(|roster| (roster.all().count() / 2).to_string())),
            ("partitions", plan.partitions.map(|count| count.to_string())),
            ("link-ms", plan.link_delay.map(millis)),
            ("witness-ms", plan.witness_delay.map(millis)),
        ];
        let mut command = Command::new(program);
        command.args(["lab", "up", "--dir"]).arg(&self.directory).process_group(self.group);
        command
            .args(options.into_iter().filter_map(|(name, it)| Some(format!("--{name}={}", it?))));
        let done = command.output().map_err(Into::into).and_then(ensure_success);
        done.with_context(|| format!("{} cannot start a lab", program.display()))
    }

    /// If any machine has data of an earlier release, stops them all and runs `meridian migrate` on
    /// those, side by side. It starts nothing.
    pub fn migrate(&self) -> Result<()> {
        let cluster = self.cluster()?;
        let mut commands = Vec::new();
        for node in cluster.nodes.iter().filter(|node| server::needs_migration(&node.data)) {
            self.stop(Target::All)?;
            let mut command = Command::new(&self.program);
            command.args(["migrate", "--cluster"]).arg(own_cluster_file(&cluster, node));
            command.args(["--name", &node.name]).stdout(Stdio::null()).stderr(Stdio::piped());
            commands.push((&node.name, command.spawn()?));
        }
        for (name, command) in commands {
            let done = ensure_success(command.wait_with_output()?);
            done.with_context(|| format!("cannot migrate {name}"))?;
        }
        Ok(())
    }

    /// Gives new ports to a lab that is down, so that it can run beside the one that it is a copy of.
    pub fn move_to_free_ports(&self) -> Result<()> {
        self.change(|state| {
            let mut cluster = self.cluster()?;
            state.ports = state.ports.find_another()?;
            for node in &mut cluster.nodes {
                let machine = node.name.parse()?;
                node.api = state.api(machine).to_string();
                node.peer = state.peer(machine).to_string();
            }
            Ok(cluster.save()?)
        })
    }
}

fn ensure_success(Output { status, stderr, .. }: Output) -> Result<()> {
    ensure!(status.success(), "{}", String::from_utf8_lossy(&stderr).trim());
    Ok(())
}
