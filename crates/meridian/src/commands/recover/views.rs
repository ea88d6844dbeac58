//! What the nodes say of themselves, which is the evidence against a recovery.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::Endpoint;
use config::{Cluster, Presence};
use futures_util::future::join_all;
use service::{Call, Caller, Reply, Status};
use uuid::Uuid;

use crate::runtime::block_on;

pub const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Views {
    /// By name. A node is present if it is of the cluster file's ledger. It has no status while it starts.
    pub nodes: Vec<(String, Presence<Option<Status>>)>,
    /// The newest ledger that any node reported, with that node's name, if it is newer than the
    /// cluster file's.
    pub successor: Option<(Uuid, String)>,
}

impl Views {
    pub fn of(cluster: &Cluster) -> Result<Self> {
        let anonymous = config::anonymous_api_tls(&super::access::authority(cluster)?)?;
        let endpoints = cluster.nodes.iter().map(|it| Endpoint::new(cluster, it, Caller::Operator));
        let endpoints = endpoints.collect::<Result<Vec<_>, _>>()?;
        let view = async |endpoint: &Endpoint| {
            let (name, api, tls) =
                (endpoint.name.clone(), endpoint.address.clone(), Arc::clone(&anonymous));
            let greeting =
                tokio::task::spawn_blocking(move || config::presence_of(&name, &api, &tls));
            let presence = match endpoint.ask(Call::Status, STATUS_TIMEOUT).await {
                Ok(Reply::Status(view)) => Presence::Present(Some(*view)),
                Ok(Reply::Retry(_)) => Presence::Present(None),
                Ok(_) => Presence::Unknown("it does not let this operator see its status".into()),
                Err(_) if endpoint.ledger.has_met_another() => Presence::Absent,
                Err(error) => match greeting.await.expect("it does not panic") {
                    Presence::Present(()) => Presence::Unknown(error.to_string()),
                    Presence::Absent => Presence::Absent,
                    Presence::Unknown(why) => Presence::Unknown(why),
                },
            };
            (endpoint.name.clone(), presence)
        };
        let nodes = block_on(join_all(endpoints.iter().map(view)))?;
        let changes =
            endpoints.iter().filter_map(|it| Some((it.ledger.change()?.new, it.name.clone())));
        Ok(Self { nodes, successor: changes.max() })
    }

    /// Some may be missing, so a recovery needs [`Self::doubt`] too.
    pub fn statuses(&self) -> impl Iterator<Item = (&String, &Status)> {
        self.nodes.iter().filter_map(|(name, presence)| match presence {
            Presence::Present(status) => Some((name, status.as_ref()?)),
            Presence::Absent | Presence::Unknown(_) => None,
        })
    }

    /// Whether this node says of itself that it has finished restart recovery.
    pub fn has_rejoined(&self, name: &str) -> bool {
        let own = self.statuses().find(|(of, _)| *of == name);
        own.is_some_and(|(_, view)| view.nodes.iter().any(|it| it.name == name && it.rejoined))
    }

    /// The first of these nodes that answers.
    pub fn answering(&self, names: &[String]) -> Option<&String> {
        let is_present = |(name, presence): &&(String, _)| {
            names.contains(name) && matches!(presence, Presence::Present(_))
        };
        self.nodes.iter().find(is_present).map(|(name, _)| name)
    }

    /// Why it is unknown whether the ledger serves, if it is. The nodes that are `running` have
    /// their data directories open, and the operator vouches for those that are `stopped`.
    pub fn doubt(&self, running: &[String], stopped: &[String]) -> Option<String> {
        self.nodes.iter().find_map(|(name, presence)| {
            let why = match presence {
                Presence::Unknown(why) if !stopped.contains(name) => why,
                Presence::Absent if running.contains(name) => "its API cannot be reached from here",
                Presence::Present(_) | Presence::Absent | Presence::Unknown(_) => return None,
            };
            Some(format!("{name} may be running, and gives no status: {why}"))
        })
    }
}
