//! Records the history of a run in which the ledger is restored from a backup.
//!
//! A backup must hold everything that was acknowledged before it began, and need hold nothing
//! later. The answers from then until the restore are therefore recorded as never given, and those
//! transfers are sent again, as their banks would have to send them. With that change, the whole
//! history must keep every promise, as if one cluster had served it.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result};
use checker::{Answer, Attempt, Event, Found, Lookup, Request, Time};
use client::{Client, Options};
use config::Cluster;
use model::TransferId;
use service::{Call, Caller};
use tokio::task::JoinSet;

use crate::pace::OUTAGE_TIMEOUT;
use crate::{Job, Load};

/// How many of the last transfers before a backup are looked up. They are the most likely to have
/// been in flight at its cut.
pub(crate) const LATEST_KEPT: usize = 1 << 13;
const LOOKUPS_IN_FLIGHT: usize = 128;

#[derive(Default)]
pub(crate) struct RestoreWindow {
    void_from: Option<Time>,
    void_until: Option<Time>,
    voided: Vec<Request>,
    latest: VecDeque<TransferId>,
}

impl RestoreWindow {
    pub fn review(&mut self, attempt: &mut Attempt) {
        let Some((at, answer)) =
            attempt.answer.filter(|&(at, _)| self.void_until.is_none_or(|end| at < end))
        else {
            return;
        };
        let decided = match (attempt.request, answer) {
            (Request::Transfer(transfer), Answer::Decided { .. }) => Some(transfer.id),
            _ => None,
        };
        if self.void_from.is_some_and(|start| at >= start) {
            attempt.answer = None;
            self.voided.extend(decided.map(|_| attempt.request));
        } else if let Some(id) = decided {
            self.latest.push_back(id);
            self.latest.drain(..self.latest.len().saturating_sub(LATEST_KEPT));
        }
    }
}

impl Load {
    /// Starts recording answers as never given. Call it before the beginning of the backup that
    /// will be restored.
    pub fn void_answers(&self) {
        self.with_history(|history| history.restore.void_from = Some(self.clock.now()));
    }

    /// Goes back to recording answers. Call it after the old cluster has gone, and before the new
    /// one starts.
    pub fn trust_answers(&self) {
        self.with_history(|history| history.restore.void_until = Some(self.clock.now()));
    }

    /// Returns the transfers whose answers were recorded as never given, so that they can be sent
    /// again.
    pub fn take_voided(&self) -> Vec<Job> {
        let voided = self
            .with_history(|history| std::mem::take(&mut history.restore.voided))
            .unwrap_or_default();
        voided.into_iter().enumerate().map(Job::again).collect()
    }

    /// Looks up the last transfers before the backup and a sample of the rest, for the checker.
    /// Returns how many.
    pub fn look_up_acknowledged(&self, cluster: &Cluster) -> Result<usize> {
        let ids = self.with_history(|history| {
            history.sample().chain(history.restore.latest.iter().copied()).collect()
        });
        let ids: Arc<[TransferId]> = ids.context("nothing was recorded")?;
        self.look_up_all(cluster, ids.clone()).map(|_| ids.len())
    }

    /// Looks these IDs up for the checker, and returns those that the ledger does not have.
    pub fn look_up_all(
        &self,
        cluster: &Cluster,
        ids: Arc<[TransferId]>,
    ) -> Result<Vec<TransferId>> {
        let client = self.client(
            cluster,
            Caller::Operator,
            Options { site: None, deadline: OUTAGE_TIMEOUT },
        )?;
        let client = Arc::new(client);
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let share = |first| self.clone().look_up(client.clone(), ids.clone(), first);
            let shares = JoinSet::from_iter((0..LOOKUPS_IN_FLIGHT).map(share)).join_all().await;
            Ok(shares.into_iter().collect::<Result<Vec<_>>>()?.concat())
        })
    }

    async fn look_up(
        self,
        client: Arc<Client>,
        ids: Arc<[TransferId]>,
        first: usize,
    ) -> Result<Vec<TransferId>> {
        let mut missing = Vec::new();
        for &id in ids.iter().skip(first).step_by(LOOKUPS_IN_FLIGHT) {
            let sent = self.clock.now();
            let found =
                Found::of(&client.call(Call::Lookup(id)).await?).context("a lookup was refused")?;
            let lookup =
                Lookup { caller: Caller::Operator, id, sent, answered: self.clock.now(), found };
            self.record_events([Event::Lookup(lookup)].into_iter());
            missing.extend((found == Found::Nothing).then_some(id));
        }
        Ok(missing)
    }
}
