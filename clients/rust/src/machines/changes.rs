//! Adds, replaces and removes machines. Each operation first changes the cluster's topology, and
//! then updates the cluster file and the certificates.
//!
//! Because the cluster is asked first, a refusal changes no local file. If a later step fails, the
//! whole operation is safe to run again.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use config::{Amendment, CERTIFICATE_DAYS, Certificate, Cluster, Identity, NodePlan, Site};
use service::{Call, Caller, MachineChange, NodeStatus, Reply, Status};

use super::MachinesError;
use crate::{CallError, Client, Options, policies, status};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const FAILOVER: Duration = Duration::from_secs(5);

/// Replaces the failed machine called `name` with a new one, and issues the new machine's
/// certificate.
pub async fn replace(
    cluster: &mut Cluster,
    name: &str,
    api: String,
    peer: String,
) -> Result<(), MachinesError> {
    let (site, since) = cluster.node(name).map(|dead| (dead.site, dead.since))?;
    cluster.check_new_machine(&NodePlan {
        name: name.to_owned(),
        site,
        api: api.clone(),
        peer: peer.clone(),
    })?;
    let replacement = MachineChange::Replace { name: name.to_owned(), since, api, peer };
    // The cluster refuses until it has detected that the old machine is down, and also during an
    // election. Neither lasts long, so retry for a while.
    let retry_until = Instant::now() + FAILOVER;
    let status = loop {
        match change(cluster, replacement.clone()).await {
            Err(MachinesError::Refused(_)) if Instant::now() < retry_until => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            answer => break answer?,
        }
    };
    issue_and_revoke(cluster, name, &status).await
}

/// Adds a machine and issues its certificate. Replicas move to it once it is running.
pub async fn add(cluster: &mut Cluster, plan: NodePlan) -> Result<(), MachinesError> {
    if plan.site == Site::Witness {
        return Err(MachinesError::Refused(
            "a cluster has one witness, which can only be replaced".into(),
        ));
    }
    cluster.check_new_machine(&plan)?;
    let NodePlan { name, site, api, peer } = plan;
    let site = site.to_string();
    let status =
        change(cluster, MachineChange::Add { name: name.clone(), site, api, peer }).await?;
    issue_and_revoke(cluster, &name, &status).await
}

/// Removes a machine, and returns once its replicas have moved and it has left the cluster. Until
/// then, `progress` is called with each status.
pub async fn remove(
    cluster: &mut Cluster,
    name: &str,
    progress: impl Fn(&Status),
) -> Result<(), MachinesError> {
    let since = cluster.node(name)?.since;
    let mut view = change(cluster, MachineChange::Remove { name: name.to_owned(), since }).await?;
    let requested_in = view.topology_version;
    let is_the_machine = |node: &NodeStatus| node.name == name && node.machine.since == since;
    while view.topology_version < requested_in || view.nodes.iter().any(is_the_machine) {
        progress(&view);
        tokio::time::sleep(POLL_INTERVAL).await;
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
        .retry_until_final(Call::ChangeMachines(change.into()), answer)
        .await
        .map_err(CallError::convert::<MachinesError>)?;
    let status = answer.map_err(MachinesError::Refused)?;
    Ok(cluster.follow(&status).map(|()| status)?)
}

/// Issues the new machine's certificate, and revokes earlier certificates with the same name, so
/// that the old machine cannot impersonate the new one. If the new machine is already running, this
/// only saves the cluster file.
async fn issue_and_revoke(
    cluster: &mut Cluster,
    name: &str,
    status: &Status,
) -> Result<(), MachinesError> {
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
    keep: Option<Certificate>,
) -> Result<(), MachinesError> {
    let mut to_revoke = cluster.issued()?;
    to_revoke
        .retain(|it| it.identity == Identity::Node(name.to_owned()) && Some(it) != keep.as_ref());
    if to_revoke.is_empty() {
        return Ok(());
    }
    let amendment = Amendment {
        revoke: to_revoke.iter().map(|it| it.serial).collect(),
        ..Amendment::default()
    };
    let answers = policies(cluster, Some(&amendment)).await?;
    let unheard = || format!("the change is made, but {name}'s old certificates are not revoked");
    let is_heard = answers.iter().any(|(_, answer)| answer.is_ok());
    is_heard.then_some(()).ok_or_else(|| MachinesError::NobodyAnswers(unheard()))
}
