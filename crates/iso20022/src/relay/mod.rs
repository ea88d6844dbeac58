//! The relay, which keeps members' messages for their recipients. It parses none of them.

mod copying;
mod link;
mod protocol;
mod revocations;
mod routes;
mod store;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use config::Cluster;
use service::Caller;

use self::copying::Peer;
pub(crate) use self::link::{Answer, Lane, Link, STALLED_AFTER};
pub(crate) use self::protocol::{Envelope, Position, RECALL_PREFIX, is_digest};
use self::revocations::Revocations;
use self::routes::Relay;
use self::store::Store;
use crate::http;

const LISTED_MAX: u16 = 1_000;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// Each has a connection to the database.
const READING_THREADS_MAX: usize = 16;

pub struct RelayOptions {
    /// Its operator reads the revocations and the peers' messages, for which a viewer suffices.
    pub cluster: Cluster,
    /// The host for which its server certificate was issued.
    pub host: String,
    pub listen: SocketAddr,
    pub directory: PathBuf,
    pub keep_days: u16,
    /// The most bytes that it keeps for one sender.
    pub quota: u64,
    /// The addresses of the other relays.
    pub peers: Vec<String>,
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
    let RelayOptions { cluster, host, listen, directory, keep_days, quota, peers } = options;
    let (tls, as_operator) =
        (cluster.relay_server_tls(&host)?, cluster.api_client_tls(Caller::Operator)?);
    let (store, retention) = (Store::open(&directory)?, Retention { days: keep_days });
    crate::runtime().max_blocking_threads(READING_THREADS_MAX).build()?.block_on(async {
        let follow = |address: &String| {
            Link::open(address, as_operator.clone())
                .map(|link| Peer::follow(link, store.clone(), retention))
        };
        let peers = peers.iter().map(follow).collect::<Result<_>>()?;
        tokio::spawn(expire(store.clone(), retention));
        let revocations = Revocations::follow(cluster).await;
        let listener = http::listen(listen).await?;
        tracing::info!(event = "listening", "the relay listens at {}", listener.local_addr()?);
        http::serve(
            listener,
            Some(tls),
            routes::routes(Relay::new(store, revocations, peers, quota).into()),
        )
        .await
    })
}

async fn expire(store: Store, retention: Retention) {
    loop {
        if let Err(error) = store.expire(retention.oldest_kept()).await {
            tracing::warn!("cannot erase old messages: {error:#}");
        }
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}
