//! `meridian lab`

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use client::AccountsFile;
use lab::{BadTarget, Lab, Link, LinkFault, Machine, Rhythm, Services, Target};
use load::Population;
use serde_json::json;
use service::Status;

use super::backup::BackupChoice;
use super::restore::warn_of_unanswered_stores;
use crate::labs::{Shape, bring_up, delay};
use crate::progress::Progress;
use crate::report::Report;

const AFTER_HELP: &str = "\
A TARGET is a process (a1, a2, ... b1, b2, ... witness), a site (a, b), or all. After `up --standby`,
`standby` is one too, as in `kill standby` and `cut all:standby`. It is not part of `all`.
After `up --iso20022`, so are relay-a, relay-a2, relays, gateway-7a, gateway-7 and gateways. A site includes its relays.

Example:
  meridian lab up --dir lab --sample 1000
  meridian lab kill b --dir lab          lose a site ...
  meridian lab start b --dir lab         ... and bring it back
  meridian lab cut a:b --dir lab         cut the link ...
  meridian lab heal --dir lab            ... and restore it
  meridian lab add a4 --dir lab          spread site a over four machines
  meridian lab down --dir lab";

const GRAY_HELP: &str = "\
A TARGET is a process (a1, a2, ... b1, b2, ... witness), a site (a, b), or all.

Example:
  meridian lab degrade a:b --delay-ms 500 --over-ms 2500 --dir lab     a queue that grows
  meridian lab degrade a:b --loss-percent 5 --mbit 150 --dir lab       a lossy and thin link
  meridian lab degrade a1:all --down-ms 50 --up-ms 450 --dir lab       a port that flaps
  meridian lab heal --dir lab                                          ends those
  meridian lab slow-disk b --sync-ms 100 --dir lab
  meridian lab fill-disk all --leave-mb 100 --dir lab
  meridian lab stutter a1 --stop-ms 20 --run-ms 20 --dir lab
  meridian lab repair --dir lab                                        ends those";

const STORE_HELP: &str = "\
A TARGET is the object store of a site (a, b), or all.

Example:
  meridian lab up --keep-local 500MB --dir lab
  meridian lab slow-store a --delay-ms 30 --dir lab
  meridian lab stop-store b --dir lab
  meridian lab start-store all --dir lab         ends those
  meridian lab wipe-store a --dir lab            the nodes refill it from b";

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
    Stop(ProcessArgs),
    /// Kill processes immediately (SIGKILL)
    #[command(after_help = AFTER_HELP)]
    Kill(ProcessArgs),
    /// Start processes, without waiting for them to catch up
    #[command(after_help = AFTER_HELP)]
    Start(ProcessArgs),
    /// Freeze processes (SIGSTOP)
    #[command(after_help = AFTER_HELP)]
    Pause(ProcessArgs),
    /// Resume frozen processes (SIGCONT)
    #[command(after_help = AFTER_HELP)]
    Resume(ProcessArgs),
    /// Empty data directories, first killing their processes if they run
    #[command(after_help = AFTER_HELP)]
    Wipe(ProcessArgs),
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
    /// Make the network between two targets slow, lossy, thin or flapping. This replaces any earlier
    /// such fault between them
    #[command(after_help = GRAY_HELP)]
    Degrade {
        #[arg(value_name = "TARGET:TARGET")]
        link: Link,
        #[command(flatten)]
        fault: LinkFaultArgs,
        // This tests a link that is bad in one direction. It is off because most faults affect both.
        // Use it to test the failure detector. There is no gain to measure. It has no journal entry.
        /// Affect only the traffic from the first target to the second
        #[arg(long)]
        one_way: bool,
        #[command(flatten)]
        directory: LabDirectory,
    },
    /// Make disks slow to sync
    #[command(after_help = GRAY_HELP)]
    SlowDisk {
        #[command(flatten)]
        machines: TargetArgs,
        /// The least time that each sync takes
        #[arg(long, value_name = "MS", value_parser = delay)]
        sync_ms: Duration,
    },
    /// Make disks nearly full, or full. This machine's real disk is not filled
    #[command(after_help = GRAY_HELP)]
    FillDisk {
        #[command(flatten)]
        machines: TargetArgs,
        /// The free space that is left at first, in millions of bytes
        #[arg(long, value_name = "MB")]
        leave_mb: u32,
    },
    /// Freeze and resume processes again and again
    #[command(after_help = GRAY_HELP)]
    Stutter {
        #[command(flatten)]
        machines: TargetArgs,
        /// How long each freeze lasts
        #[arg(long, value_name = "MS", value_parser = delay)]
        stop_ms: Duration,
        /// How long they run between two freezes
        #[arg(long, value_name = "MS", value_parser = delay)]
        run_ms: Duration,
    },
    /// Make object stores refuse every request
    #[command(after_help = STORE_HELP)]
    StopStore(TargetArgs),
    /// Make object stores slow
    #[command(after_help = STORE_HELP)]
    SlowStore {
        #[command(flatten)]
        stores: TargetArgs,
        /// The least time that each request takes
        #[arg(long, value_name = "MS", value_parser = delay)]
        delay_ms: Duration,
    },
    /// Make object stores answer again, at their full speed
    #[command(after_help = STORE_HELP)]
    StartStore(TargetArgs),
    /// Empty object stores
    #[command(after_help = STORE_HELP)]
    WipeStore(TargetArgs),
    /// End the stutter of processes, and make their disks fast and large again
    #[command(after_help = GRAY_HELP)]
    Repair {
        #[arg(default_value = "all")]
        target: Target,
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
struct ProcessArgs {
    #[arg(value_parser = processes)]
    target: Processes,
    #[command(flatten)]
    directory: LabDirectory,
}

#[derive(Clone)]
enum Processes {
    Machines(Target),
    Services(Services),
}

fn processes(name: &str) -> Result<Processes, BadTarget> {
    name.parse().map(Processes::Services).or_else(|_| name.parse().map(Processes::Machines))
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct LinkFaultArgs {
    /// Add this delay, each way
    #[arg(long, value_name = "MS", value_parser = delay)]
    delay_ms: Option<Duration>,
    /// Let that delay grow from nothing over this time
    #[arg(long, value_name = "MS", requires = "delay_ms")]
    over_ms: Option<u32>,
    /// Drop this share of the packets, which TCP sends again
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    loss_percent: Option<f64>,
    /// Carry at most this many Mbit/s each way, over all connections together
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    mbit: Option<u32>,
    /// Carry nothing for this long, again and again
    #[arg(long, value_name = "MS", value_parser = delay, requires = "up_ms")]
    down_ms: Option<Duration>,
    /// How long the link works in between
    #[arg(long, value_name = "MS", value_parser = delay, requires = "down_ms")]
    up_ms: Option<Duration>,
}

fn percent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..=100.0).contains(it)).ok_or("a share is from 0 to 100")
}

