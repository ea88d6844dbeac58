//! Takes over a lab that an earlier release has made.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};

use crate::control::own_cluster_file;
use crate::ports::Ports;
use crate::{Lab, Target};

impl Lab {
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
            let output = command.wait_with_output()?;
            let why = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "cannot migrate {name}: {}", why.trim());
        }
        Ok(())
    }

    /// Gives new ports to a lab that is down, so that it can run beside the one that it is a copy of.
    pub fn move_to_free_ports(&self) -> Result<()> {
        self.change(|state| {
            let mut cluster = self.cluster()?;
            state.ports = Ports::find_free()?;
            for node in &mut cluster.nodes {
                let machine = node.name.parse()?;
                node.api = state.api(machine).to_string();
                node.peer = state.peer(machine).to_string();
            }
            Ok(cluster.save()?)
        })
    }
}
