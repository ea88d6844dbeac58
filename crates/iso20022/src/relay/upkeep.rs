//! The work that a relay does on its own disk for as long as it runs: it scrubs, mends and erases.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use super::copying::Copier;
use super::protocol::Position;
use super::store::Store;
use super::{Retention, rest_after};

const TICK: Duration = Duration::from_secs(1);
/// The least time between two scrubs, and between two erasures.
const INTERVAL: Duration = Duration::from_secs(60);

pub async fn scrub_for_ever(store: Arc<Store>, copier: Arc<Copier>, retention: Retention) {
    loop {
        let was_damaged = store.is_damaged();
        let pass = mend_and_scrub(&store, retention).await;
        if let Err(error) = &pass {
            tracing::error!(event = "scrub_failed", "{error:#}");
        }
        // Fresh damage ends the pause at once. Damage that could not be mended does not.
        let (until, is_stuck) = (Instant::now() + INTERVAL, was_damaged && pass.is_err());
        let mut may_delete = pass.is_ok();
        while Instant::now() < until && (is_stuck || !store.is_damaged()) {
            if may_delete && copier.is_level() {
                may_delete = false;
                store
                    .delete_earlier_files()
                    .unwrap_or_else(|it| tracing::warn!("cannot delete a damaged file: {it:#}"));
            }
            sleep(TICK).await;
        }
    }
}

async fn mend_and_scrub(store: &Store, retention: Retention) -> Result<()> {
    store.mend(retention.oldest_kept()).await?;
    let mut place = Some(Position(0));
    while let Some(after) = place.filter(|_| !store.is_damaged()) {
        let began = Instant::now();
        place = store.scrub(after).await?;
        rest_after(began, !store.is_sound()).await;
    }
    Ok(())
}

pub async fn erase_for_ever(store: Arc<Store>, retention: Retention) {
    loop {
        let (erased_before, until) = (retention.oldest_kept(), Instant::now() + INTERVAL);
        if let Err(error) = store.expire(erased_before).await {
            tracing::warn!("cannot erase old messages: {error:#}");
        }
        // If the clock was ahead and is put right, this relay has erased, or not copied, messages that still count.
        let mut latest = erased_before;
        loop {
            let oldest_kept = retention.oldest_kept();
            let has_gone_back = oldest_kept + (INTERVAL.as_secs() as i64) < latest;
            if has_gone_back && store.note_loss().await.is_ok() {
                tracing::warn!(
                    "the clock has gone back, so this relay copies from its peers again"
                );
                break;
            } else if !has_gone_back && Instant::now() >= until {
                break;
            }
            latest = latest.max(oldest_kept);
            sleep(TICK).await;
        }
    }
}
