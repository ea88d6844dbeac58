//! Ends a busy future when a quiet one finishes.
//!
//! `select!` would poll the quiet one at each read and write of every connection. That takes locks and
//! touches timers, in memory that has left the CPU's cache by then.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

/// Runs `busy`, or fails with the result of `quiet`, which is polled only when it has been woken itself.
pub(crate) async fn until<T, E>(
    quiet: impl Future<Output = E>,
    busy: impl Future<Output = T>,
) -> Result<T, E> {
    let mut quiet = FuturesUnordered::from_iter([quiet]);
    tokio::select! {
        biased;
        Some(why) = quiet.next() => Err(why),
        result = busy => Ok(result),
    }
}
