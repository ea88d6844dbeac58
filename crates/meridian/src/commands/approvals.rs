//! `meridian approvals`

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{AccountsFile, Proposal, Proposals};
use config::{Cluster, Node};
use ledger::{Change, ProposalNumber};
use serde_json::json;
use service::Role;

use crate::admin_op::AdminOpArgs;
use crate::arguments::ClientArgs;
use crate::decided_in::DecidedIn;
use crate::policy::Answers;
use crate::proposing::{ProposeArgs, acts_of, describe, report};
use crate::report::{Report, remark};
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  export MERIDIAN_CLUSTER=prod/cluster.json
  meridian accounts import accounts.csv --propose --as alice
  meridian approvals list
  meridian approvals approve 17 --accounts accounts.csv --as bob
  meridian accounts import accounts.csv --as alice";

/// Approve what another operator has proposed, and turn the two-person rule on or off
///
/// While that rule is on, it takes two operators to create or withdraw money, to raise a limit, and to
/// pay in a member's name. One runs the command with --propose, another approves it, and the first runs
/// it again without --propose, all within 24 hours. Every step is safe to repeat.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the open proposals, and say whether the rule is on
    #[command(after_help = EXAMPLE)]
    List(ClientArgs),
    /// Show every act of a proposal
    #[command(after_help = EXAMPLE)]
    Show(Target),
    /// Allow exactly the acts of a proposal that another operator has made
    #[command(after_help = EXAMPLE)]
    Approve {
        #[command(flatten)]
        target: Target,
        /// For an import, your own copy of its file. The proposal must be for exactly these rows
        #[arg(long, value_name = "FILE.csv")]
        accounts: Option<PathBuf>,
        #[command(flatten)]
        decided_in: DecidedIn,
    },
    /// End a proposal, also one that has been approved. What has been carried out stays
    #[command(after_help = EXAMPLE)]
    Cancel(Target),
    /// Turn the two-person rule on
    #[command(after_help = "Example:\n  meridian approvals on --cluster prod/cluster.json")]
    On(AdminOpArgs),
    /// Turn the two-person rule off, which takes two operators
    #[command(
        after_help = "Example:\n  meridian approvals off --propose --cluster prod/cluster.json"
    )]
    Off {
        #[command(flatten)]
        operation: AdminOpArgs,
        #[command(flatten)]
        propose: ProposeArgs,
    },
}

#[derive(clap::Args)]
struct Target {
    /// The proposal's number
    proposal: ProposalNumber,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::List(client) => with(&client, Role::Viewer, async |it| {
            let mut list = it.list().await;
            if let Ok(list) = &mut list {
                count_uses(&client, &mut list.proposals).await?;
            }
            report(list, |list| {
                let (state, count) =
                    (if list.two_person { "on" } else { "off" }, list.proposals.len());
                let open: String = list.proposals.iter().map(describe).collect();
                Report::new(
                    &list,
                    format!("The two-person rule is {state}. Open proposals: {count}\n{open}"),
                )
            })
        }),
        Action::Show(Target { proposal, client }) => with(&client, Role::Viewer, async |it| {
            let mut found = it.get(proposal).await;
            if let Ok(found) = &mut found {
                count_uses(&client, std::slice::from_mut(found)).await?;
            }
            report(found, show)
        }),
        Action::Approve { target: Target { proposal, client }, accounts, decided_in } => {
            client.cluster_for(Role::Treasury)?;
            decided_in.check(&client, true)??;
            with(&client, Role::Treasury, async |it| {
                approve(it, proposal, accounts.as_deref()).await
            })
        }
        Action::Cancel(Target { proposal, client }) => with(&client, Role::Treasury, async |it| {
            let text = format!("Proposal {proposal} is cancelled.");
            report(it.cancel(proposal).await, |cancelled| Report::new(&cancelled, text))
        }),
        Action::On(operation) => switch(operation, true),
        Action::Off { operation, propose } if !propose.propose => switch(operation, false),
        Action::Off { operation, propose } => {
            operation.submit_or_propose(Change::SetTwoPerson(false), propose)
        }
    }
}

