//! The list of nodes that a client may call. It starts from the cluster file, and is then updated
//! from the cluster's status.
//!
//! The client asks for the status periodically, and more often while a node is down. This is how it
//! discovers machines that were added or replaced after its file was written.

use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::Duration;

use config::{Cluster, LedgerChanged, Site};
use rand::seq::SliceRandom;
use service::{Call, Caller, Reply, Status};
use tokio::time::Instant;
use uuid::Uuid;

use crate::link::Link;
use crate::{Endpoint, KnownLedger};

/// The minimum time between two refreshes of the list, while no node is down.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// The minimum time between two refreshes while a node is down.
pub(crate) const REFRESH_INTERVAL_AFTER_FAILURE: Duration = Duration::from_secs(5);

pub(crate) struct Route {
    pub link: Link,
    pub avoid_until: Mutex<Instant>,
}

impl Route {
    pub fn endpoint(&self) -> &Endpoint {
        &self.link.endpoint
    }
}

pub(crate) struct Routes {
    pub ledger: KnownLedger,
    caller: Caller,
    site: Option<Site>,
    /// The preferred site's nodes come first. The order is otherwise random, so that clients spread
    /// over the nodes.
    list: RwLock<Arc<[Arc<Route>]>>,
    cluster: Mutex<Cluster>,
    refreshed_at: Mutex<Instant>,
}

impl Routes {
    pub fn new(
        cluster: &Cluster,
        caller: Caller,
        site: Option<Site>,
        ledger: KnownLedger,
    ) -> Result<Self, config::Error> {
        let list = arrange(Endpoint::all_with_ledger(cluster, caller, &ledger)?, site, &[]).into();
        Ok(Self {
            ledger,
            caller,
            site,
            list,
            cluster: cluster.clone().into(),
            refreshed_at: Instant::now().into(),
        })
    }

    pub fn all(&self) -> Arc<[Arc<Route>]> {
        self.list.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Refreshes the list in the background from `source`'s status, unless it was refreshed within
    /// the last `gap`.
    pub fn refresh(self: &Arc<Self>, source: &Endpoint, gap: Duration) {
        let mut refreshed_at = self.refreshed_at.lock().unwrap_or_else(PoisonError::into_inner);
        if refreshed_at.elapsed() >= gap {
            *refreshed_at = Instant::now();
            let (routes, source) = (self.clone(), source.clone());
            tokio::spawn(async move {
                let ledger = routes.ledger.id();
                if let Ok(Reply::Status(status)) =
                    source.ask(Call::Status, REFRESH_INTERVAL_AFTER_FAILURE).await
                    && routes.ledger.check(ledger).is_ok()
                {
                    // If the update fails, the client keeps using the routes that it has.
                    let _ = routes.follow(ledger, &status);
                }
            });
        }
    }

    fn follow(&self, ledger: Uuid, status: &Status) -> Result<(), config::Error> {
        // The change is kept only once its routes exist, so that the next refresh repeats one that failed.
        let mut known = self.cluster.lock().unwrap_or_else(PoisonError::into_inner);
        let mut cluster = known.clone();
        if ledger > cluster.id {
            let change = LedgerChanged::between(cluster.id, ledger, None);
            cluster.adopt(change, status)?;
        }
        cluster.follow(status)?;
        if cluster.nodes != known.nodes {
            let list = arrange(
                Endpoint::all_with_ledger(&cluster, self.caller, &self.ledger)?,
                self.site,
                &self.all(),
            );
            *self.list.write().unwrap_or_else(PoisonError::into_inner) = list;
        }
        *known = cluster;
        Ok(())
    }
}

/// Builds the list of routes. A route in `earlier` whose name and address are unchanged is reused,
/// so that it keeps its connection.
fn arrange(
    mut endpoints: Vec<Endpoint>,
    site: Option<Site>,
    earlier: &[Arc<Route>],
) -> Arc<[Arc<Route>]> {
    endpoints.shuffle(&mut rand::rng());
    endpoints.sort_by_key(|endpoint| Some(endpoint.site) != site);
    let route = |endpoint: Endpoint| {
        let is_same = |it: &&Arc<Route>| {
            it.endpoint().name == endpoint.name && it.endpoint().address == endpoint.address
        };
        let kept = earlier.iter().find(is_same).cloned();
        kept.unwrap_or_else(|| {
            Route { link: Link::new(endpoint), avoid_until: Instant::now().into() }.into()
        })
    };
    endpoints.into_iter().map(route).collect()
}
