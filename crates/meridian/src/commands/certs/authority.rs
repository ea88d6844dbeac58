//! `meridian certs authority`

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use client::CertificateSurvey;
use config::{Certificate, Cluster, Identity, RootName};
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::policy::Answers;
use crate::report::Report;
use crate::runtime::block_on;

const EXAMPLE: &str = "\
Example:
  export MERIDIAN_CLUSTER=prod/cluster.json
  meridian certs authority add       # then give everyone the new ca.pem
  meridian certs authority switch    # then rotate every certificate
  meridian certs authority retire    # then give everyone ca.pem once more
  meridian certs authority show";

/// Replace the certificate authority's root, without stopping the ledger
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a new root, and add it to ca.pem. The old one goes on signing
    ///
    /// The new key is written into the directory `authority`. The old key is not needed.
    #[command(after_help = EXAMPLE)]
    Add {
        /// Add a root although the last one that was added has not replaced the others yet. Use it if that
        /// root's key has been lost or stolen
        #[arg(long)]
        again: bool,
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Have the new root sign all further certificates
    ///
    /// The exit status is 1, and nothing is changed, unless every node says that it trusts the new root.
    #[command(after_help = EXAMPLE)]
    Switch(Step),
    /// List who still uses an old root, and remove the old roots from ca.pem once nobody does
    ///
    /// The exit status is 1, and nothing is changed, while anyone is listed.
    #[command(after_help = EXAMPLE)]
    Retire(Step),
    /// Show which roots each node trusts, and who still uses an old one
    #[command(after_help = EXAMPLE)]
    Show(ClusterArgs),
}