impl From<LinkFaultArgs> for LinkFault {
    fn from(args: LinkFaultArgs) -> Self {
        let flapping = args.down_ms.zip(args.up_ms);
        Self {
            delay: args.delay_ms.unwrap_or_default(),
            growth: Duration::from_millis(args.over_ms.unwrap_or(0).into()),
            loss: args.loss_percent.unwrap_or(0.0) / 100.0,
            mbit_per_s: args.mbit.map(f64::from),
            flapping: flapping.map(|(stopped, running)| Rhythm { stopped, running }),
        }
    }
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
    // It is off because its processes and its reject account are of no use to a lab without a hub. There is
    // no gain to measure. See journal/decisions/1340-iso-20022-beside-the-ledger.md.
    /// Add the ISO 20022 relays, and two gateways for each of the first four members. DIR/iso20022.json
    /// has their addresses
    #[arg(long)]
    iso20022: bool,
    #[command(flatten)]
    shape: Shape,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Up(args) => up(args),
        Action::Stop(args) => args.apply(Lab::stop, Lab::kill_services, "stopped"),
        Action::Kill(args) => args.apply(Lab::kill, Lab::kill_services, "killed"),
        Action::Start(args) => args.apply(Lab::start, Lab::start_services, "started"),
        Action::Pause(args) => args.apply(Lab::pause, Lab::pause_services, "paused"),
        Action::Resume(args) => args.apply(Lab::resume, Lab::resume_services, "resumed"),
        Action::Wipe(args) => args.apply(Lab::wipe, Lab::wipe_services, "wiped"),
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
        Action::Degrade { link, fault, one_way, directory } => {
            let degrade = if one_way { Lab::degrade_one_way } else { Lab::degrade };
            let act = |lab: &Lab| degrade(lab, link, fault.into());
            directory.apply(&[link.0, link.1], act, format!("degraded {link}"))
        }
        Action::SlowDisk { machines, sync_ms } => {
            machines.apply(|lab, target| lab.slow_disk(target, sync_ms), "slowed the disk of")
        }
        Action::FillDisk { machines, leave_mb } => {
            let free = u64::from(leave_mb) * 1_000_000;
            machines.apply(|lab, target| lab.fill_disk(target, free), "filled the disk of")
        }
        Action::Stutter { machines, stop_ms: stopped, run_ms: running } => {
            let rhythm = Rhythm { stopped, running };
            machines.apply(|lab, target| lab.stutter(target, rhythm), "began the stutter of")
        }
        Action::StopStore(args) => args.apply(Lab::stop_store, "stopped the object storage of"),
        Action::SlowStore { stores, delay_ms } => stores
            .apply(|lab, target| lab.slow_store(target, delay_ms), "slowed the object storage of"),
        Action::StartStore(args) => args.apply(Lab::start_store, "started the object storage of"),
        Action::WipeStore(args) => args.apply(Lab::wipe_store, "wiped the object storage of"),
        Action::Repair { target, directory } => {
            TargetArgs { target, directory }.apply(Lab::repair, "repaired")
        }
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

impl TargetArgs {
    fn apply(self, act: impl FnOnce(&Lab, Target) -> Result<()>, done: &str) -> Result<Report> {
        let Self { target, directory } = self;
        directory.apply(&[target], |lab| act(lab, target), format!("{done} {target}"))
    }
}

impl ProcessArgs {
    fn apply(
        self,
        to_machines: fn(&Lab, Target) -> Result<()>,
        to_services: fn(&Lab, &Services) -> Result<()>,
        done: &str,
    ) -> Result<Report> {
        let Self { target, directory } = self;
        match target {
            Processes::Services(it) => {
                directory.apply(&[], |lab| to_services(lab, &it), format!("{done} {it}"))
            }
            Processes::Machines(target) => {
                let with_relays = |lab: &Lab, target| {
                    to_machines(lab, target)?;
                    let relays = Services::within(target).filter(|_| lab.has_iso20022());
                    relays.map_or(Ok(()), |relays| to_services(lab, &relays))
                };
                TargetArgs { target, directory }.apply(with_relays, done)
            }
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
        let lab = Lab::open(&self.dir, &crate::labs::program()?)?;
        let roster = lab.roster()?;
        targets.iter().try_for_each(|&target| roster.ensure_has(target))?;
        if targets.contains(&Target::STANDBY) {
            lab.standby()?;
        }
        act(&lab)?;
        Ok(Report::new(&json!({ "done": done, "running": lab.running()? }), done))
    }
}

fn restore(from: &Path, which: &BackupChoice, directory: LabDirectory) -> Result<Report> {
    let lab = Lab::at(&directory.dir, &crate::labs::program()?)?;
    let cluster_file = Some(lab.cluster_file()).filter(|file| file.exists());
    which.if_sound(
        &backup::BackupDirectory::new(from),
        cluster_file.as_deref(),
        |checked, progress| {
            warn_of_unanswered_stores(&lab.restore_backup(checked, progress)?.unanswered_stores);
            let report = up(Up {
                directory,
                accounts: None,
                sample: None,
                iso20022: false,
                shape: Shape::default(),
            })?;
            Ok(report.followed_by(&super::confirm_blocks::after_loss(lab.cluster()?.id)))
        },
    )
}

fn up(Up { directory, accounts, sample, iso20022, shape }: Up) -> Result<Report> {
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
    if iso20022 {
        watchdog.lab().create_iso20022()?;
    }
    watchdog.lab().up(|what| progress.show(&format!("waiting for {what}")))?;
    let lab = watchdog.lab().clone();
    watchdog.dismiss()?;

    let dir = directory.dir.display();
    let mut text = format!("The lab in {dir} is up, and both sites serve.\n");
    text.extend(
        cluster.nodes.iter().map(|node| format!("  {:<8} https://{}\n", node.name, node.api)),
    );
    for (name, address) in lab.iso20022().iter().flat_map(lab::Iso20022::addresses) {
        let scheme = if name.starts_with("relay") { "https" } else { "http" };
        text += &format!("  {name:<12} {scheme}://{address}\n");
    }
    if let Ok(standby) = lab.standby() {
        text += &format!(
            "Standby:  meridian standby status --cluster {}\n",
            standby.cluster_file().display()
        );
    }
    text +=
        &format!("Next:  export MERIDIAN_CLUSTER={}; meridian status\n", cluster.file.display());
    text += &format!("Stop:  meridian lab down --dir {dir}");
    Ok(Report::new(&json!({ "cluster": cluster.file, "nodes": cluster.nodes }), text))
}
