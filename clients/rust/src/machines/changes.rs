//! An operator's changes of machines: each asks the cluster, and then sees to the file and the
//! certificates.
//!
//! The cluster comes first, so a refusal leaves no trace here. If a later step fails, the whole is
//! safe to run again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use config::{Amendment, CERTIFICATE_DAYS, Certificate, Cluster, Identity, NodePlan, Site};
use service::{Call, Caller, MachineChange, NodeStatus, Reply, Status};

use super::MachinesError;
use crate::{CallError, Client, Options, policies, status};

const GLANCE: Duration = Duration::from_millis(250);
const FAILOVER: Duration = Duration::from_secs(5);

/// Puts a new machine in the place of the dead one of that name, and issues its certificate.
pub async fn replace(
    cluster: &mut Cluster,
    name: &str,
    api: String,
    peer: String,
) -> Result<(), MachinesError> {
    let (site, since) = cluster.node(name).map(|dead| (dead.site, dead.since))?;
    cluster.check_newcomer(&NodePlan {
        name: name.to_owned(),
        site,
        api: api.clone(),
        peer: peer.clone(),
    })?;
    let replacement = MachineChange::Replace { name: name.to_owned(), since, api, peer };
    // The cluster refuses until it has missed the old machine, and during any election. Both soon
    // pass.
    let patient_until = Instant::now() + FAILOVER;
    let status = loop {
        match change(cluster, replacement.clone()).await {
            Err(MachinesError::Refused(_)) if Instant::now() < patient_until => {
                tokio::time::sleep(GLANCE).await
            }
            answer => break answer?,
        }
    };
    certify(cluster, name, &status).await
}

/// Adds a machine and issues its certificate. Replicas move to it once it runs.
pub async fn add(cluster: &mut Cluster, plan: NodePlan) -> Result<(), MachinesError> {
    if plan.site == Site::Witness {
        return Err(MachinesError::Refused(
            "a cluster has one witness, which can only be replaced".into(),
        ));
    }
    cluster.check_newcomer(&plan)?;
    let NodePlan { name, site, api, peer } = plan;
    let site = site.to_string();
    let status =
        change(cluster, MachineChange::Add { name: name.clone(), site, api, peer }).await?;
    certify(cluster, &name, &status).await
}

/// Returns once the machine's replicas have moved away and it has left. `progress` hears each
/// status meanwhile.
pub async fn remove(
    cluster: &mut Cluster,
    name: &str,
    progress: impl Fn(&Status),
) -> Result<(), MachinesError> {
    let since = cluster.node(name)?.since;
    let mut view = change(cluster, MachineChange::Remove { name: name.to_owned(), since }).await?;
    let ordered_at = view.topology_version;
    let is_it = |node: &NodeStatus| node.name == name && node.machine.since == since;
    while view.topology_version < ordered_at || view.nodes.iter().any(is_it) {
        progress(&view);
        tokio::time::sleep(GLANCE).await;
        view = status(cluster, Caller::Operator).await?;
    }
    cluster.follow(&view)?;
    cluster.save()?;
    revoke(cluster, name, None).await
}

async fn change(cluster: &mut Cluster, change: MachineChange) -> Result<Status, MachinesError> {
    let client = Client::new(cluster, Caller::Operator, Options::default())?;
    let answer = |reply| match reply {
        Reply::MachinesChanged(status) => Some(Ok(*status)),
        Reply::MachinesRefused(why) => Some(Err(why)),
        _ => None,
    };
    let answer = client
        .persist(Call::ChangeMachines(change.into()), answer)
        .await
        .map_err(CallError::widen::<MachinesError>)?;
    let status = answer.map_err(MachinesError::Refused)?;
    Ok(cluster.follow(&status).map(|()| status)?)
}

/// Whoever had the name before must not be able to pose as the newcomer.
async fn certify(cluster: &mut Cluster, name: &str, status: &Status) -> Result<(), MachinesError> {
    let is_running = status.nodes.iter().any(|node| node.name == name && node.up);
    if is_running {
        return Ok(cluster.save()?);
    }
    cluster.issue(&BTreeSet::from([Identity::Node(name.to_owned())]), CERTIFICATE_DAYS)?;
    revoke(cluster, name, Some(Certificate::load(&cluster.node(name)?.cert)?)).await
}

async fn revoke(
    cluster: &Cluster,
    name: &str,
    spared: Option<Certificate>,
) -> Result<(), MachinesError> {
    let mut doomed = cluster.issued()?;
    doomed
        .retain(|it| it.identity == Identity::Node(name.to_owned()) && Some(it) != spared.as_ref());
    if doomed.is_empty() {
        return Ok(());
    }
    let amendment =
        Amendment { revoke: doomed.iter().map(|it| it.serial).collect(), ..Amendment::default() };
    let answers = policies(cluster, Some(&amendment)).await?;
    let unheard = || format!("the change is made, but {name}'s old certificates are not revoked");
    let is_heard = answers.iter().any(|(_, answer)| answer.is_ok());
    is_heard.then_some(()).ok_or_else(|| MachinesError::NobodyAnswers(unheard()))
}