#[derive(clap::Args)]
struct Step {
    // Forcing shuts out whoever is not ready. It is off because that can stop the ledger. Use it when the old
    // root's key is stolen, or when the only ones listed are gone for good. There is no gain to measure. See
    // journal/decisions/1590-replacing-the-root.md.
    /// Go on although the nodes or the holders that are listed may be shut out
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// Why each holder is not ready for a step, by its name.
type Laggards = BTreeMap<String, String>;

pub fn run(Args { action }: Args) -> Result<Report> {
    match action {
        Action::Add { again, cluster } => add(cluster.load()?, again),
        Action::Switch(Step { force, cluster }) => switch(cluster.load()?, force),
        Action::Retire(Step { force, cluster }) => retire(cluster.load()?, force),
        Action::Show(cluster) => show(&cluster.load()?),
    }
}

fn add(mut cluster: Cluster, again: bool) -> Result<Report> {
    let _lock = cluster.lock_and_reload()?;
    let roots = cluster.roots()?;
    let root = if roots.names().len() == 1 || again { cluster.add_root()? } else { roots.newest() };
    let (ca, key) = (&cluster.ca, cluster.key_of_root(root));
    let text = format!(
        "Root {root} is in {}, and its key is {}.\nCopy that ca.pem to every node, admin host, relay, \
         standby and member. Then run: meridian certs authority switch",
        ca.display(),
        key.display()
    );
    Ok(Report::new(&json!({ "root": root, "ca": ca, "key": key }), text))
}

fn switch(mut cluster: Cluster, force: bool) -> Result<Report> {
    let _lock = cluster.lock_and_reload()?;
    let root = cluster.roots()?.newest();
    ensure!(!root.is_first(), "there is no new root; run `meridian certs authority add` first");
    if !force && cluster.signing_root()? != Some(root) {
        let laggards = nodes_without(root, &cluster, &survey(&cluster)?);
        if !laggards.is_empty() {
            let why = format!("these may not accept a certificate of root {root}");
            return Ok(refusal(&why, &laggards));
        }
    }
    cluster.switch_root()?;
    let text = format!(
        "Root {root} signs from now on. Run `meridian certs rotate` for every operator and member, and \
         then for the relays and the nodes.\n`meridian certs authority retire` lists who is left."
    );
    Ok(Report::new(&json!({ "root": root }), text))
}

fn retire(mut cluster: Cluster, force: bool) -> Result<Report> {
    let _lock = cluster.lock_and_reload()?;
    let roots = cluster.roots()?;
    let root = roots.newest();
    ensure!(!root.is_first(), "there is no new root; run `meridian certs authority add` first");
    if roots.names().len() > 1 {
        ensure!(
            cluster.signing_root()?.is_none_or(|signing| signing == root),
            "root {root} does not sign yet; run `meridian certs authority switch` first"
        );
        if !force {
            let laggards = users_of_old_roots(root, &cluster, &survey(&cluster)?)?;
            if !laggards.is_empty() {
                return Ok(refusal("these may still use an old root", &laggards));
            }
        }
        cluster.retire_roots()?;
    }
    let text = format!(
        "{} has only root {root}. Whoever has an earlier copy still trusts the old root.\nCopy it to each \
         node in turn, and to every admin host, relay, standby and member. `meridian certs authority show` \
         tells which nodes have it.",
        cluster.ca.display()
    );
    Ok(Report::new(&json!({ "root": root, "ca": cluster.ca }), text))
}

fn show(cluster: &Cluster) -> Result<Report> {
    let (roots, survey) = (cluster.roots()?, survey(cluster)?);
    let list =
        |names: &[RootName]| Vec::from_iter(names.iter().map(RootName::to_string)).join(", ");
    let mut text = format!("{} has the roots: {}\n", cluster.ca.display(), list(&roots.names()));
    let signing = cluster.signing_root()?;
    text.extend(signing.map(|root| format!("Root {root} signs.\n")));
    let mut nodes = BTreeMap::new();
    for node in &cluster.nodes {
        let trusted = survey.roots_of(&node.name);
        let state = trusted.map_or("does not answer".into(), |all| format!("trusts {}", list(all)));
        text += &format!("  {} {state}\n", node.name);
        nodes.insert(&node.name, trusted);
    }
    let mut laggards = Laggards::new();
    if roots.names().len() > 1 {
        laggards = users_of_old_roots(roots.newest(), cluster, &survey)?;
    }
    if !laggards.is_empty() {
        text += &format!("These may still use an old root:\n{}", lines(&laggards));
    }
    let json =
        json!({ "roots": roots.names(), "signs": signing, "nodes": nodes, "not_ready": laggards });
    Ok(Report::new(&json, text))
}

fn survey(cluster: &Cluster) -> Result<CertificateSurvey> {
    Ok(block_on(CertificateSurvey::of_all(cluster))??)
}

fn nodes_without(root: RootName, cluster: &Cluster, survey: &CertificateSurvey) -> Laggards {
    let lags = |node: &config::Node| {
        let why = match survey.roots_of(&node.name) {
            None => "does not answer".into(),
            Some(trusted) if trusted.contains(&root) => return None,
            Some(_) => format!("lacks root {root} in its ca.pem"),
        };
        Some((format!("node {}", node.name), why))
    };
    cluster.nodes.iter().filter_map(lags).collect()
}

/// Whoever would be shut out if only `root` were trusted, as far as this host and the nodes know.
fn users_of_old_roots(
    root: RootName,
    cluster: &Cluster,
    survey: &CertificateSurvey,
) -> Result<Laggards> {
    let mut laggards = nodes_without(root, cluster, survey);
    for (name, own) in survey.nodes().filter(|(_, own)| own.root != root) {
        let why = format!("presents {} of root {}", own.serial, own.root);
        laggards.entry(format!("node {name}")).or_insert(why);
    }

    // If no data node can tell its policy, no certificate counts as revoked.
    let policy = Answers::gather_any(cluster, None)?.merged(cluster).unwrap_or_default();
    let mut known = Certificate::sorted(cluster.issued()?.into_iter().chain(survey.certificates()));
    known.retain(|each| each.expires > SystemTime::now() && !policy.is_revoked(each.serial));
    let mut callers = BTreeMap::<&Identity, Vec<_>>::new();
    for certificate in known.iter().filter(|each| each.identity.caller().is_some()) {
        callers.entry(&certificate.identity).or_default().push(certificate);
    }
    for (holder, certificates) in callers {
        let (new, old): (Vec<_>, Vec<_>) =
            certificates.into_iter().partition(|each| each.root == root);
        let connections = |among: &[&Certificate]| {
            let seen = survey.callers().filter(|(_, seen)| among.contains(&&seen.certificate));
            seen.map(|(_, seen)| seen.connections).max()
        };
        // One that connects for each call may have no connection open.
        let why = match (connections(&old), connections(&new)) {
            _ if new.is_empty() => "has no certificate of the new root",
            (Some(1..), _) => "is still connected with an old certificate",
            (Some(0), None) => "has not used its new certificate yet",
            _ => continue,
        };
        laggards.insert(holder.to_string(), why.into());
    }

    for (host, of_relay) in cluster.roots_of_relays()? {
        if of_relay != root {
            laggards.insert(format!("relay {host}"), "has no certificate of the new root".into());
        }
    }
    Ok(laggards)
}

fn refusal(why: &str, laggards: &Laggards) -> Report {
    let json = json!({ "reason": "order_refused", "message": why, "not_ready": laggards });
    let text = format!(
        "Refused: {why}:\n{}Run this again once they are ready, or add --force.",
        lines(laggards)
    );
    Report::new(&json, text).answer(false)
}

fn lines(laggards: &Laggards) -> String {
    laggards.iter().map(|(holder, why)| format!("  {holder} {why}\n")).collect()
}
