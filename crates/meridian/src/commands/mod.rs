//! One file for each command, with its `Args` and its `run`.

mod accounts;
mod approvals;
mod audit;
mod backup;
mod balance;
mod batch;
#[cfg(feature = "lab")]
mod bench;
mod certs;
#[cfg(feature = "lab")]
mod check;
mod completions;
mod confirm_blocks;
mod connect;
mod console;
mod cutoff;
#[cfg(feature = "lab")]
mod demo;
mod doctor;
mod drain;
#[cfg(feature = "lab")]
mod drill;
mod feed;
mod follow_up;
mod holds;
mod init;
mod install;
mod iso20022;
#[cfg(feature = "lab")]
mod lab;
mod limits;
mod lookup;
mod machines;
mod member_day;
mod members;
mod migrate;
mod node;
mod pack;
mod recover;
mod restore;
mod seal;
mod settlement;
mod standby;
mod statement;
mod status;
mod transfer;
mod upgrade;
mod verify;
mod vouch;

use config::Cluster;
use service::{Caller, Status};

use crate::report::Report;
use crate::runtime::block_on;
#[cfg(not(feature = "lab"))]
use crate::{labs as bench, labs as check, labs as demo, labs as drill, labs as lab};

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Init(init::Args),
    Pack(pack::Args),
    Install(install::Args),
    Doctor(doctor::Args),
    Accounts(accounts::Args),
    Transfer(transfer::Args),
    Post(follow_up::PostArgs),
    Void(follow_up::VoidArgs),
    Return(follow_up::ReturnArgs),
    Batch(batch::Args),
    Balance(balance::Args),
    Connect(connect::Args),
    Iso20022(iso20022::Args),
    Lookup(lookup::Args),
    Feed(feed::Args),
    Statement(statement::Args),
    Position(member_day::PositionArgs),
    Declines(member_day::DeclinesArgs),
    Holds(holds::Args),
    Cutoff(cutoff::Args),
    Settlement(settlement::Args),
    Seal(seal::Args),
    Members(members::Args),
    Approvals(approvals::Args),
    Audit(audit::Args),
    Status(status::Args),
    Verify(verify::Args),
    Console(console::Args),
    Certs(certs::Args),
    Limits(limits::Args),
    Drain(drain::DrainArgs),
    Evict(drain::EvictArgs),
    Machines(machines::Args),
    Migrate(migrate::Args),
    Upgrade(upgrade::Args),
    Vouch(vouch::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Standby(standby::Args),
    Recover(recover::Args),
    #[command(hide = true)]
    RecoverStep(recover::StepArgs),
    Lab(lab::Args),
    Bench(bench::Args),
    Drill(drill::Args),
    Check(check::Args),
    Node(node::NodeArgs),
    Witness(node::WitnessArgs),
    /// Close a node's sockets as soon as it dies. The node starts this itself
    #[command(hide = true, after_help = "Example:\n  meridian sentinel")]
    Sentinel,
    Completions(completions::Args),
}

impl Command {
    /// Whether it prints lines of JSON until it is interrupted.
    pub fn follows(&self) -> bool {
        matches!(self, Self::Feed(args) if args.follow)
            || matches!(self, Self::Position(args) if args.follow)
    }

    pub fn run(self) -> anyhow::Result<Report> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Init(args) => init::run(args),
            Self::Pack(args) => pack::run(args),
            Self::Install(args) => install::run(args),
            Self::Doctor(args) => doctor::run(args),
            Self::Accounts(args) => accounts::run(args),
            Self::Transfer(args) => transfer::run(args),
            Self::Post(args) => follow_up::post(args),
            Self::Void(args) => follow_up::void(args),
            Self::Return(args) => follow_up::give_back(args),
            Self::Position(args) => member_day::position(args),
            Self::Declines(args) => member_day::declines(args),
            Self::Holds(args) => holds::run(args),
            Self::Batch(args) => batch::run(args),
            Self::Connect(args) => connect::run(args),
            Self::Iso20022(args) => iso20022::run(args),
            Self::Balance(args) => balance::run(args),
            Self::Lookup(args) => lookup::run(args),
            Self::Feed(args) => feed::run(args),
            Self::Statement(args) => statement::run(args),
            Self::Cutoff(args) => cutoff::run(args),
            Self::Settlement(args) => settlement::run(args),
            Self::Seal(args) => seal::run(args),
            Self::Members(args) => members::run(args),
            Self::Approvals(args) => approvals::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Status(args) => status::run(args),
            Self::Verify(args) => verify::run(args),
            Self::Console(args) => console::run(args),
            Self::Certs(args) => certs::run(args),
            Self::Limits(args) => limits::run(args),
            Self::Drain(args) => drain::drain(args),
            Self::Evict(args) => drain::evict(args),
            Self::Machines(args) => machines::run(args),
            Self::Migrate(args) => migrate::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Vouch(args) => vouch::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Recover(args) => recover::run(args),
            Self::RecoverStep(args) => recover::run_step(args),
            Self::Restore(args) => restore::run(args),
            Self::Standby(args) => standby::run(args),
            Self::Lab(args) => lab::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Drill(args) => drill::run(args),
            Self::Check(args) => check::run(args),
            Self::Node(args) => node::run_node(args),
            Self::Witness(args) => node::run_witness(args),
            Self::Sentinel => node::run_sentinel(),
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// Returns the cluster's status, or an error if no node answers.
pub(crate) fn require_status(cluster: &Cluster) -> anyhow::Result<Status> {
    let status = block_on(client::status(cluster, Caller::Operator))??;
    anyhow::ensure!(
        !status.seen_by.is_empty(),
        "no node answers:\n  {}",
        status.waiting_for.join("\n  ")
    );
    Ok(status)
}
