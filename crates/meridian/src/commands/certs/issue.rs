//! `meridian certs issue` and `meridian certs rotate`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, value_parser};
use client::CertificateSurvey;
use config::{Certificate, Cluster, Identity};
use serde_json::json;

use super::Holders;
use crate::arguments::ClusterArgs;
use crate::report::{Report, remark};
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("whom").required(true).multiple(true))]
pub struct Issuing {
    #[command(flatten)]
    holders: Holders,
    /// Sign the member's own certificate signing request, so that its private key never leaves the
    /// member
    #[arg(long, value_name = "FILE.csr", conflicts_with_all = ["operators", "nodes"])]
    request: Option<PathBuf>,
    /// How many days the certificates are valid for [default: 365 for a node, and otherwise 1825]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    days: Option<u16>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn issue(
    Issuing { holders, request, days, cluster }: Issuing,
    is_rotation: bool,
) -> Result<Report> {
    let (mut cluster, holders) = (cluster.load()?, holders.identities());
    let survey = match block_on(CertificateSurvey::quick(&cluster))? {
        Err(stale @ config::Error::LedgerChanged(_)) => return Err(stale.into()),
        // The authority's key may be on a host that has no operator's key, or no network.
        survey => survey.unwrap_or_default(),
    };
    if !survey.knows_every_revocation() {
        remark(
            "note: no serving node could be asked what has been revoked. If another admin host has \
             revoked or rotated this holder's certificates, copy its issued/ here and rotate again, \
             or the new certificate may be revoked from the start.",
        );
    }
    let _lock = cluster.lock_and_reload()?;
    cluster.record_ranges(survey.ranges())?;
    let without_certificate: BTreeSet<_> =
        holders.iter().filter(|holder| !cluster.has_issued_to(holder)).cloned().collect();
    let known = cluster.issued().unwrap_or_default().into_iter().chain(survey.certificates());
    let known: BTreeSet<_> = known.map(|it| it.identity).collect();
    if let Some(holder) = without_certificate.difference(&known).next().filter(|_| is_rotation) {
        bail!(
            "{holder} has no certificate to rotate; use `meridian certs issue` to issue its first"
        );
    }
    if let Some(request) = request {
        let is_due = is_rotation || !without_certificate.is_empty();
        ensure!(
            is_due,
            "that holder already has a certificate; use `meridian certs rotate` to replace it"
        );
        return sign_request(&mut cluster, holders, &request, days, is_rotation);
    }
    cluster.issue(if is_rotation { &holders } else { &without_certificate }, days)?;

    let mut json = json!({ "ca": cluster.ca, "members": {}, "operators": {}, "nodes": {} });
    let mut text = format!("Give each holder {}, and its own two files:\n", cluster.ca.display());
    for holder in &holders {
        let files = cluster.files_of(holder)?;
        text += &format!("  {holder}: {}  {}\n", files.cert.display(), files.key.display());
        let (kind, name) = match holder {
            Identity::Member(member) => ("members", member.to_string()),
            Identity::Operator(name) => ("operators", name.to_string()),
            Identity::Node(name) => ("nodes", name.clone()),
        };
        json[kind][&name] = json!(files);
        if is_rotation {
            json[kind][&name]["serial"] = json!(newest_of(&cluster, holder)?.serial);
        }
    }
    if is_rotation {
        text += &last_step_of_rotation(&cluster, &holders)?;
    }
    Ok(Report::new(&json, text))
}

/// Tells the operator the command that finishes the rotation of these holders' certificates.
fn last_step_of_rotation(cluster: &Cluster, holders: &BTreeSet<Identity>) -> Result<String> {
    let mut text = "Once a holder uses its new certificate, revoke its old ones here:\n".to_owned();
    for holder in holders {
        let serial = newest_of(cluster, holder)?.serial;
        text += &format!("  meridian certs revoke --{holder} --superseded --keep {serial}\n");
    }
    Ok(text)
}

/// The certificate in this host's files. Another admin host may have issued a later one.
pub fn newest_of(cluster: &Cluster, holder: &Identity) -> Result<Certificate> {
    Ok(Certificate::load(&cluster.files_of(holder)?.cert)?)
}

fn sign_request(
    cluster: &mut Cluster,
    holders: BTreeSet<Identity>,
    request: &Path,
    days: Option<u16>,
    is_rotation: bool,
) -> Result<Report> {
    let [&Identity::Member(member)] = Vec::from_iter(&holders)[..] else {
        bail!("--request needs exactly one --member");
    };
    let cert = cluster.sign_request(member, request, days)?.cert;
    let serial = Certificate::load(&cert)?.serial;
    let mut text = format!(
        "Give member {member} {} and {}. Neither is secret.\n",
        cluster.ca.display(),
        cert.display()
    );
    if is_rotation {
        text += &last_step_of_rotation(cluster, &holders)?;
    }
    Ok(Report::new(
        &json!({ "ca": cluster.ca, "members": { member.to_string(): { "cert": cert, "serial": serial } } }),
        text,
    ))
}
