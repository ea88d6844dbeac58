//! The option `--propose`, which each command for a grave act has, and the report of a proposal.

use anyhow::{Result, ensure};
use client::{Proposal, ProposalError, Proposals};
use serde_json::json;
use service::{ACTS_MAX, Call, Role};

use crate::arguments::ClientArgs;
use crate::report::Report;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct ProposeArgs {
    /// Do nothing yet, and ask a second operator to approve exactly this. See `meridian approvals`
    #[arg(long, conflicts_with = "member")]
    pub propose: bool,
}

pub fn propose(args: &ClientArgs, calls: impl IntoIterator<Item = Result<Call>>) -> Result<Report> {
    let (acts, cluster) = (acts_of(calls)?, args.cluster_for(Role::Treasury)?);
    ensure!(!acts.is_empty(), "this needs no approval; run the command without --propose");
    let proposals = Proposals { cluster: &cluster, timeout: args.timeout() };
    report(block_on(proposals.propose(&acts))?, |proposal| {
        let (number, text) = (&proposal.proposal, describe(&proposal));
        let next = "run the same command without --propose, and with the same ID if it has one";
        let text = match proposal.approved_by {
            None => format!(
                "{text}Have another operator run `meridian approvals approve {number} --ledger {}`.\nThen {next}.",
                cluster.id
            ),
            Some(_) => format!("{text}Now {next}."),
        };
        Report::new(&proposal, text)
    })
}

pub fn acts_of(calls: impl IntoIterator<Item = Result<Call>>) -> Result<Vec<String>> {
    let mut acts = Vec::new();
    for call in calls {
        acts.extend(call?.acts());
        ensure!(acts.len() <= ACTS_MAX, "a proposal has at most {ACTS_MAX} acts; split the file");
    }
    Ok(acts)
}

pub fn report<T>(
    answer: Result<T, ProposalError>,
    done: impl FnOnce(T) -> Report,
) -> Result<Report> {
    match answer {
        Ok(answer) => Ok(done(answer)),
        Err(ProposalError::Refused(why)) => {
            let message = why.to_string();
            Ok(Report::new(&json!({ "reason": "refused", "message": message }), message)
                .answer(false))
        }
        Err(ProposalError::Cluster(error)) => Err(error.into()),
        Err(error) => Err(error.into()),
    }
}

pub fn describe(proposal: &Proposal) -> String {
    let Proposal { proposal: number, acts, count, proposed_by, approved_by, expires, uses } =
        proposal;
    let state =
        approved_by.as_ref().map_or("awaits approval".into(), |by| format!("is approved by {by}"));
    let used = match uses {
        None => String::new(),
        Some(0) => ", has not been used".into(),
        Some(uses) => format!(", has been used (audit entries: {uses})"),
    };
    let mut text =
        format!("Proposal {number} by {proposed_by} {state}{used}, and expires at {expires}:\n");
    acts.iter().for_each(|act| text += &format!("  {act}\n"));
    if *count > acts.len() {
        text +=
            &format!("  and {} more: see `meridian approvals show {number}`\n", count - acts.len());
    }
    text
}
