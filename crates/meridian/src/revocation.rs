//! Revokes certificates for `certs revoke` and `machines`, and decides when that has succeeded.
//!
//! A member's or an operator's key is harmless at a node that is cut off, because such a node serves
//! nobody. A node's key is not. Its thief can pose as a peer, so that the node believes that it is
//! still in touch, and can give it a log, a topology or a policy to spread when it returns. No node can
//! tell that from a true cut, in which any three nodes may be the ones that serve.
//!
//! Invariant: the revocation of a node's key succeeds only once every other node has saved it, or
//! the operator has said that the node is stopped and it does not answer. No timeout alone ever counts
//! as a success.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use client::Endpoint;
use config::{
    Amendment, Certificate, Cluster, Identity, Node, Policy, REVOCATION_SPREADS_WITHIN, Serial,
    Site,
};
use serde_json::{Value, json};
use service::{Call, Caller, Reply, Status};
use tokio::task::JoinSet;

use crate::policy::{Answers, NO_MAJORITY};
use crate::progress::Progress;
use crate::report::remark;
use crate::runtime::block_on;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Patience {
    /// Nodes that need not save the revocation of a node's key, because you know that their processes
    /// do not run. A node that is only paused or cut off is not stopped
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    pub stopped: Vec<String>,
    /// How long to keep trying, until enough nodes have saved the revocation
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u16,
}

pub struct Outcome {
    pub json: Value,
    pub text: String,
    pub has_succeeded: bool,
    /// What the data nodes had once they had saved the revocation.
    pub policy: Policy,
}

pub fn revoke(
    cluster: &Cluster,
    serials: Vec<Serial>,
    force: bool,
    patience: &Patience,
) -> Result<Outcome> {
    let (nodes, may_be_a_caller) = holders(cluster, &serials);
    let amendment = Amendment { revoke: serials, force, ..Amendment::default() };
    let (mut cluster, progress) = (cluster.clone(), Progress::start());
    let mut answers = Answers::gather(&cluster, Some(&amendment))?;
    let give_up_at = Instant::now() + Duration::from_secs(patience.timeout.into());
    // A node takes nothing from a key with its own name.
    let could_be_deceived = |name: &String| nodes.iter().any(|it| it.as_ref() != Some(name));
    let (missing, doubt) = loop {
        let version = cluster.topology_version;
        let Unconfirmed { mut missing, unused } = unconfirmed(&mut cluster, &answers)?;
        if cluster.topology_version != version {
            // An answer may have come from a machine that has been replaced.
            answers = Answers::gather(&cluster, Some(&amendment))?;
            continue;
        }
        let mut not_stopped = answers.refusing(&cluster);
        not_stopped.retain(|name| could_be_deceived(name) && patience.stopped.contains(name));
        let is_stopped =
            |name: &String| patience.stopped.contains(name) && !not_stopped.contains(name);
        let is_awaited = |name: &String| could_be_deceived(name) && !is_stopped(name);
        let doubt = if missing.iter().any(is_awaited) {
            missing.retain(is_awaited);
            let mut doubt = format!(
                "The revocation has not succeeded yet. It is not known to be saved at {}, where the \
                key's thief could still be believed. Run this again once each can be reached and has \
                a valid certificate. Or make sure that each is stopped, and name it with --stopped.",
                list(&missing)
            );
            if !not_stopped.is_empty() {
                doubt += &format!(" These are not stopped, but answer: {}.", list(&not_stopped));
            }
            Some(doubt)
        } else if may_be_a_caller {
            await_spreading(&cluster, &missing, &unused)?.map(str::to_owned)
        } else {
            None
        };
        if doubt.is_none() {
            break (BTreeSet::new(), None);
        } else if Instant::now() >= give_up_at {
            break (missing, doubt);
        }
        progress.show(&format!("waiting for {} to save the revocation", list(&missing)));
        sleep(POLL_INTERVAL);
        answers.update(Answers::gather_any(&cluster, Some(&amendment))?);
    };

    // This lets the replacement be issued here while no node can be asked, and a restore or a
    // recovery repeat the revocation. A caller's revocation
    // counts only once it has succeeded: see `CertificateSurvey::ranges`.
    let is_sure = |it: &Serial| doubt.is_none() || !it.is_range_of_caller();
    if let Err(error) = cluster.record_revocations(amendment.revoke.iter().copied().filter(is_sure))
    {
        remark(format!("warning: {error}"));
    }

    let (mut json, mut text) = answers.describe(&amendment, doubt.as_deref());
    json["waiting_for"] = json!(missing);
    let has_missed = |name: &String| could_be_deceived(name) && !answers.has_heard(name);
    if doubt.is_none() && patience.stopped.iter().any(has_missed) {
        text += "If the key was stolen, see \"Revoking a node's key\" in docs/security.md before you \
            start a node that was stopped.";
    }
    let policy = answers.merged(&cluster).unwrap_or_default();
    Ok(Outcome { json, text, has_succeeded: doubt.is_none(), policy })
}

