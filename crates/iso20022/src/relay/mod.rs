//! The relay, which keeps members' messages for their recipients. It parses none of them.

mod copying;
mod link;
mod protocol;
mod readers;
mod revocations;
mod routes;
mod store;
mod upkeep;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use config::{Certificate, Cluster, Site};
use model::OperatorName;
use service::Caller;
use tokio::time::{Instant, sleep};

use self::copying::Copier;
pub(crate) use self::link::{Answer, Lane, Lanes, Link, STALLED_AFTER};
pub(crate) use self::protocol::{Envelope, Position, RECALL_PREFIX, is_digest};
use self::readers::Readers;
pub use self::revocations::REVOCATION_LEASE;
use self::revocations::Revocations;
use self::routes::Relay;
use self::store::Store;
use crate::http;

const LISTED_MAX: u16 = 1_000;
/// Each has a connection to the database.
const READING_THREADS_MAX: usize = 16;

pub struct RelayOptions {
    /// Its operator reads the revocations and the peers' messages. It needs no role but a viewer's, and should
    /// be the same at all relays.
    pub cluster: Cluster,
    /// The host for which its server certificate was issued.
    pub host: String,
    pub listen: SocketAddr,
    /// Without one, gateways do not count it while one site serves alone.
    pub site: Option<Site>,
    pub directory: PathBuf,
    pub keep_days: u16,
    /// The most bytes that it keeps for one sender.
    pub quota: u64,
    /// The addresses of the other relays.
    pub peers: Vec<String>,
    /// Whether it takes messages only from its peers, and no change to one that it has.
    pub is_backup: bool,
    /// The operators who may read every message.
    pub readers: Vec<OperatorName>,
}

#[derive(Clone, Copy)]
struct Retention {
    days: u16,
}

impl Retention {
    /// In Unix seconds.
    fn oldest_kept(self) -> i64 {
        unix_seconds() - i64::from(self.days) * 24 * 3600
    }
}

fn unix_seconds() -> i64 {
    time::OffsetDateTime::now_utc().unix_timestamp()
}

/// Serves until the process ends. It may be killed at any moment.
pub fn run_relay(options: RelayOptions) -> Result<Infallible> {
    let RelayOptions {
        cluster,
        site,
        host,
        listen,
        directory,
        keep_days,
        quota,
        peers,
        is_backup,
        readers,
    } = options;
    let (tls, as_operator) =
        (cluster.relay_server_tls(&host)?, cluster.api_client_tls(Caller::Operator)?);
    let operator = Certificate::load(&cluster.credentials(Caller::Operator)?.cert)?.identity;
    if site.is_none() && !is_backup {
        tracing::warn!(
            event = "no_site",
            "without --site, payments stop while this relay's site serves alone"
        );
    }
    let (store, retention) = (Store::open(&directory)?, Retention { days: keep_days });
    crate::runtime().max_blocking_threads(READING_THREADS_MAX).build()?.block_on(async {
        let links = peers.iter().map(|address| Link::open(address, as_operator.clone()));
        let copier =
            Copier::start(store.clone(), links.collect::<Result<_>>()?, retention, !is_backup);
        tokio::spawn(upkeep::scrub_for_ever(store.clone(), copier.clone(), retention));
        tokio::spawn(upkeep::erase_for_ever(store.clone(), retention));
        let revocations = Revocations::follow(cluster).await;
        let listener = http::listen(listen).await?;
        tracing::info!(event = "listening", "the relay listens at {}", listener.local_addr()?);
        let (readers, quota) = (Readers::new(operator, readers), (!is_backup).then_some(quota));
        let relay = Relay::new(store, copier, revocations, readers, quota);
        http::serve(listener, Some(tls), routes::routes(relay.into(), site)).await
    })
}

/// Paces a pass over all messages, after one step of it. An urgent pass takes half of the time, and a routine
/// one a twentieth, so that payments keep most of the disk.
async fn rest_after(began: Instant, is_urgent: bool) {
    sleep(began.elapsed() * if is_urgent { 1 } else { 19 }).await;
}
