//! What a standby's machine tells the ledger's data nodes, and what it learns from them besides the records.
//!
//! Each node has a task of its own, so neither a silent node nor a long round delays the others' news.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use client::{BackupClient, Endpoint, KnownLedger, ReportAnswer};
use config::{Certificate, Cluster, FollowedLedger, Policy, Succession};
use service::{Caller, StandbyPosition, StandbyReport, Status};
use store::StandbyDir;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use super::files::{Followed, Halt, Stored};

/// A node gets a report after each round, and otherwise this often.
const BETWEEN_REPORTS: Duration = Duration::from_millis(250);
/// How often the nodes are asked where the ledger's machines are.
const BETWEEN_SURVEYS: Duration = Duration::from_secs(5);

pub(super) struct Machine {
    /// Its place in the standby's cluster file.
    pub number: usize,
    cluster: Cluster,
    dir: Arc<StandbyDir>,
    via: BTreeMap<String, String>,
    /// When the first of its certificates expires, in Unix seconds.
    expires: Option<i64>,
    /// These are what the disk has.
    state: watch::Sender<(Option<StandbyPosition>, Option<Halt>)>,
    followed: Mutex<Followed>,
    policy: Mutex<Policy>,
    succession: Mutex<Option<Succession>>,
    /// Whether a node has taken one of its reports since it started.
    is_heard: AtomicBool,
}

/// The ledger's data nodes, and the tasks that call them. The tasks end when this is dropped.
pub(super) struct Contact {
    /// Their sites alternate.
    pub nodes: Vec<Endpoint>,
    /// A task ends if the disk fails, or if the ledger's machines have changed.
    tasks: JoinSet<Result<()>>,
}

impl Contact {
    pub fn is_outdated(&mut self) -> Result<bool> {
        Ok(self.tasks.try_join_next().transpose()?.transpose()?.is_some())
    }
}

impl Machine {
    pub fn open(
        cluster: &Cluster,
        listed: &FollowedLedger,
        name: &str,
        dir: Arc<StandbyDir>,
        via: BTreeMap<String, String>,
    ) -> Result<Arc<Self>> {
        let stored = Followed::load(dir.path())?.filter(|stored| stored.ledger.id == listed.id);
        let mut followed = stored.unwrap_or(Followed {
            ledger: listed.clone(),
            lost_ledger: None,
            has_lost_history: false,
        });
        if listed.topology_version >= followed.ledger.topology_version {
            followed.ledger = listed.clone();
        }
        followed.save(&dir)?;
        let halt = Halt::load(dir.path())?;
        halt.iter().for_each(announce);
        let mut expiries = Vec::new();
        for file in cluster
            .follows
            .iter()
            .map(|follows| &follows.credentials.cert)
            .chain([&cluster.node(name)?.cert])
        {
            expiries.push(Certificate::load(file)?.expires.unix_timestamp());
        }
        Ok(Arc::new(Self {
            expires: expiries.into_iter().min(),
            number: cluster.nodes.iter().take_while(|node| node.name != name).count(),
            cluster: cluster.clone(),
            state: watch::Sender::new((None, halt)),
            followed: followed.into(),
            policy: Policy::load(dir.path())?.unwrap_or_else(Policy::default).into(),
            succession: Succession::load(dir.path())?.into(),
            is_heard: AtomicBool::new(false),
            dir,
            via,
        }))
    }

    pub fn note_position(&self, position: StandbyPosition) {
        self.state.send_modify(|state| state.0 = Some(position));
    }

    /// Whether the machine should fetch the next cut. It fetches its first only once the ledger has taken a
    /// report from it. A ledger that has moved takes none from a new standby, and goes on making cuts for the
    /// old one. Their times would claim the answers that its successor has given since.
    pub fn follows(&self) -> bool {
        !self.has_halted() && (self.state.borrow().0.is_some() || self.is_heard.load(Relaxed))
    }

    fn has_halted(&self) -> bool {
        self.state.borrow().1.is_some()
    }

    /// The machine goes on reporting. A failed check remains the reason until the ledger is replaced, which a
    /// promotion must know of.
    pub fn halt(&self, halt: Halt) -> Result<()> {
        let _one_at_a_time = self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        let known = self.state.borrow().1;
        if known.is_none() || matches!(halt, Halt::Replaced(_)) && known != Some(halt) {
            halt.save(&self.dir)?;
            announce(&halt);
            self.state.send_modify(|state| state.1 = Some(halt));
        }
        Ok(())
    }

    pub fn contact(self: &Arc<Self>, runtime: &Handle) -> Result<Contact> {
        let mut nodes = Endpoint::all(&self.as_dialled(&self.ledger()), Caller::Operator)?;
        let sites = Vec::from_iter(nodes.iter().map(|node| (node.name.clone(), node.site)));
        nodes.sort_by_key(|node| {
            let earlier = sites.iter().take_while(|(name, _)| *name != node.name);
            earlier.filter(|(_, site)| *site == node.site).count()
        });
        let mut tasks = JoinSet::new();
        for node in &nodes {
            tasks.spawn_on(self.clone().report_to(BackupClient::of_standby(node.clone())), runtime);
            tasks.spawn_on(self.clone().carry_succession(node.clone()), runtime);
        }
        tasks.spawn_on(self.clone().survey(), runtime);
        Ok(Contact { nodes, tasks })
    }