/// Returns the nodes whose keys these are, and whether one may be a member's or an operator's. `None`
/// stands for any node, since a certificate that was issued elsewhere may be anybody's.
fn holders(cluster: &Cluster, serials: &[Serial]) -> (Vec<Option<String>>, bool) {
    let issued = cluster.issued().unwrap_or_default();
    let (mut nodes, mut may_be_a_caller) = (Vec::new(), false);
    let is_implied = |serial: Serial| serials.iter().any(|&it| it != serial && it.covers(serial));
    for &serial in serials.iter().filter(|&&it| !is_implied(it)) {
        let is_named = |it: &&Certificate| {
            it.serial == serial || serial.is_range() && serial.is_of(&it.identity)
        };
        match issued.iter().find(is_named).map(|it| &it.identity) {
            Some(Identity::Node(name)) => nodes.push(Some(name.clone())),
            holder => {
                may_be_a_caller = true;
                nodes.extend((holder.is_none() && !serial.is_range_of_caller()).then_some(None));
            }
        }
    }
    (nodes, may_be_a_caller)
}

struct Unconfirmed {
    /// The nodes that are not known to have saved the revocation.
    missing: BTreeSet<String>,
    /// The machines without a replica, except the missing ones that have been seen to run. One operator can add any
    /// number of them, which must not hold up its own revocation.
    unused: BTreeSet<String>,
}

/// The cluster file may lack a machine, so this also brings `cluster` up to date, and counts no node until it has.
fn unconfirmed(cluster: &mut Cluster, answers: &Answers) -> Result<Unconfirmed> {
    // Whoever answers with a revoked certificate may be its thief.
    let policy = answers.merged(cluster).unwrap_or_default();
    let credible = answers.heard.iter().filter(|(_, answer)| !policy.is_revoked(answer.serial));
    let saved: BTreeSet<_> = credible.map(|(name, _)| name).collect();
    let nodes: Vec<_> =
        cluster.data_nodes().filter(|it| saved.contains(&it.name)).cloned().collect();
    let views = if nodes.is_empty() {
        Vec::new()
    } else {
        block_on(client::views(&Cluster { nodes, ..cluster.clone() }, Caller::Operator))??
    };
    let Some(view) = views.iter().max_by_key(|view| view.topology_version) else {
        let missing = cluster.nodes.iter().map(|node| node.name.clone()).collect();
        return Ok(Unconfirmed { missing, unused: BTreeSet::new() });
    };
    cluster.follow(view)?;
    let names = cluster.nodes.iter().map(|it| &it.name);
    let is_current = view.topology_version >= cluster.topology_version;
    let names = names.chain(view.nodes.iter().filter(|_| is_current).map(|it| &it.name));
    let missing: BTreeSet<_> = names.filter(|name| !saved.contains(name)).cloned().collect();
    let counts = |name: &String, view: &Status| {
        let has_run = view.nodes.iter().any(|it| it.name == *name && it.release.is_some());
        view.partitions.iter().any(|it| it.replicas.contains(name))
            || has_run && missing.contains(name)
    };
    let data_nodes = view.nodes.iter().filter(|it| it.site != Site::Witness.name());
    let mut unused = BTreeSet::from_iter(data_nodes.map(|it| it.name.clone()));
    unused.retain(|name| is_current && !views.iter().any(|view| counts(name, view)));
    Ok(Unconfirmed { missing, unused })
}

