//! `meridian lab`

use std::env::current_exe;
use std::path::{Path, PathBuf};

use anyhow::Result;
use client::AccountsFile;
use lab::{Lab, Link, Machine, Target};
use load::Population;
use serde_json::json;
use service::Status;

use super::backup::BackupChoice;
use crate::labs::{Shape, bring_up};
use crate::progress::Progress;
use crate::report::Report;

const AFTER_HELP: &str = "\
A TARGET is a process (a1, a2, ... b1, b2, ... witness), a site (a, b), or all.

Example:
  meridian lab up --dir lab --sample 1000
  meridian lab kill b --dir lab          lose a site ...
  meridian lab start b --dir lab         ... and bring it back
  meridian lab cut a:b --dir lab         cut the link ...
  meridian lab heal --dir lab            ... and restore it
  meridian lab add a4 --dir lab          spread site a over four machines
  meridian lab down --dir lab";

/// Run a whole cluster on this machine, and inject faults into it
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a lab or restart an existing one, and return once both sites serve. Data of an earlier
    /// release is migrated first
    #[command(after_help = AFTER_HELP)]
    Up(Up),
    /// Shut processes down gracefully (SIGTERM)
    #[command(after_help = AFTER_HELP)]
    Stop(TargetArgs),
    /// Kill processes immediately (SIGKILL)
    #[command(after_help = AFTER_HELP)]
    Kill(TargetArgs),
    /// Start processes, without waiting for them to catch up
    #[command(after_help = AFTER_HELP)]
    Start(TargetArgs),
    /// Freeze processes (SIGSTOP)
    #[command(after_help = AFTER_HELP)]
    Pause(TargetArgs),
    /// Resume frozen processes (SIGCONT)
    #[command(after_help = AFTER_HELP)]
    Resume(TargetArgs),
    /// Empty data directories, first killing their processes if they run
    #[command(after_help = AFTER_HELP)]
    Wipe(TargetArgs),
    /// Kill a machine, and start its replacement at a new address with an empty disk
    #[command(after_help = AFTER_HELP)]
    Replace(OneMachine),
    /// Start a new machine, such as a4, to which partitions then move
    #[command(after_help = AFTER_HELP)]
    Add(OneMachine),
    /// Move a machine's partitions away, and return once it has left
    #[command(after_help = AFTER_HELP)]
    Remove(OneMachine),
    /// Drop all traffic between two targets. Clients can still reach both
    #[command(after_help = AFTER_HELP)]
    Cut {
        #[arg(value_name = "TARGET:TARGET")]
        link: Link,
        // This tests a link that fails in one direction. It is off because most cuts stop both. Use
        // it to test the failure detector. There is no gain to measure. It has no journal entry.
        /// Drop only the traffic from the first target to the second
        #[arg(long)]
        one_way: bool,
        #[command(flatten)]
        directory: LabDirectory,
    },
    /// Restore the network between two targets, or everywhere
    #[command(after_help = AFTER_HELP)]
    Heal {
        #[arg(value_name = "TARGET:TARGET", default_value = "all:all")]
        link: Link,
        #[command(flatten)]
        directory: LabDirectory,
    },
    /// Replace a lab's cluster with one restored from its own backup, or create a new lab from any
    /// backup
    #[command(after_help = "Example:\n  meridian lab restore --from backups --dir lab")]
    Restore {
        /// The directory that holds the backups
        #[arg(long, value_name = "DIR")]
        from: PathBuf,
        #[command(flatten)]
        which: BackupChoice,
        #[command(flatten)]
        directory: LabDirectory,
    },
    /// Stop every process. The directory is kept, and `up` starts the lab again
    #[command(after_help = AFTER_HELP)]
    Down(LabDirectory),
    /// Run the relay that carries the lab's traffic. A lab starts this itself
    #[command(hide = true, after_help = AFTER_HELP)]
    Relay(LabDirectory),
    /// Wait until standard input closes, and then stop the lab
    #[command(hide = true, after_help = AFTER_HELP)]
    Watchdog {
        // This frees the lab's disk space, which was not measured. It is off because the ledger and
        // its logs are then gone for good. Use it when you have finished with the lab. It has no
        // journal entry.
        /// Remove the directory too
        #[arg(long)]
        remove: bool,
        #[command(flatten)]
        directory: LabDirectory,
    },
}