    fn ledger(&self) -> Cluster {
        self.cluster.followed(&self.followed.lock().unwrap_or_else(PoisonError::into_inner).ledger)
    }

    fn as_dialled(&self, ledger: &Cluster) -> Cluster {
        let mut dialled = ledger.clone();
        for node in &mut dialled.nodes {
            node.api = self.via.get(&node.name).unwrap_or(&node.api).clone();
        }
        dialled
    }

    async fn report_to(self: Arc<Self>, mut client: BackupClient) -> Result<()> {
        let (mut state, mut saved_policy) = (self.state.subscribe(), None);
        let me = &self.cluster.nodes[self.number];
        let beside =
            self.cluster.nodes.iter().filter(|it| it.site == me.site && it.name != me.name);
        let neighbours = Vec::from_iter(beside.map(|it| it.name.clone()));
        loop {
            let (position, halt) = state.borrow_and_update().clone();
            let stopped = if let Some(Halt::Check(stop)) = halt { Some(stop) } else { None };
            let answer = client
                .report(&StandbyReport {
                    newest_rules: ledger::Rules::NEWEST.get(),
                    standby: self.cluster.id,
                    machine: me.name.clone(),
                    neighbours: neighbours.clone(),
                    position,
                    stopped,
                    saved_policy,
                    expires: self.expires,
                })
                .await;
            self.is_heard.fetch_or(matches!(answer, Ok(Some(_))), Relaxed);
            match answer {
                Ok(Some(ReportAnswer { policy: Some(policy), number })) => {
                    block_in_place(|| self.merge(policy))?;
                    // An answer to a member may be waiting for this.
                    saved_policy = number;
                    continue;
                }
                Ok(None) => block_in_place(|| self.halt(Halt::GivenUp))?,
                Ok(Some(_)) | Err(_) => {}
            }
            if let Some(change) = client.node.ledger.change() {
                block_in_place(|| self.halt(Halt::Replaced(change.new)))?;
                return std::future::pending().await;
            }
            _ = timeout(BETWEEN_REPORTS, state.changed()).await;
        }
    }

    /// Once the ledger has been replaced, this fetches the word of whichever node belongs to the new one, and then keeps
    /// giving it to the others. A site that was given up may reach nobody else who knows.
    async fn carry_succession(self: Arc<Self>, node: Endpoint) -> Result<()> {
        let client_of = |ledger| {
            let mut node = node.clone();
            node.ledger = KnownLedger::new(ledger);
            BackupClient::of_standby(node)
        };
        let mut state = self.state.subscribe();
        let successor = loop {
            if let Some(Halt::Replaced(by)) = state.borrow_and_update().1 {
                break by;
            }
            state.changed().await?;
        };
        let (mut old, mut new) = (client_of(self.ledger().id), client_of(successor));
        let known = || self.succession.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            let succession = known().clone();
            if let Some(succession) = succession {
                _ = old.pass_on(&succession).await;
            } else if let Ok(fetched @ Succession { word: Some(_) }) = new.succession().await {
                block_in_place(|| known().get_or_insert(fetched).save(&self.dir))?;
            } else if let Some(change) = new.node.ledger.change() {
                new.node.ledger.accept(change.new);
            }
            sleep(BETWEEN_REPORTS).await;
        }
    }

    fn merge(&self, theirs: Policy) -> Result<()> {
        let mut saved = self.policy.lock().unwrap_or_else(PoisonError::into_inner);
        let mut merged = saved.clone();
        merged.merge(theirs);
        if merged != *saved {
            merged.save(&self.dir)?;
            *saved = merged;
        }
        Ok(())
    }

    /// Returns once the ledger's machines have changed.
    async fn survey(self: Arc<Self>) -> Result<()> {
        let mut ledger = self.ledger();
        let version = ledger.topology_version;
        while ledger.topology_version == version {
            // The reports find out that the ledger has been replaced.
            let views = client::views(&self.as_dialled(&ledger), Caller::Operator).await;
            let views = views.unwrap_or_else(|_| Vec::new());
            for view in &views {
                ledger.follow(view).unwrap_or_else(|error| tracing::warn!("{error}"));
            }
            block_in_place(|| self.note(&ledger, &views))?;
            if ledger.topology_version == version {
                sleep(BETWEEN_SURVEYS).await;
            }
        }
        Ok(())
    }

    fn note(&self, ledger: &Cluster, views: &[Status]) -> Result<()> {
        let mut saved = self.followed.lock().unwrap_or_else(PoisonError::into_inner);
        // A machine that has stopped lacks nothing from before its cut, whatever the ledger has lost.
        let follows_a_loss = !self.has_halted() && views.iter().any(Status::tells_of_a_loss);
        let followed = Followed {
            ledger: FollowedLedger::of(ledger),
            lost_ledger: saved.lost_ledger.max(ledger.lost_ledger),
            has_lost_history: saved.has_lost_history || follows_a_loss,
        };
        if followed != *saved {
            followed.save(&self.dir)?;
            *saved = followed;
        }
        Ok(())
    }
}

fn announce(halt: &Halt) {
    tracing::error!(
        event = "standby_stopped",
        "staying at the last good cut, because {halt}; see docs/standby.md"
    );
}
