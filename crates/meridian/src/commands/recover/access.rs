//! How `meridian recover` reaches the survivors' data directories: directly in a lab, and through a
//! shell otherwise.
//!
//! No step goes through a node's own ports, so no message to a node can change which ledger it
//! belongs to.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use config::{Cluster, Node, Presence};
use ledger::Rules;
use recovery::{Folder, Folders, Step};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use server::{Service, Survivor};

use crate::labs::{Machines, machines_of};
use crate::report::{Report, remark};

/// How long a machine that is named as lost has to answer. `ssh` would wait minutes for a dead one.
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Access {
    transport: Transport,
    is_untouched: bool,
}

enum Transport {
    Lab(Box<dyn Machines>),
    Shell(String),
}

/// The shell has reached the machine, and `meridian` has failed there.
#[derive(Debug)]
struct FailedThere(String);

impl std::fmt::Display for FailedThere {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for FailedThere {}

/// What `meridian recover-step` reads from its standard input.
#[derive(Deserialize, Serialize)]
struct Request {
    release: String,
    /// The newest rules that the command knows. Earlier programs leave it out.
    #[serde(default)]
    rules: u8,
    /// The machine that the step is meant for, and its cluster's CA certificate, which
    /// distinguishes it from a machine with the same name in another cluster.
    name: String,
    since: u64,
    authority: String,
    step: Step,
}

impl Access {
    pub fn new(cluster: &Cluster, shell: Option<String>) -> Result<Self> {
        let transport = match shell {
            Some(shell) => Transport::Shell(shell),
            None => Transport::Lab(machines_of(cluster)?.context(
                "a recovery works on the survivors' data directories; say how to reach them, as in \
                 --shell 'ssh {name} sudo'",
            )?),
        };
        Ok(Self { transport, is_untouched: true })
    }

    /// Returns true if the machines have only been inspected, so that nothing has changed.
    pub fn is_untouched(&self) -> bool {
        self.is_untouched
    }

    /// Returns the directory of each lost machine that the shell reaches in time. It is unknown if `meridian`
    /// runs there, and cannot describe it. A lab's lost machines stand for ones that are out of reach.
    pub fn probe(&self, cluster: &Cluster, lost: &[String]) -> Vec<(String, Presence<Folder>)> {
        let Transport::Shell(shell) = &self.transport else { return Vec::new() };
        announce(&Step::Probe, lost);
        // A probe changes nothing, so one that is late can be left to end by itself.
        let ask = |name: &String| {
            let (shell, cluster, name) = (shell.clone(), cluster.clone(), name.clone());
            let probe = move || through_shell(&shell, &cluster, cluster.node(&name)?, &Step::Probe);
            let (sender, answer) = mpsc::channel();
            thread::spawn(move || drop(sender.send(probe())));
            answer
        };
        let (answers, began): (Vec<_>, _) = (lost.iter().map(ask).collect(), Instant::now());
        let presence = |(name, answer): (&String, mpsc::Receiver<Result<Folder>>)| {
            let answer = answer.recv_timeout(PROBE_TIMEOUT.saturating_sub(began.elapsed()));
            let answer =
                answer.unwrap_or_else(|_| Err(anyhow!("no answer within {PROBE_TIMEOUT:?}")));
            let presence = match answer {
                Ok(directory) => Presence::Present(directory),
                Err(error) => {
                    remark(format_args!("{name} cannot be fenced: {error:#}"));
                    if error.is::<FailedThere>() {
                        Presence::Unknown(format!("{error:#}"))
                    } else {
                        Presence::Absent
                    }
                }
            };
            (name.clone(), presence)
        };
        lost.iter().zip(answers).map(presence).collect()
    }