/// This host remembers the switch, because a restore or a recovery may lose it.
fn switch(operation: AdminOpArgs, is_on: bool) -> Result<Report> {
    let mut cluster = operation.client.cluster_for(Role::Treasury)?;
    let (may_be_old, timeout) = (operation.id.is_some(), operation.client.timeout());
    let report = operation.submit_change(Change::SetTwoPerson(is_on))?;
    let mut remember = || {
        // A repeated ID gets its first answer, although the rule may have been turned on again since.
        if may_be_old && !is_on {
            let list = block_on(Proposals { cluster: &cluster, timeout }.list())?;
            if list.ok().context("no node says that the rule is still off")?.two_person {
                remark("warning: the two-person rule has been turned on again since");
                return Ok(());
            }
        }
        anyhow::Ok(cluster.save_two_person(is_on)?)
    };
    if report.is_yes()
        && let Err(error) = remember()
    {
        remark(format!("warning: a restore from this host will not know of this: {error}"));
    }
    if report.is_yes() {
        await_every_node(&cluster, is_on)?;
    }
    Ok(report)
}

/// Revocations and limits go by the policy's word on the rule, which spreads as a revocation does.
fn await_every_node(cluster: &Cluster, is_on: bool) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < config::REVOCATION_SPREADS_WITHIN {
        let heard = Answers::gather_any(cluster, None)?.heard;
        let knows = |node: &Node| {
            let answer = heard.iter().find(|(name, _)| *name == node.name);
            answer.is_some_and(|(_, it)| it.policy.two_person_rule_of(cluster.id) == Some(is_on))
        };
        if cluster.data_nodes().all(knows) {
            break;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

fn with(
    client: &ClientArgs,
    role: Role,
    work: impl AsyncFnOnce(Proposals) -> Result<Report>,
) -> Result<Report> {
    anyhow::ensure!(client.member().is_none(), "proposals are for operators; leave out --member");
    block_on(work(Proposals { cluster: &client.cluster_for(role)?, timeout: client.timeout() }))?
}

/// An approval stays open when it is used, so only the audit log shows that. A proposal has the number of
/// its own entry. If the log cannot be read, nothing is said of any use.
///
/// A loss withdraws every approval, so even a proposal that awaits one may have been used.
async fn count_uses(client: &ClientArgs, proposals: &mut [Proposal]) -> Result<()> {
    let Some(oldest) = proposals.first() else { return Ok(()) };
    let (client, mut after) = (client.client()?, oldest.proposal.parse()?);
    let mut uses = BTreeMap::<ProposalNumber, u64>::new();
    loop {
        let Ok(page) = client.audit_log(after).await else { return Ok(()) };
        let Some(last) = page.last() else { break };
        after = last.number;
        for approval in page.iter().filter_map(|it| it.approval) {
            *uses.entry(approval.proposal).or_default() += 1;
        }
    }
    for proposal in proposals {
        let unused = proposal.approved_by.as_ref().map(|_| 0);
        proposal.uses = uses.remove(&proposal.proposal.parse()?).or(unused);
    }
    Ok(())
}

fn show(proposal: Proposal) -> Report {
    Report::new(&proposal, describe(&proposal))
}

/// An import's acts show sums, but not who gets the money, so they are compared with the file.
async fn approve(
    proposals: Proposals<'_>,
    number: ProposalNumber,
    accounts: Option<&Path>,
) -> Result<Report> {
    let proposed = match proposals.get(number).await {
        Ok(proposal) => BTreeSet::from_iter(proposal.acts),
        refused => return report(refused, show),
    };
    let objection = match accounts {
        Some(file) => {
            let calls = AccountsFile::check(file, |_| {})?.calls()?;
            let acts = BTreeSet::from_iter(acts_of(calls.map(|call| Ok(call?)))?);
            (acts != proposed)
                .then_some("the proposal is not for exactly this file's rows, in their order")
        }
        None => (proposed.iter().any(|act| service::is_import(act))).then_some(
            "this is an import; check your own copy of its file, and give it with --accounts",
        ),
    };
    let Some(objection) = objection else { return report(proposals.approve(number).await, show) };
    let message = format!("nothing was approved: {objection}");
    Ok(Report::new(&json!({ "reason": "refused", "message": message }), message).answer(false))
}