#[derive(clap::Args)]
struct LabDirectory {
    /// The lab's directory
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct TargetArgs {
    target: Target,
    #[command(flatten)]
    directory: LabDirectory,
}

#[derive(clap::Args)]
struct OneMachine {
    machine: Machine,
    #[command(flatten)]
    directory: LabDirectory,
}

#[derive(clap::Args)]
struct Up {
    #[command(flatten)]
    directory: LabDirectory,
    /// Open the accounts in this CSV file, whose header is
    /// account,member,opening_balance,overdraft_limit
    #[arg(long, value_name = "FILE.csv", conflicts_with = "sample")]
    accounts: Option<PathBuf>,
    /// Open sample accounts, numbered from 1 to N
    #[arg(long, value_name = "N")]
    sample: Option<u32>,
    #[command(flatten)]
    shape: Shape,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    let apply =
        |TargetArgs { target, directory }, act: fn(&Lab, Target) -> Result<()>, done: &str| {
            directory.apply(&[target], |lab| act(lab, target), format!("{done} {target}"))
        };
    match action {
        Action::Up(args) => up(args),
        Action::Stop(args) => apply(args, Lab::stop, "stopped"),
        Action::Kill(args) => apply(args, Lab::kill, "killed"),
        Action::Start(args) => apply(args, Lab::start, "started"),
        Action::Pause(args) => apply(args, Lab::pause, "paused"),
        Action::Resume(args) => apply(args, Lab::resume, "resumed"),
        Action::Wipe(args) => apply(args, Lab::wipe, "wiped"),
        Action::Replace(OneMachine { machine, directory }) => directory.apply(
            &[Target::One(machine)],
            |lab| lab.replace(machine),
            format!("replaced {machine}"),
        ),
        Action::Add(OneMachine { machine, directory }) => {
            directory.apply(&[], |lab| lab.add(machine), format!("added {machine}"))
        }
        Action::Remove(OneMachine { machine, directory }) => {
            let progress = Progress::start();
            let show = move |status: &Status| {
                progress.show(&format!("waiting for {}", status.waiting_for.join("; ")))
            };
            directory.apply(
                &[Target::One(machine)],
                |lab| lab.remove(machine, show),
                format!("removed {machine}"),
            )
        }
        Action::Cut { link, one_way: false, directory } => {
            directory.apply(&[link.0, link.1], |lab| lab.cut(link), format!("cut {link}"))
        }
        Action::Cut { link, directory, .. } => directory.apply(
            &[link.0, link.1],
            |lab| lab.cut_one_way(link),
            format!("cut {link} one way"),
        ),
        Action::Heal { link, directory } => {
            directory.apply(&[link.0, link.1], |lab| lab.heal(link), format!("healed {link}"))
        }
        Action::Restore { from, which, directory } => restore(&from, &which, directory),
        Action::Down(directory) => directory.apply(&[], Lab::down, "the lab is down".to_owned()),
        Action::Relay(directory) => lab::run_relay(&directory.dir).map(|()| Report::new(&(), "")),
        Action::Watchdog { remove, directory } => {
            lab::run_watchdog(&directory.dir, remove).map(|()| Report::new(&(), ""))
        }
    }
}

impl LabDirectory {
    fn apply(
        &self,
        targets: &[Target],
        act: impl FnOnce(&Lab) -> Result<()>,
        done: String,
    ) -> Result<Report> {
        let lab = Lab::open(&self.dir, &current_exe()?)?;
        let roster = lab.roster()?;
        targets.iter().try_for_each(|&target| roster.ensure_has(target))?;
        act(&lab)?;
        Ok(Report::new(&json!({ "done": done, "running": lab.running()? }), done))
    }
}

fn restore(from: &Path, which: &BackupChoice, directory: LabDirectory) -> Result<Report> {
    let lab = Lab::at(&directory.dir, &current_exe()?)?;
    let cluster_file = Some(lab.cluster_file()).filter(|file| file.exists());
    which.if_sound(
        &backup::BackupDirectory::new(from),
        cluster_file.as_deref(),
        |checked, progress| {
            lab.restore_backup(checked, progress)?;
            up(Up { directory, accounts: None, sample: None, shape: Shape::default() })
        },
    )
}

fn up(Up { directory, accounts, sample, shape }: Up) -> Result<Report> {
    let progress = Progress::start();
    let check = |path: PathBuf| {
        AccountsFile::check(&path, |rows| progress.show(&format!("checked {rows} rows")))
    };
    let file = accounts.map(check).transpose()?;
    let mut plan = shape.plan();
    plan.members.extend(file.iter().flat_map(AccountsFile::members));

    let watchdog = bring_up(Some(&directory.dir), &plan, &progress, lab::interrupted)?;
    let cluster = watchdog.lab().cluster()?;
    let show = |line: &str| progress.show(line);
    if let Some(file) = &file {
        drill::open_accounts(&cluster, file.openings()?.map_while(Result::ok), file.rows(), &show)?;
    } else if let Some(len) = sample {
        drill::open_accounts(&cluster, Population::sample().take(len as usize), len.into(), &show)?;
    }
    watchdog.lab().up(|what| progress.show(&format!("waiting for {what}")))?;
    watchdog.dismiss()?;

    let dir = directory.dir.display();
    let mut text = format!("The lab in {dir} is up, and both sites serve.\n");
    text.extend(
        cluster.nodes.iter().map(|node| format!("  {:<8} https://{}\n", node.name, node.api)),
    );
    text +=
        &format!("Next:  export MERIDIAN_CLUSTER={}; meridian status\n", cluster.file.display());
    text += &format!("Stop:  meridian lab down --dir {dir}");
    Ok(Report::new(&json!({ "cluster": cluster.file, "nodes": cluster.nodes }), text))
}