    /// Performs a step on all the named machines concurrently. It waits for every one of them, even
    /// if some fail.
    pub fn perform(&mut self, cluster: &Cluster, names: &[String], step: &Step) -> Result<Folders> {
        self.is_untouched &=
            matches!(step, Step::Inspect | Step::ListRequests(_) | Step::FindCut(_));
        announce(step, names);
        let transport = &self.transport;
        let perform = |name: &String| {
            let node = cluster.node(name)?;
            let directory = match transport {
                Transport::Lab(lab) => in_lab(&**lab, cluster, node, step),
                Transport::Shell(shell) => through_shell(shell, cluster, node, step),
            };
            Ok((name.clone(), directory.with_context(|| format!("on {name}"))?))
        };
        thread::scope(|scope| {
            let workers: Vec<_> = names.iter().map(|name| scope.spawn(|| perform(name))).collect();
            workers
                .into_iter()
                .map(|worker| worker.join().expect("a step does not panic"))
                .collect()
        })
    }
}

fn announce(step: &Step, names: &[String]) {
    let action = match step {
        Step::Probe => "trying to reach",
        Step::Fence { .. } => "fencing",
        Step::Inspect => "reading the logs of",
        Step::ListRequests(_) => "reading the requests in doubt on",
        Step::FindCut(_) => "looking for the standby's cut on",
        Step::Seal { .. } => "stopping and sealing",
        Step::ReadSealed(_) => "reading the lone site's entries on",
        Step::Extend { .. } => "adding them to the logs of",
        Step::Replay { .. } => "executing them on",
        Step::Adopt { .. } => "writing the new ledger ID to",
        Step::Store(_) => "storing the plan on",
        Step::Convert(_) => "converting",
        Step::Start => "starting",
        Step::Deliver { .. } => "copying the standby's cut to",
        Step::CheckDelivery { .. } => "checking it on",
    };
    if !names.is_empty() {
        remark(format_args!("{action} {}", names.join(", ")));
    }
}

fn in_lab(lab: &dyn Machines, cluster: &Cluster, node: &Node, step: &Step) -> Result<Folder> {
    let service = &*lab.service(&node.name)?;
    Survivor { cluster, owns_cluster_file: false, name: &node.name, data: &node.data, service }
        .perform(step)
}

fn through_shell(shell: &str, cluster: &Cluster, node: &Node, step: &Step) -> Result<Folder> {
    let (name, release) = (node.name.clone(), release());
    let (since, authority) = (node.since, authority(cluster)?);
    let request =
        Request { release, rules: Rules::NEWEST.get(), name, since, authority, step: step.clone() };
    call_through_shell(shell, node, "recover-step", &request)
}

/// Runs `meridian COMMAND` on the machine, gives it the request on standard input, and returns its answer.
pub fn call_through_shell<T: DeserializeOwned>(
    shell: &str,
    node: &Node,
    command: &str,
    request: &impl Serialize,
) -> Result<T> {
    let host = node.api.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    let line = shell.replace("{name}", &node.name).replace("{host}", host)
        + &format!(" meridian {command} --json");
    let mut command = Command::new("sh");
    command.args(["-c", &line]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{line}`"))?;
    // Ignore a write error. If the remote command fails before it reads the request, its own
    // message is more useful than a broken pipe.
    let _ = child.stdin.take().expect("it is piped").write_all(&serde_json::to_vec(request)?);
    let output = child.wait_with_output()?;
    // A login script may print lines of its own first.
    let answer =
        output.stdout.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    // Every release answers in JSON, also if it fails, and a shell does not.
    let failure = |message| {
        if answer.starts_with(b"{") { FailedThere(message).into() } else { anyhow!(message) }
    };
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        let message = format!("`{line}` failed: {}", message.trim().trim_start_matches("error: "));
        return Err(failure(message));
    }
    serde_json::from_slice(answer)
        .map_err(|error| failure(format!("`{line}` did not describe a data directory: {error}")))
}

/// Two programs with one version number may still read a data directory differently.
pub fn release() -> String {
    format!("{} for data format {}", service::RELEASE, store::NEWEST_FORMAT)
}

/// The command makes the plan, so it must understand all that this machine may have logged. A later one does.
fn ensure_knows_the_rules(request: &Request) -> Result<()> {
    ensure!(
        request.rules >= Rules::NEWEST.get(),
        "this machine has a later release than the command; upgrade the host on which you run that"
    );
    Ok(())
}

pub fn authority(cluster: &Cluster) -> Result<String> {
    std::fs::read_to_string(&cluster.ca)
        .with_context(|| format!("cannot read {}", cluster.ca.display()))
}

/// Perform one step of a recovery on this machine. `meridian recover` runs this, and sends the step
/// on standard input
#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian recover --lost a --shell 'ssh {name} sudo'")]
pub struct StepArgs {
    /// The cluster file with which this machine's node starts
    #[arg(long, env = "MERIDIAN_NODE_CLUSTER", default_value = "/etc/meridian/cluster.json")]
    pub cluster: PathBuf,
    /// This machine's data directory
    #[arg(long, env = "MERIDIAN_NODE_DATA", default_value = "/var/lib/meridian")]
    pub data: PathBuf,
    /// The program that is run as `PROGRAM stop meridian` and `PROGRAM start meridian`
    #[arg(long, env = "MERIDIAN_NODE_SYSTEMCTL", default_value = "systemctl")]
    systemctl: PathBuf,
}

pub fn run_step(args: StepArgs) -> Result<Report> {
    let request: Request = serde_json::from_reader(io::stdin().lock()).context(
        "the request is incomplete, or comes from another release; run the same release \
         everywhere",
    )?;
    ensure_knows_the_rules(&request)?;
    let (cluster, name) = (&Cluster::load(&args.cluster)?, &request.name);
    ensure!(
        request.release == release(),
        "this machine has release {}, and the command has {}",
        release(),
        request.release
    );
    ensure!(
        config::is_same_authority(&authority(cluster)?, &request.authority),
        "this machine belongs to another cluster"
    );
    ensure!(
        cluster.node(name)?.key.exists(),
        "this machine is not {name}; check the --shell command"
    );
    ensure!(
        cluster.node(name)?.since == request.since,
        "this machine is not the {name} that your cluster file lists, because one has replaced the \
         other; check the --shell command, and that the file is the current one"
    );
    let survivor =
        Survivor { cluster, owns_cluster_file: true, name, data: &args.data, service: &args };
    Ok(Report::new(&survivor.perform(&request.step)?, ""))
}

impl StepArgs {
    fn systemctl(&self, action: &str) -> Result<()> {
        super::super::install::run_command(Command::new(&self.systemctl).args([action, "meridian"]))
    }
}

impl Service for StepArgs {
    fn stop(&self) -> Result<()> {
        self.systemctl("stop")
    }

    fn start(&self) -> Result<()> {
        self.systemctl("start")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survivor_refuses_a_command_that_may_not_know_its_rules() {
        let mut request = serde_json::json!({ "release": release(), "name": "b1", "since": 0, "authority": "", "step": Step::Inspect });
        let check = |request: &serde_json::Value| {
            ensure_knows_the_rules(&Request::deserialize(request).unwrap())
        };
        assert!(check(&request).is_err());
        for rules in 1..=Rules::NEWEST.get() + 1 {
            request["rules"] = rules.into();
            assert_eq!(check(&request).is_ok(), rules >= Rules::NEWEST.get());
        }
    }
}
