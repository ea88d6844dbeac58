//! Polls each node's status, over connections that stay open.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::Endpoint;
use config::Cluster;
use service::{Call, Caller, Mode, Reply, Status};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(100);
/// A node that takes longer than this to answer has no status until it answers again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to wait for a cluster that makes no progress. Catching up counts as progress.
const NO_PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// The status remembers an import's or a return's hard work for up to this long. Slowness that lasts
/// longer is the machine's, and waiting would not end it.
const SLOWNESS_PASSES_WITHIN: Duration = Duration::from_secs(3);

type View = Arc<Mutex<Option<Status>>>;

#[derive(Clone, Debug)]
pub struct Watch {
    /// One for each node of the two sites.
    views: Vec<View>,
    _runtime: Arc<Runtime>,
}

impl Watch {
    pub fn start(cluster: &Cluster) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let mut views = Vec::new();
        for endpoint in Endpoint::all(cluster, Caller::Operator)? {
            let view = View::default();
            runtime.spawn(follow(endpoint, view.clone()));
            views.push(view);
        }
        Ok(Self { views, _runtime: runtime.into() })
    }

    /// Returns the status from each node that answers.
    pub fn views(&self) -> Vec<Status> {
        self.views.iter().filter_map(|view| view.lock().ok()?.clone()).collect()
    }

    /// Returns the best informed status, which is from a node that serves if any does.
    pub fn status(&self) -> Option<Status> {
        self.views().into_iter().max_by_key(|view| {
            let nodes_up = view.nodes.iter().filter(|node| node.up).count();
            (view.mode != Mode::Unavailable, view.grant_number, nodes_up)
        })
    }

    /// Returns what the cluster is waiting for, or `None` if every node reports normal service.
    pub fn problem(&self) -> Option<String> {
        let views = self.views();
        let silent = self.views.len() - views.len();
        let silence =
            || (silent > 0).then(|| format!("{silent} of {} nodes to answer", self.views.len()));
        views
            .iter()
            .filter(|view| view.mode != Mode::Unavailable)
            .chain(&views)
            .find_map(problem)
            .or_else(silence)
    }

    /// Waits for normal service, for as long as the cluster makes progress. `meanwhile` is told
    /// what the cluster is waiting for, and can end the wait by returning an error.
    pub fn await_normal(&self, mut meanwhile: impl FnMut(&str) -> Result<()>) -> Result<()> {
        let mut progress_seen = Vec::new();
        let mut last_progress = Instant::now();
        while let Some(problem) = self.problem() {
            meanwhile(&problem)?;
            ensure!(
                last_progress.elapsed() < NO_PROGRESS_TIMEOUT,
                "the cluster is still waiting for: {problem}"
            );
            let progress = self.status().map(|status| progress(&status));
            if !progress_seen.contains(&progress) {
                progress_seen.push(progress);
                last_progress = Instant::now();
            }
            thread::sleep(INTERVAL / 2);
        }
        let is_slow =
            |view: &Status| view.mode != Mode::Normal || view.nodes.iter().any(|it| it.sidelined);
        let end = Instant::now() + SLOWNESS_PASSES_WITHIN;
        while self.views().iter().any(is_slow) && Instant::now() < end {
            thread::sleep(INTERVAL / 2);
        }
        Ok(())
    }
}

fn problem(view: &Status) -> Option<String> {
    let unready: Vec<_> =
        view.nodes.iter().filter(|node| !node.ready).map(|node| &*node.name).collect();
    let is_copying = view.moving || view.nodes.iter().any(|node| node.missing_history_bytes > 0);
    if view.do_both_sites_serve() && unready.is_empty() && !is_copying {
        None
    } else if !view.waiting_for.is_empty() {
        Some(view.waiting_for.join("; "))
    } else if !unready.is_empty() {
        Some(format!("{} to be ready", unready.join(", ")))
    } else {
        Some("normal service".to_owned())
    }
}

/// Summarises a status so coarsely that a cluster which is going in circles soon repeats a value.
fn progress(status: &Status) -> impl PartialEq + use<> {
    let nodes = status.nodes.iter().map(|node| {
        (node.ready, node.catch_up.map(|catch_up| catch_up.percent), node.missing_history_bytes)
    });
    (status.mode, status.topology_version, nodes.collect::<Vec<_>>())
}

async fn follow(endpoint: Endpoint, view: View) {
    let show = |status| *view.lock().expect("nothing panics under this lock") = status;
    loop {
        if let Ok(Ok((calls, mut replies))) = timeout(ANSWER_TIMEOUT, endpoint.connect()).await {
            while calls.send(0, Call::Status).is_ok()
                && let Ok(Ok(mut answers)) = timeout(ANSWER_TIMEOUT, replies.next()).await
                && let Some((_, Reply::Status(status))) = answers.pop()
            {
                show(Some(*status));
                sleep(INTERVAL).await;
            }
        }
        show(None);
        // The watch has no answers that a disaster recovery could invalidate, so it accepts a newer
        // ledger automatically.
        if let Some(change) = endpoint.ledger.change() {
            endpoint.ledger.accept(change.new);
        }
        sleep(INTERVAL).await;
    }
}
