//! A misbehaving member, which sends lookups at a fixed rate and ignores being rate limited.
//!
//! Half of the lookups are for its own transfers, which a node must fetch from the archive. The
//! other half are for IDs that were never used, which a node must confirm with a quorum. The
//! answers are counted, but are not recorded in the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{Calls, Endpoint, Replies};
use config::Cluster;
use model::TransferId;
use rand::seq::IndexedRandom;
use serde::Serialize;
use service::{Call, Caller, Reply, RetryReason};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{MissedTickBehavior, interval};

use crate::{Population, Request, Workload};

const TICK: Duration = Duration::from_millis(1);
/// How many of the workload's first jobs are searched for the member's own transfers.
const JOBS_SEARCHED: usize = 2_000_000;

/// A flood in progress. It runs until it is stopped or dropped.
pub struct Flood {
    counts: Arc<Counts>,
    started: Instant,
    _runtime: Runtime,
}

#[derive(Default)]
struct Counts {
    sent: AtomicU64,
    answered: AtomicU64,
    limited: AtomicU64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct FloodFigures {
    pub sent_per_s: u64,
    pub answered_per_s: u64,
    pub rate_limited_per_s: u64,
}

impl Flood {
    /// Starts flooding every node equally. The flooding member is the workload's smallest, and
    /// sends only about one in 800 of the run's requests, so the run's latencies are essentially
    /// those of the other members.
    pub fn start(
        cluster: &Cluster,
        population: &Population,
        workload: Workload,
        rate: u64,
    ) -> Result<Self> {
        let (bank, member) = Population::members().enumerate().last().expect("there are members");
        let own = workload.take(JOBS_SEARCHED).filter_map(|job| match job.request {
            Request::Transfer(it) if population.bank(population.index(it.debit)) == bank => {
                Some(it.id)
            }
            _ => None,
        });
        let own = own.collect();
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("flood")
            .enable_all()
            .build()?;
        let (counts, mut connections) = (Arc::<Counts>::default(), Vec::new());
        for endpoint in Endpoint::all(cluster, Caller::Member(member))? {
            let connected = runtime.block_on(endpoint.connect());
            let (calls, replies) =
                connected.with_context(|| format!("cannot flood {}", endpoint.name))?;
            runtime.spawn(count(replies, counts.clone()));
            connections.push(calls);
        }
        runtime.spawn(send(connections, own, rate, counts.clone()));
        Ok(Self { counts, started: Instant::now(), _runtime: runtime })
    }

    pub fn stop(self) -> FloodFigures {
        let per_s = |count: &AtomicU64| {
            (count.load(Relaxed) as f64 / self.started.elapsed().as_secs_f64()) as u64
        };
        let Counts { sent, answered, limited } = &*self.counts;
        FloodFigures {
            sent_per_s: per_s(sent),
            answered_per_s: per_s(answered),
            rate_limited_per_s: per_s(limited),
        }
    }
}

async fn send(connections: Vec<Calls>, own: Vec<TransferId>, rate: u64, counts: Arc<Counts>) {
    let (started, mut ticks, mut drawn) = (Instant::now(), interval(TICK), 0);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let due = (started.elapsed().as_secs_f64() * rate as f64) as usize;
        let sent = (drawn..due).filter(|number| {
            let known = own.choose(&mut rand::rng()).copied().filter(|_| rand::random());
            let lookup = Call::Lookup(known.unwrap_or_else(|| TransferId(rand::random())));
            connections[number % connections.len()].send(0, lookup).is_ok()
        });
        counts.sent.fetch_add(sent.count() as u64, Relaxed);
        drawn = due;
    }
}

async fn count(mut replies: Replies, counts: Arc<Counts>) {
    while let Ok(batch) = replies.next().await {
        let how_many =
            |test: fn(&Reply) -> bool| batch.iter().filter(|(_, reply)| test(reply)).count() as u64;
        counts.answered.fetch_add(how_many(|reply| !matches!(reply, Reply::Retry(_))), Relaxed);
        counts
            .limited
            .fetch_add(how_many(|reply| *reply == Reply::Retry(RetryReason::RateLimited)), Relaxed);
    }
}
