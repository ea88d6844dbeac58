//! Makes a long series of calls that are safe to repeat.
//!
//! Under a rate limit they wait for each other, so one may pass its deadline although the ledger answers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::{StreamExt, stream};

use crate::CallError;

/// Makes a call for each item, `in_flight` at a time, and repeats one that timed out while another was
/// answered. Returns the results in order, up to and including the first error.
pub async fn call_each<T: Copy, A, F: Future<Output = Result<A, CallError>>>(
    items: Vec<T>,
    in_flight: usize,
    call: impl Fn(T) -> F,
) -> Vec<Result<A, CallError>> {
    let (call, answered) = (&call, &AtomicUsize::new(0));
    let persist = |item| async move {
        loop {
            let before = answered.load(Relaxed);
            match call(item).await {
                Err(CallError::NoAnswer(_)) if answered.load(Relaxed) > before => {}
                result => return result.inspect(|_| _ = answered.fetch_add(1, Relaxed)),
            }
        }
    };
    let (mut pending, mut results) =
        (stream::iter(items).map(persist).buffered(in_flight), Vec::new());
    while results.last().is_none_or(Result::is_ok)
        && let Some(result) = pending.next().await
    {
        results.push(result);
    }
    results
}
