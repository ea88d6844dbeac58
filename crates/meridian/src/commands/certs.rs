//! `meridian certs`

use std::collections::BTreeMap;

use ledger::MemberId;
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::report::Report;

const EXAMPLE: &str = "Example:\n  meridian certs issue --cluster prod/cluster.json --member 7 --member 8";

/// Issue certificates
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give members their certificates, which running nodes accept at once
    ///
    /// This needs the authority's key. A member that already has a certificate keeps it.
    #[command(after_help = EXAMPLE)]
    Issue {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// The member's number; repeat it for several
        #[arg(long = "member", value_name = "N", required = true, value_parser = api::text::member)]
        members: Vec<MemberId>,
    },
}

pub fn run(Args { action: Action::Issue { cluster, members } }: Args) -> anyhow::Result<Report> {
    let mut cluster = cluster.load()?;
    cluster.issue_members(members.iter().copied())?;
    let issued: BTreeMap<_, _> = members.iter().map(|member| (member, &cluster.members[member])).collect();
    let mut text = format!("Give each member {}, and its own two files:\n", cluster.ca.display());
    for (member, files) in &issued {
        text += &format!("  member {member}: {}  {}\n", files.cert.display(), files.key.display());
    }
    Ok(Report::new(&json!({ "ca": cluster.ca, "members": issued }), text))
}