/// Waits until the `missing` nodes serve no member or operator whose certificate the others have
/// revoked. If they may go on doing so, it says why instead.
fn await_spreading(
    cluster: &Cluster,
    missing: &BTreeSet<String>,
    unused: &BTreeSet<String>,
) -> Result<Option<&'static str>> {
    let saved: Vec<_> = cluster.nodes.iter().filter(|it| !missing.contains(&it.name)).collect();
    let is_majority = saved.len() > missing.len();
    let must_wait = missing
        .iter()
        .any(|name| cluster.node(name).ok().is_none_or(|it| it.site != Site::Witness));
    // No node that is out of touch acts on the word of unused machines.
    let missing = missing - unused;
    if !is_majority && saved.iter().filter(|it| !unused.contains(&it.name)).count() <= missing.len()
    {
        return Ok(Some(NO_MAJORITY));
    }
    let missing_in = |site| {
        let is_in_site = |name: &&String| cluster.node(name).ok().is_none_or(|it| it.site == site);
        missing.iter().filter(is_in_site).count()
    };
    let most_missing = missing_in(Site::A).max(missing_in(Site::B));
    // Nothing commits without two nodes of one site, and only one set of nodes can serve. But two such
    // nodes take the witness's word for it that they have missed nothing.
    if most_missing >= 2 && !(missing_in(Site::Witness) == 0 && is_serving(cluster, &saved)?) {
        return Ok(Some(
            "The others may be serving without it. Run this again from where they can be reached, \
            or once the witness and the nodes that serve are among those that answer.",
        ));
    }
    // A majority of the nodes may be mostly learners, and the ledger resumes without those. The reads take
    // the revocation to every partition's quorum, so it outlasts the same losses of disks as a transfer.
    if most_missing < 2 && missing.len() >= 2 && !is_serving(cluster, &saved)? {
        return Ok(Some(
            "Too few of the nodes that vote may have it, and the ledger does not serve. Run this \
            again once it does, or when more nodes can be reached.",
        ));
    }
    if must_wait {
        sleep(REVOCATION_SPREADS_WITHIN);
    }
    Ok(None)
}

/// Whether one of these nodes reaches leaders that can commit, which then have that node's policy.
/// Only a read proves that. A status may rest on what the node heard before it was cut off.
///
/// One read needs only its own partition's quorum, and each partition has its own voters. The next is
/// answered only once every partition has committed the epoch that the first began.
fn is_serving(cluster: &Cluster, nodes: &[&Node]) -> Result<bool> {
    Ok(answers_a_read(cluster, nodes)? && answers_a_read(cluster, nodes)?)
}

fn answers_a_read(cluster: &Cluster, nodes: &[&Node]) -> Result<bool> {
    let any_account = Call::Balance(1.try_into().expect("it is an account's number"));
    Ok(block_on(async {
        let mut reads = JoinSet::new();
        for node in nodes.iter().filter(|node| node.site != Site::Witness) {
            let (endpoint, call) =
                (Endpoint::new(cluster, node, Caller::Operator)?, any_account.clone());
            reads.spawn(async move { endpoint.ask(call, READ_TIMEOUT).await });
        }
        while let Some(reply) = reads.join_next().await {
            if matches!(reply, Ok(Ok(Reply::Account(_) | Reply::UnknownAccount))) {
                return Ok(true);
            }
        }
        Ok::<_, config::Error>(false)
    })??)
}

fn list(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}
