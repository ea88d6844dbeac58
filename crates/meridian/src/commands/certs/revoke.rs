//! `meridian certs revoke`

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use client::CertificateSurvey;
use config::{
    Certificate, Cluster, Identity, Policy, Serial, Site, could_serve_after_evicting,
    could_serve_without,
};
use serde_json::json;
use service::{Caller, NodeStatus};

use super::Holders;
use super::issue::newest_of;
use crate::arguments::ClusterArgs;
use crate::commands::require_status;
use crate::policy::Answers;
use crate::report::Report;
use crate::revocation::{self, Patience};
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("whom").required(true).multiple(true))]
pub struct Revoking {
    #[command(flatten)]
    holders: Holders,
    /// One certificate, by its serial number
    #[arg(long = "serial", value_name = "HEX", group = "whom")]
    serials: Vec<Serial>,
    // This ends a rotation without shutting anyone out. It is off because a stolen key calls for
    // revoking the holder's newest certificate too. Use it once every holder has its new
    // certificate. There is no gain to measure. See
    // journal/bugs/security-5-revoking-nodes-stops-the-ledger.md and
    // journal/bugs/security-28-superseded-shuts-out-a-node-that-is-out-of-touch.md.
    /// Revoke each holder's certificates except the one named with --keep, which is the last step of a
    /// rotation
    #[arg(long, conflicts_with = "serials")]
    superseded: bool,
    /// The serial number of a holder's new certificate, as `certs rotate` printed it. --superseded
    /// needs one for each holder
    #[arg(long, value_name = "HEX", requires = "superseded")]
    keep: Vec<Serial>,
    // Forcing lets an operator shut out stolen keys at any price. It is off because a mistaken
    // revocation can stop the ledger until the offline key issues new certificates. Use it when a
    // stolen key is worse than an outage. There is no gain to measure. See
    // journal/bugs/security-5-revoking-nodes-stops-the-ledger.md.
    /// Revoke even if the remaining nodes could not serve, a member or an operator still uses a
    /// superseded certificate, or no certificate of a holder is known
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn revoke(
    Revoking { holders, mut serials, superseded, keep, force, patience, cluster }: Revoking,
) -> Result<Report> {
    let (own, holders) = (cluster.load_for(service::Role::Cluster)?, holders.identities());
    let cluster = own.serving_ledger();
    ensure!(!serials.iter().any(|it| it.is_range()), "no certificate has that serial number");
    let kept = if superseded { kept(&own, &holders, &keep)? } else { Vec::new() };
    let survey = if kept.iter().any(|it| it.identity.caller().is_some()) {
        block_on(CertificateSurvey::of_all(&cluster))??
    } else {
        block_on(CertificateSurvey::quick(&cluster))??
    };
    let answers = Answers::gather_any(&cluster, None)?;
    let policy = answers.merged(&cluster);
    let generations = cluster.generations(policy.iter().flat_map(|it| it.ranges()))?;
    let (issued, mut notes) = (cluster.issued()?, String::new());
    let is_of_standby =
        |holder: &&Identity| own.follows.is_some() && matches!(holder, Identity::Node(_));
    let (of_standby, holders): (Vec<_>, Vec<_>) = holders.iter().partition(is_of_standby);
    let kept_by =
        |holder: &Identity| kept.iter().find(|it| it.identity == *holder).map(|it| it.serial);
    for holder in of_standby {
        serials.extend(of_standbys_node(&own, holder, kept_by(holder))?);
    }
    for &holder in &holders {
        let kept = kept_by(holder);
        // The range also covers what other admin hosts have issued, and no node has seen.
        let range = kept.map_or_else(|| generations.all_of(holder), |it| generations.all_but(it));
        // The oldest serial numbers are random, so no range covers them.
        let is_old = |it: Serial| kept.is_none() || range.covers(it) || !it.is_of(holder);
        let seen = survey.certificates().filter(|it| is_old(it.serial));
        let mut known = Certificate::sorted(issued.iter().cloned().chain(seen));
        known.retain(|it| it.identity == *holder && Some(it.serial) != kept);
        if let Some(kept) = kept {
            policy.iter().try_for_each(|policy| check_is_valid(policy, holder, kept))?;
            notes += &format!("\n{holder} keeps {kept}.");
        } else if known.is_empty() && !cluster.has_issued_to(holder) {
            if let Identity::Node(name) = holder {
                cluster.node(name)?;
            }
            ensure!(
                force,
                "neither this host nor any node that answers knows of a certificate of {holder}, so \
                 nothing is revoked. Check that name against `meridian certs list`. If it is right, \
                 add --force, which revokes whatever another admin host has issued to it"
            );
        }
        serials.extend(known.iter().map(|it| it.serial).chain([range]));
    }
    for (name, serial) in answers.presented().filter(|_| superseded) {
        ensure!(
            !serials.iter().any(|it| it.covers(serial)),
            "{name} still uses its old certificate; give it the new files first"
        );
    }
    if !force {
        let cut_off = kept.iter().find_map(|it| reason_to_wait(&survey, it, &serials));
        if let Some(why) = reason_to_refuse(&cluster, &answers, &serials)?.or(cut_off) {
            let json = json!({ "reason": "order_refused", "message": why });
            return Ok(Report::new(&json, format!("Refused: {why}.")).answer(false));
        }
    }
    // Without the policy, the range may be that of an earlier revocation, and so revoke nothing.
    if !superseded && !holders.is_empty() {
        policy?;
    }
    let mut revoked: Vec<_> =
        serials.iter().filter(|it| !it.is_range()).map(Serial::to_string).collect();
    revoked.extend(holders.iter().map(|it| format!("whatever any admin host has issued to {it}")));
    // A node cannot see that its peers have newer certificates, because their links keep the old.
    let outcome = revocation::revoke(&cluster, serials, force || superseded, &patience)?;
    // Another admin host may have ended a rotation of its own at the same moment.
    for Certificate { identity, serial, .. } in &kept {
        check_is_valid(&outcome.policy, identity, *serial)?;
    }
    // A relay may serve the key until its lease ends.
    if outcome.has_succeeded && !own.roots_of_relays().is_ok_and(|relays| relays.is_empty()) {
        std::thread::sleep(iso20022::REVOCATION_LEASE);
    }
    let text = format!("Revoked {}.{notes}\n{}", revoked.join(", "), outcome.text);
    let report = Report::new(&outcome.json, text).answer(outcome.has_succeeded);
    Ok(report.unless_missed_by_standby(outcome.json["saved_at_standby"].as_bool()))
}

/// The certificates that this host has issued to a standby's node, other than `kept`. The ledger has a node of the same
/// name and of an earlier generation, which a range would shut out.
fn of_standbys_node(
    standby: &Cluster,
    node: &Identity,
    kept: Option<Serial>,
) -> Result<Vec<Serial>> {
    let (generations, mut issued) = (standby.generations([])?, standby.issued()?);
    issued.retain(|it| it.identity == *node && !generations.begin_after(it.serial));
    let serials = Vec::from_iter(issued.iter().map(|it| it.serial).filter(|&it| Some(it) != kept));
    ensure!(
        !serials.is_empty(),
        "this host knows no certificate of the standby's {node} to revoke"
    );
    Ok(serials)
}

fn check_is_valid(policy: &Policy, holder: &Identity, kept: Serial) -> Result<()> {
    ensure!(
        !policy.is_revoked(kept),
        "{kept} is itself revoked, so {holder} cannot keep it; rotate again"
    );
    Ok(())
}

/// Returns each holder's new certificate, which `keep` must name.
fn kept(
    cluster: &Cluster,
    holders: &BTreeSet<Identity>,
    keep: &[Serial],
) -> Result<Vec<Certificate>> {
    ensure!(
        keep.len() == holders.len(),
        "--superseded needs one --keep for each holder, with the serial number of its new \
         certificate. The holder's last `meridian certs rotate` printed it, perhaps at another \
         admin host. `openssl x509 -noout -serial` reads it from the certificate that the holder uses"
    );
    let newest = |holder| {
        let newest = newest_of(cluster, holder)?;
        // Neither this host nor the nodes need have heard of a rotation at another admin host. This
        // host's newest is then a superseded one, and only the operator knows that.
        ensure!(
            keep.contains(&newest.serial),
            "--keep does not name this host's newest certificate of {holder}, so nothing is revoked. \
             Finish the holder's last rotation at the admin host that began it, or rotate again \
             here, or revoke each old certificate with --serial"
        );
        Ok(newest)
    };
    holders.iter().map(newest).collect()
}

/// Why revoking `serials` would cut off the member or the operator that is to keep `new`. One that
/// connects for each call may have no connection open, so it must also have used the new certificate.
fn reason_to_wait(
    survey: &CertificateSurvey,
    new @ Certificate { identity: holder, .. }: &Certificate,
    serials: &[Serial],
) -> Option<String> {
    let of_holder = || survey.callers().filter(|(_, it)| it.certificate.identity == *holder);
    let has_switched = of_holder().any(|(_, it)| it.certificate == *new);
    let old =
        of_holder().filter(|(_, it)| serials.iter().any(|by| by.covers(it.certificate.serial)));
    let (node, old) = old.max_by_key(|(_, it)| it.connections)?;
    let state = match old.connections {
        0 if has_switched => return None,
        0 => "has not used its new certificate yet, and has called",
        _ => "is still connected to",
    };
    Some(format!(
        "{holder} {state} {node} with its old certificate {}. Run this again once it has \
         reconnected with the new one, or add --force to shut the old one out at once",
        old.certificate.serial
    ))
}

/// The best view does not show that the other site cannot reach the witness, and so could not take over.
fn could_spare(cluster: &Cluster, shut_out: &[String]) -> Result<bool> {
    let status = require_status(cluster)?;
    let is_witness = |it: &&NodeStatus| it.site == Site::Witness.name();
    let witness = status.nodes.iter().filter(is_witness).map(|it| it.name.clone());
    let with_witness = Vec::from_iter(shut_out.iter().cloned().chain(witness));
    for site in [Site::A, Site::B] {
        let may_need_its_link = !could_serve_without(&status, &with_witness)
            && !could_serve_after_evicting(site, &status, shut_out);
        if may_need_its_link {
            // The site is asked by itself, or the other's quicker answers would end the wait.
            let nodes = cluster.nodes.iter().filter(|it| it.site == site).cloned().collect();
            let views =
                block_on(client::views(&Cluster { nodes, ..cluster.clone() }, Caller::Operator))??;
            let mut seen = views.iter().flat_map(|it| &it.nodes).filter(is_witness);
            // A site that does not answer has shown no link either.
            if seen.all(|it| !it.up) {
                return Ok(false);
            }
        }
    }
    Ok(could_serve_without(&status, shut_out))
}

/// A node that does not answer may be using any certificate that was issued to it.
fn reason_to_refuse(
    cluster: &Cluster,
    answers: &Answers,
    serials: &[Serial],
) -> Result<Option<String>> {
    // If no data node can tell its policy, no certificate counts as revoked already.
    let policy = answers.merged(cluster).unwrap_or_default();
    let issued = cluster.issued()?;
    let is_hit = |serial| serials.iter().any(|it| it.covers(serial)) && !policy.is_revoked(serial);
    let is_shut_out = |name: &String| match answers.heard.iter().find(|(it, _)| it == name) {
        Some((_, answer)) => is_hit(answer.serial),
        None => {
            let known = issued.iter().filter(|it| it.identity == Identity::Node(name.clone()));
            // A range may cover one that another admin host issued.
            let named = serials.iter().copied().filter(|it| it.is_of_node(name));
            known.map(|it| it.serial).chain(named).any(is_hit)
        }
    };
    let names = cluster.nodes.iter().map(|node| node.name.clone());
    let shut_out: Vec<_> = names.filter(is_shut_out).collect();
    if shut_out.is_empty() || could_spare(cluster, &shut_out)? {
        return Ok(None);
    }
    Ok(Some(format!(
        "that may shut out {}, and the ledger could then not serve until new certificates are \
         issued. To finish a rotation, use --superseded while those nodes run. If their keys are \
         stolen, add --force",
        shut_out.join(", ")
    )))
}
