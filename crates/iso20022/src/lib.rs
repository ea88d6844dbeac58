//! ISO 20022 for Meridian: a bank's gateway, and the house's relay. Both use only the public client, so
//! no node knows of them. `docs/iso20022.md` is their manual.
//!
//! A payment's message does not fit in the ledger, and its personal data must not stay there for ever. So
//! the payer's gateway stores it at the relays, and asks for a hold whose reference has its digest. The
//! payee's gateway fetches the message, and posts the hold only if the two agree.
//!
//! Invariant: only the ledger decides whether money moves. A gateway keeps nothing that it cannot fetch
//! again, and a relay is trusted with no payment's content. Losing either can therefore delay a payment until
//! it expires, but never repeat or change one.

mod currency;
mod directory;
mod gateway;
mod http;
mod ids;
mod read;
mod relay;
mod shares;
mod write;

pub use currency::Currency;
pub use directory::Directory;
pub use gateway::{GatewayOptions, HubTls, run_gateway};
pub use ids::reference_prefix;
pub use relay::{REVOCATION_LEASE, RelayOptions, run_relay};

/// The longest message that a gateway or a relay takes.
const MESSAGE_BYTES_MAX: usize = 64 * 1024;

fn runtime() -> tokio::runtime::Builder {
    const THREADS_MAX: usize = 4;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.min(THREADS_MAX)).enable_all();
    builder
}
