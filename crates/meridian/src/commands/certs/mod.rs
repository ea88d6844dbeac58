//! `meridian certs`

mod authority;
mod issue;
mod revoke;

use std::collections::BTreeSet;

use anyhow::Result;
use client::CertificateSurvey;
use config::{Certificate, Cluster, Identity};
use ledger::{MemberId, OperatorName};
use serde_json::json;

use self::issue::{Issuing, issue};
use self::revoke::{Revoking, revoke};
use crate::arguments::ClusterArgs;
use crate::policy::Answers;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  export MERIDIAN_CLUSTER=prod/cluster.json
  meridian certs issue --member 7 --member 8 --operator alice
  meridian certs issue --operator nightly --role backup
  meridian certs issue --member 9 --request 9.csr
  meridian certs issue --relay relay-a.example
  meridian certs rotate --member 7
  meridian certs revoke --member 7 --superseded --keep 1000000079A2F4C6B070005E2F7A91C3
  meridian certs list";

/// Issue, rotate and revoke certificates, without restarting any node
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Issue certificates to members and operators. Running nodes accept them at once
    ///
    /// This needs the certificate authority's private key. A holder that already has a certificate
    /// keeps it.
    #[command(after_help = EXAMPLE)]
    Issue(Issuing),
    /// Replace the key and certificate in a holder's files with new ones
    ///
    /// This needs the certificate authority's private key. The old certificate stays valid until it
    /// is revoked. A node uses its new certificate as soon as the two files are on its machine.
    #[command(after_help = EXAMPLE)]
    Rotate(Issuing),
    /// Permanently revoke certificates on every node, and close the connections that use them
    ///
    /// For a member or an operator, the exit status is 1 unless more than half of the nodes could be
    /// reached, and the others cannot be serving by themselves. If two or more could not, the ledger
    /// must be serving. For a node, it is 1 unless every other node has saved the revocation or is
    /// named with --stopped.
    /// It is also 1, and nothing is revoked, if the ledger could not serve without the nodes that
    /// would be shut out, or if --superseded would cut off a holder that uses its old certificate.
    #[command(after_help = EXAMPLE)]
    Revoke(Revoking),
    /// List the certificates that this host or any node knows of, and whether each is in use or revoked
    #[command(after_help = EXAMPLE)]
    List(ClusterArgs),
    Authority(authority::Args),
}

#[derive(clap::Args)]
struct Holders {
    /// A member's number. --member, --operator and --node may each be repeated
    #[arg(long = "member", value_name = "N", group = "whom", value_parser = wire::text::member)]
    members: Vec<MemberId>,
    /// An operator's name, as the audit log will show it
    #[arg(long = "operator", value_name = "NAME", group = "whom")]
    operators: Vec<OperatorName>,
    /// A node's name
    #[arg(long = "node", value_name = "NAME", group = "whom")]
    nodes: Vec<String>,
}

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Issue(args) => issue(args, false),
        Action::Rotate(args) => issue(args, true),
        Action::Revoke(args) => revoke(args),
        Action::List(cluster) => list(&cluster.load()?.serving_ledger()),
        Action::Authority(args) => authority::run(args),
    }
}

impl Holders {
    fn identities(self) -> BTreeSet<Identity> {
        let members = self.members.into_iter().map(Identity::Member);
        let operators = self.operators.into_iter().map(Identity::Operator);
        members.chain(operators).chain(self.nodes.into_iter().map(Identity::Node)).collect()
    }
}

fn list(cluster: &Cluster) -> Result<Report> {
    let policy = Answers::gather(cluster, None)?.merged(cluster)?;
    let (mut json, mut text) = (Vec::new(), format!("{:20} {:32}  expires\n", "holder", "serial"));
    let survey = block_on(CertificateSurvey::of_all(cluster))??;
    let known = Certificate::sorted(cluster.issued()?.into_iter().chain(survey.certificates()));
    for Certificate { identity, serial, expires, roles, root } in known {
        let (holder, expires, stamp) =
            (identity.to_string(), expires.date().to_string(), policy.revocation_of(serial));
        let sightings = survey.callers().filter(|(_, it)| it.certificate.serial == serial);
        let connections: usize = sightings.map(|(_, it)| it.connections).sum();
        let state = match stamp {
            Some(stamp) => format!("  revoked by {}", stamp.by),
            None if connections > 0 => "  connected".to_owned(),
            None => String::new(),
        };
        let only = if roles.are_all() { String::new() } else { format!("  only {roles}") };
        text += &format!("{holder:20} {serial}  {expires}{only}{state}\n");
        let roles = matches!(identity, Identity::Operator(_)).then_some(roles);
        json.push(json!({
            "holder": holder, "serial": serial, "expires": expires, "revoked": stamp, "connections": connections,
            "roles": roles, "root": root,
        }));
    }
    Ok(Report::new(&json!({ "certificates": json }), text))
}
