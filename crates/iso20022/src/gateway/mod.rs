//! The gateway, which a bank runs with its own certificate. Its hub sends it messages, and reads an inbox.

mod delivery;
mod errands;
mod feed;
mod follow_up;
mod hub_tls;
mod inbox;
mod items;
mod pay;
mod recalls;
mod relays;
mod resolver;
mod routes;
mod statements;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use client::{BalanceAnswer, Client, ReadError};
use config::{Cluster, Predecessor, Site};
use model::{AccountId, HoldSeconds, MemberId, TransferId};
use quick_cache::sync::Cache;
use service::{Caller, PaymentHistory};
use tokio::sync::{Semaphore, SemaphorePermit};
use uuid::Uuid;
use wire::{Class, Problem};

use self::delivery::Recent;
pub use self::hub_tls::HubTls;
use self::inbox::Inbox;
use self::relays::Relays;
use crate::Currency;
use crate::directory::Directory;
use crate::http::{self, Failure, retry};
use crate::relay::Link;
use crate::write::Report;

/// With messages of the greatest length, these take 256 MiB.
const REQUESTS_AT_ONCE_MAX: usize = 4_096;
/// A time-out's worth of payments, at 5,000 a second.
const RECENT_PAYMENTS_MAX: usize = 100_000;

pub struct GatewayOptions {
    /// Its ledger ID is the one that the bank has accepted.
    pub cluster: Cluster,
    pub member: MemberId,
    /// The site whose nodes are tried first.
    pub site: Option<Site>,
    pub directory: PathBuf,
    pub currency: Currency,
    /// The relays' addresses. Messages are fetched from the first that has them.
    pub relays: Vec<String>,
    /// A closed account. A payment to an unknown payee goes there, so that the ledger stores its decline.
    pub reject_account: AccountId,
    pub timeout: HoldSeconds,
    pub listen: SocketAddr,
    pub hub_tls: Option<HubTls>,
    /// Whether it may do without `hub_tls` on a loopback address, where every local user can then pay.
    pub trusts_local_users: bool,
}

struct Gateway {
    member: MemberId,
    client: Client,
    ledger: Uuid,
    predecessor: Option<Predecessor>,
    inbox: Inbox,
    relays: Relays,
    directory: Directory,
    currency: Currency,
    reject_account: AccountId,
    timeout: HoldSeconds,
    has_tls: bool,
    recent: Cache<TransferId, Recent>,
    places: Semaphore,
    /// An old page of the inbox needs a lookup for each post, and must not send them all at once.
    lookups: Semaphore,
}

/// Serves until the process ends. It may be killed at any moment.
pub fn run_gateway(options: GatewayOptions) -> anyhow::Result<Infallible> {
    let GatewayOptions { cluster, member, reject_account, listen, .. } = options;
    ensure!(
        options.hub_tls.is_some() || options.trusts_local_users && listen.ip().is_loopback(),
        "whoever reaches {listen} could pay in your name, so give --hub-ca, --cert and --key. On a \
         loopback address of a machine that only the hub uses, --trust-local-users will do"
    );
    let tls = options.hub_tls.map(|files| files.load(&cluster.ca)).transpose()?;
    let (directory, file) = (Directory::load(&options.directory)?, options.directory.display());
    ensure!(directory.has_member(member), "{file} has no row for member {member}");
    ensure!(
        directory.owner(reject_account).is_none(),
        "{file} lists the reject account {reject_account}"
    );
    crate::runtime().build()?.block_on(async {
        let settings = client::Options { site: options.site, ..Default::default() };
        let client = Client::first_contact(&cluster, Caller::Member(member), settings)?;
        let as_member = cluster.api_client_tls(Caller::Member(member))?;
        let links = options.relays.iter().map(|address| Link::open(address, as_member.clone()));
        let relays = Relays::new(member, links.collect::<Result<_, _>>()?, client.clone()).await?;
        let gateway = Arc::new(Gateway {
            member,
            inbox: Inbox::new(client.clone(), member),
            client,
            ledger: cluster.id,
            predecessor: cluster.predecessor,
            relays,
            directory,
            currency: options.currency,
            reject_account,
            timeout: options.timeout,
            has_tls: tls.is_some(),
            recent: Cache::new(RECENT_PAYMENTS_MAX),
            places: Semaphore::new(REQUESTS_AT_ONCE_MAX),
            lookups: Semaphore::new(resolver::LOOKUPS_AT_ONCE),
        });
        let routes = routes::routes(gateway.clone());
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(feed::KEPT_FOR).await;
                gateway.inbox.feed.close_idle();
            }
        });
        let listener = http::listen(listen).await?;
        tracing::info!(
            event = "listening",
            "member {member}'s gateway listens at {}",
            listener.local_addr()?
        );
        http::serve(listener, tls, routes).await
    })
}

impl Gateway {
    fn place(&self) -> Result<SemaphorePermit<'_>, Problem> {
        let message =
            "this gateway has too many requests in progress; send the same bytes again shortly";
        self.places.try_acquire().map_err(|_| retry("overloaded", message))
    }

    /// A payment between other members counts as unknown.
    async fn look_up(&self, id: TransferId) -> Result<Option<PaymentHistory>, Failure> {
        match self.client.look_up_payment(id).await {
            Err(ReadError::Refused(problem)) if problem.class == Class::Forbidden => Ok(None),
            found => Ok(found?),
        }
    }

    /// It asks the ledger, because the directory may have changed since a payment.
    async fn owns(&self, account: AccountId) -> Result<bool, Failure> {
        Ok(matches!(self.client.balance(account).await?, BalanceAnswer::Account(_)))
    }

    fn present_state(&self, history: &PaymentHistory) -> Report {
        self.with_payee(
            Report::of_present_state(history),
            history.terms.payment.legs.first().credit,
        )
    }
}
