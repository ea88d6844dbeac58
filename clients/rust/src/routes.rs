//! The nodes that a client may call: first those of its cluster file, and later those that the
//! cluster names.
//!
//! A client asks for the status now and then, and sooner if a node has failed it. So it finds the
//! machines that have been added or replaced since its file was written.

use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::Duration;

use config::{Cluster, LedgerChanged, Site};
use rand::seq::SliceRandom;
use service::{Call, Caller, Reply, Status};
use tokio::time::Instant;
use uuid::Uuid;

use crate::link::Link;
use crate::{Endpoint, KnownLedger};

/// The least time between two surveys.
pub(crate) const WHEN_SERVED: Duration = Duration::from_secs(60);
pub(crate) const AFTER_A_FAILURE: Duration = Duration::from_secs(5);

pub(crate) struct Route {
    pub link: Link,
    pub shunned_until: Mutex<Instant>,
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
    /// The preferred site first, and otherwise shuffled, so that clients spread over the nodes.
    list: RwLock<Arc<[Arc<Route>]>>,
    cluster: Mutex<Cluster>,
    surveyed: Mutex<Instant>,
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
            surveyed: Instant::now().into(),
        })
    }

    pub fn all(&self) -> Arc<[Arc<Route>]> {
        self.list.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Asks `informant` in the background, unless somebody was asked within `gap`.
    pub fn survey(self: &Arc<Self>, informant: &Endpoint, gap: Duration) {
        let mut surveyed = self.surveyed.lock().unwrap_or_else(PoisonError::into_inner);
        if surveyed.elapsed() >= gap {
            *surveyed = Instant::now();
            let (routes, informant) = (self.clone(), informant.clone());
            tokio::spawn(async move {
                let ledger = routes.ledger.id();
                if let Ok(Reply::Status(status)) =
                    informant.ask(Call::Status, AFTER_A_FAILURE).await
                    && routes.ledger.check(ledger).is_ok()
                {
                    // The old routes are no worse than they were.
                    let _ = routes.follow(ledger, &status);
                }
            });
        }
    }

    fn follow(&self, ledger: Uuid, status: &Status) -> Result<(), config::Error> {
        let mut cluster = self.cluster.lock().unwrap_or_else(PoisonError::into_inner);
        let before = cluster.nodes.clone();
        if ledger > cluster.id {
            let change = LedgerChanged::between(cluster.id, ledger, None);
            cluster.adopt(change, status)?;
        }
        cluster.follow(status)?;
        if cluster.nodes != before {
            let list = arrange(
                Endpoint::all_with_ledger(&cluster, self.caller, &self.ledger)?,
                self.site,
                &self.all(),
            );
            *self.list.write().unwrap_or_else(PoisonError::into_inner) = list;
        }
        Ok(())
    }
}

/// Those of `earlier` that still stand keep their connections.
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
            Route { link: Link::new(endpoint), shunned_until: Instant::now().into() }.into()
        })
    };
    endpoints.into_iter().map(route).collect()
}
