//! `meridian certs issue` and `meridian certs rotate`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{ArgGroup, value_parser};
use client::CertificateSurvey;
use config::{Certificate, Cluster, Identity};
use serde_json::json;
use service::{Role, Roles};

use super::Holders;
use crate::arguments::ClusterArgs;
use crate::report::{Report, remark};
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("whom").required(true).multiple(true))]
pub struct Issuing {
    #[command(flatten)]
    holders: Holders,
    /// The host of an ISO 20022 relay. Its certificate is only a server's, and cannot be revoked
    #[arg(long = "relay", value_name = "HOST", group = "whom")]
    #[arg(conflicts_with_all = ["members", "operators", "nodes", "request"])]
    relays: Vec<String>,
    /// What the operators may do. Every role includes viewer, and the option may be repeated
    /// [default: all, or in a rotation those that the operator has]
    #[arg(long = "role", value_name = "ROLE", requires = "operators", value_parser = role())]
    roles: Vec<Role>,
    /// Sign a member's or an operator's own certificate signing request, so that nobody else ever has
    /// its private key
    #[arg(long, value_name = "FILE.csr", conflicts_with = "nodes")]
    request: Option<PathBuf>,
    /// How many days the certificates are valid for [default: 365 for a node or a relay, at most 355 for site B's
    /// last, and otherwise 1825]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    days: Option<u16>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn role() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::name))
        .try_map(|it| Role::named(&it).ok_or("no such role"))
}

pub fn issue(
    Issuing { holders, relays, roles, request, days, cluster }: Issuing,
    is_rotation: bool,
) -> Result<Report> {
    let (mut cluster, holders) = (cluster.load()?, holders.identities());
    if !relays.is_empty() {
        return issue_to_relays(&cluster, &relays, days, is_rotation);
    }
    let survey = match block_on(CertificateSurvey::quick(&cluster.serving_ledger()))? {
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
    let mut earlier = Vec::from_iter(cluster.issued()?.into_iter().chain(survey.certificates()));
    for holder in holders.difference(&without_certificate) {
        if matches!(holder, Identity::Operator(_)) {
            earlier.push(newest_of(&cluster, holder)?);
        }
    }
    let known: BTreeSet<_> = earlier.iter().map(|it| it.identity.clone()).collect();
    let asked = (!roles.is_empty()).then(|| Roles::from(roles));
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
        let [holder] = Vec::from_iter(&holders)[..] else {
            bail!("--request needs exactly one --member or --operator");
        };
        let roles = roles_for(holder, asked, &earlier)?;
        return sign_request(&mut cluster, (holder, roles), &request, days, is_rotation);
    }
    for holder in holders.difference(&without_certificate).filter(|_| !is_rotation) {
        remark(format!(
            "note: {holder} keeps its certificate; `meridian certs rotate` replaces it"
        ));
    }
    let (mut due, mut operators) =
        (if is_rotation { holders.clone() } else { without_certificate }, Vec::new());
    for holder in &holders {
        let Identity::Operator(name) = *holder else { continue };
        if due.remove(holder) {
            operators.push((name, roles_for(holder, asked, &earlier)?));
        } else if let Some(asked) = asked {
            let has_them = newest_of(&cluster, holder)?.roles == asked;
            ensure!(
                has_them,
                "{holder} has other roles; use `meridian certs rotate` to change them"
            );
        }
    }
    cluster.issue(&due, days)?;
    for (name, roles) in operators {
        cluster.issue_to_operator(name, roles, days)?;
    }

    let mut json = json!({ "ca": cluster.ca, "members": {}, "operators": {}, "nodes": {} });
    let mut text = format!("Give each holder {}, and its own two files:\n", cluster.ca.display());
    for holder in &holders {
        let files = cluster.files_of(holder)?;
        text += &format!("  {holder}: {}  {}\n", files.cert.display(), files.key.display());
        let (kind, name) = json_path(holder);
        json[kind][&name] = json!(files);
        if matches!(holder, Identity::Operator(_)) {
            let roles = newest_of(&cluster, holder)?.roles;
            text += &format!("    with the roles: {roles}\n");
            json[kind][&name]["roles"] = json!(roles);
        }
        if is_rotation {
            json[kind][&name]["serial"] = json!(newest_of(&cluster, holder)?.serial);
        }
    }
    let has_standby = cluster.standby.is_some_and(|it| it.of == cluster.id);
    if has_standby && holders.iter().any(|it| matches!(it, Identity::Operator(_))) {
        text += "Copy each operator's two files to operator/ at the standby's admin host too, for use after a promotion.\n";
    }
    if is_rotation {
        text += &last_step_of_rotation(&cluster, &holders)?;
    }
    Ok(Report::new(&json, text))
}

fn issue_to_relays(
    cluster: &Cluster,
    hosts: &[String],
    days: Option<u16>,
    is_rotation: bool,
) -> Result<Report> {
    let mut json = json!({ "ca": cluster.ca, "relays": {} });
    let mut text =
        "Put each relay's two files in relays/ beside its cluster file, and restart it:\n"
            .to_owned();
    for host in hosts {
        let files = cluster.files_of_relay(host)?;
        if is_rotation || !files.cert.exists() {
            cluster.issue_to_relay(host, days)?;
        } else {
            remark(format!(
                "note: relay {host} keeps its certificate; `meridian certs rotate` replaces it"
            ));
        }
        text += &format!("  relay {host}: {}  {}\n", files.cert.display(), files.key.display());
        json["relays"][host] = json!(files);
    }
    Ok(Report::new(&json, text))
}

/// A rotation must not widen an operator's roles unasked, so it does not choose among several sets.
/// Only a holder that has never had a certificate is missing from `earlier`.
fn roles_for(holder: &Identity, asked: Option<Roles>, earlier: &[Certificate]) -> Result<Roles> {
    let mut held = earlier.iter().filter(|it| it.identity == *holder).map(|it| it.roles);
    let first = held.next().unwrap_or_else(Roles::all);
    ensure!(
        asked.is_some() || held.all(|roles| roles == first),
        "{holder} has had different roles; say which it shall have with --role"
    );
    Ok(asked.unwrap_or(first))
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
    (holder, roles): (&Identity, Roles),
    request: &Path,
    days: Option<u16>,
    is_rotation: bool,
) -> Result<Report> {
    let cert = cluster.sign_request(holder, roles, request, days)?.cert;
    let serial = Certificate::load(&cert)?.serial;
    let mut text = format!(
        "Give {holder} {} and {}. Neither is secret.\n",
        cluster.ca.display(),
        cert.display()
    );
    if is_rotation {
        text += &last_step_of_rotation(cluster, &[holder.clone()].into())?;
    }
    let (kind, name) = json_path(holder);
    Ok(Report::new(
        &json!({ "ca": cluster.ca, kind: { name: { "cert": cert, "serial": serial } } }),
        text,
    ))
}

fn json_path(holder: &Identity) -> (&'static str, String) {
    match holder {
        Identity::Member(member) => ("members", member.to_string()),
        Identity::Operator(name) => ("operators", name.to_string()),
        Identity::Node(name) => ("nodes", name.clone()),
    }
}
