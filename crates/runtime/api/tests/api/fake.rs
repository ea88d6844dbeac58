//! Real API servers with real certificates, backed by a fake ledger that is only a table in memory.

#![allow(dead_code, reason = "the API's tests and the client's each use a part")]

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;

use config::{Cluster, Loss, NodePlan, PolicyFile, Predecessor, Site, new_ledger_id};
use ledger::{
    Account, AccountId, AccountStatus, Balance, Decision, DeclineReason, Opening, OpeningResult,
    Outcome, Timestamp, Transfer, TransferId,
};
use service::{
    Call, Caller, Cursor, FeedPage, Mode, NodeStatus, Reply, RetryReason, Status, Verification,
    VerifyRefusal, VerifyRequest,
};
use tempfile::TempDir;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::api::{self, Backend, Responder};

pub const CALLS_MAX: usize = 16_384;
/// The settlement time of every transfer.
pub const TIME: Timestamp = Timestamp(1_767_225_600_042);
/// The only partition with an archive, which gives as many bytes as are asked for.
pub const ENDLESS: ledger::PartitionId = ledger::PartitionId(999);
pub const LOSS: Loss = Loss::Since(1_767_225_600);

/// Account 1 is member 7's and holds 1,000. Accounts 2 to 9 are member 8's, and empty.
pub struct World {
    pub cluster: Cluster,
    /// The file of a ledger that has replaced `cluster`. No node serves it unless a test says so.
    pub successor: Cluster,
    pub nodes: Vec<FakeNode>,
    pub book: Arc<Mutex<Book>>,
    _directory: TempDir,
}

impl World {
    pub fn start() -> Self {
        Self::build(None)
    }

    /// The nodes of `site` serve the successor, from a book of their own that has only the opening
    /// balances.
    pub fn with_successor_at(site: Site) -> Self {
        Self::build(Some(site))
    }

    fn build(successor_site: Option<Site>) -> Self {
        let directory = TempDir::new().unwrap();
        let ports: Vec<_> = (0..7).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let plan = |(number, (name, port)): (usize, (&str, &TcpListener))| NodePlan {
            name: name.into(),
            site: name[..1].parse().unwrap_or(Site::Witness),
            api: port.local_addr().unwrap().to_string(),
            peer: format!("peer{number}.test:1"),
        };
        let names = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"];
        let plans = names.into_iter().zip(&ports).enumerate().map(plan).collect();
        let mut cluster =
            Cluster::create(&directory.path().join("c.json"), 6.try_into().unwrap(), plans)
                .unwrap();
        cluster.issue_members([7, 8].map(|member| member.try_into().unwrap())).unwrap();

        let predecessor = Some(Predecessor { ledger: cluster.id, loss: LOSS });
        let successor =
            Cluster { id: new_ledger_id(Some(cluster.id)), predecessor, ..cluster.clone() };

        let [book, successor_book] = [(); 2].map(|()| {
            let mut book = Book::default();
            book.open(opening(1, 7, 1_000));
            for account in 2..10 {
                book.open(opening(account, 8, 0));
            }
            Arc::new(Mutex::new(book))
        });
        let nodes = cluster.data_nodes().zip(ports).map(|(node, port)| {
            if Some(node.site) == successor_site {
                FakeNode::start(&successor, node, port, &successor_book)
            } else {
                FakeNode::start(&cluster, node, port, &book)
            }
        });
        Self { nodes: nodes.collect(), cluster, successor, book, _directory: directory }
    }

    /// Starts a node under the witness's name, as the last of `nodes`.
    pub fn start_witness(&mut self) {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        self.cluster.nodes[6].api = port.local_addr().unwrap().to_string();
        self.nodes.push(FakeNode::start(&self.cluster, &self.cluster.nodes[6], port, &self.book));
    }

    /// Starts a second process for a node, which serves the successor. Returns its address too.
    pub fn start_successor_of(&self, node: usize) -> (FakeNode, String) {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = port.local_addr().unwrap().to_string();
        let node = &self.successor.nodes[node];
        (FakeNode::start(&self.successor, node, port, &Arc::default()), address)
    }

    pub fn balance(&self, number: u64) -> i64 {
        self.book.lock().unwrap().accounts[&account(number)].balance.0
    }
}

#[derive(Clone, Copy)]
pub enum Behaviour {
    Serve,
    Refuse(RetryReason),
    /// Has just been cut off: it can answer no call, and its status does not show that yet.
    BelieveInLeader,
    /// Answers one call, as a partition can when another has lost its quorum. Then `BelieveInLeader`.
    AnswerOnce,
    /// Does the work, and drops the responder.
    LoseReplies,
    /// Keeps calls until it is told to do something else.
    Hold,
}

/// Has a thread to itself, so that it can be paused or killed as a process can.
pub struct FakeNode {
    state: Arc<State>,
    runtime: Handle,
    life: Option<oneshot::Sender<()>>,
}

struct State {
    name: String,
    book: Arc<Mutex<Book>>,
    desk: Mutex<Desk>,
    /// The status to give, in place of one that has only this node.
    seen: OnceLock<Status>,
    is_in_touch: AtomicBool,
    policy: Arc<PolicyFile>,
}

struct Desk {
    behaviour: Behaviour,
    held: Vec<(Caller, Call, Responder)>,
    received: usize,
    rounds: usize,
    from_helpers: usize,
}

impl FakeNode {
    /// From now on, acts as if the audit log recorded each note at once.
    pub fn record_notes(&self) {
        for class in service::NoteClass::ALL {
            let policy = self.state.policy.clone();
            tokio::spawn(async move {
                loop {
                    policy.forget_notes(class, &policy.unrecorded(class, usize::MAX).await);
                }
            });
        }
    }

    fn start(
        cluster: &Cluster,
        node: &config::Node,
        port: TcpListener,
        book: &Arc<Mutex<Book>>,
    ) -> Self {
        let desk = Desk {
            behaviour: Behaviour::Serve,
            held: Vec::new(),
            received: 0,
            rounds: 0,
            from_helpers: 0,
        }
        .into();
        let policy = Arc::new(PolicyFile::open(&node.data).unwrap());
        let state = Arc::new(State {
            name: node.name.clone(),
            book: book.clone(),
            desk,
            seen: OnceLock::new(),
            is_in_touch: true.into(),
            policy: policy.clone(),
        });
        let (tls, backend) = (cluster.api_server_tls(node).unwrap(), state.clone());
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        port.set_nonblocking(true).unwrap();
        let ledger = api::ServedLedger::of(cluster);
        runtime.spawn(async {
            api::serve(port.try_into().unwrap(), tls, policy, ledger, backend).await
        });
        let (handle, (life, death)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::spawn(move || runtime.block_on(death));
        Self { state, runtime: handle, life: Some(life) }
    }

    pub fn behave(&self, behaviour: Behaviour) {
        let mut desk = self.state.desk.lock().unwrap();
        desk.behaviour = behaviour;
        self.state.work(&mut desk);
    }

    /// Makes the node give this status, and know the certificates of the nodes in it.
    pub fn see(&self, status: Status) {
        self.state.seen.set(status).unwrap();
    }

    /// Makes the node unable to tell whether it has missed a revocation.
    pub fn lose_touch(&self) {
        self.state.is_in_touch.store(false, Ordering::SeqCst);
    }

    /// How many calls have reached the backend.
    pub fn received(&self) -> usize {
        self.state.desk.lock().unwrap().received
    }

    pub fn received_from_helpers(&self) -> usize {
        self.state.desk.lock().unwrap().from_helpers
    }

    /// How many times the backend has been given calls.
    pub fn rounds(&self) -> usize {
        self.state.desk.lock().unwrap().rounds
    }

    /// Pauses the node until the result is dropped.
    pub fn pause(&self) -> impl Sized + use<> {
        let ((pause, resumption), (paused, confirmation)) =
            (mpsc::channel::<()>(), mpsc::channel());
        self.runtime.spawn(async move { (paused.send(()), resumption.recv()) });
        confirmation.recv().unwrap();
        pause
    }

    pub fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub fn kill(&mut self) {
        self.life = None;
    }
}

impl Backend for State {
    fn calls_max(&self) -> usize {
        CALLS_MAX
    }

    fn is_in_touch(&self) -> bool {
        self.is_in_touch.load(Ordering::SeqCst)
    }

    fn confirm_policy(&self) -> bool {
        self.is_in_touch()
    }

    fn verify(&self, _: VerifyRequest) -> Result<Verification, VerifyRefusal> {
        Err(VerifyRefusal::Busy)
    }

    fn nodes_with(&self, serials: &[config::Serial]) -> Vec<String> {
        let names = self.seen.get().into_iter().flat_map(|it| &it.nodes).map(|it| it.name.clone());
        names.filter(|name| serials.iter().any(|it| it.is_of_node(name))).collect()
    }

    fn announce_revocation(
        &self,
        _: &[config::Serial],
        _: Duration,
    ) -> Box<dyn Iterator<Item = config::PeerView>> {
        let nodes = self.seen.get().cloned().into_iter().flat_map(|it| it.nodes);
        Box::new(nodes.map(|it| config::PeerView { name: it.name, unreached: Vec::new() }))
    }

    fn begin_cut(&self, _: ledger::CutTag) {}

    fn snapshot(&self, _: ledger::PartitionId) -> Option<Arc<ledger::BackupCut>> {
        None
    }

    fn records(
        &self,
        partition: ledger::PartitionId,
        wanted: std::ops::Range<ledger::ArchiveOffset>,
    ) -> Option<Vec<u8>> {
        (partition == ENDLESS).then(|| vec![0; (wanted.end.0 - wanted.start.0) as usize])
    }

    fn submit(&self, caller: Caller, calls: Vec<(Call, Responder)>) {
        let mut desk = self.desk.lock().unwrap();
        desk.received += calls.len();
        desk.rounds += 1;
        if std::thread::current().name() == Some("api-helper") {
            desk.from_helpers += calls.len();
        }
        desk.held.extend(
            calls.into_iter().map(|(call, responder)| (caller, call.unsigned(), responder)),
        );
        self.work(&mut desk);
    }
}

impl State {
    /// Answers in reverse order, so that no test can rely on an order that is not promised.
    fn work(&self, desk: &mut Desk) {
        while !matches!(desk.behaviour, Behaviour::Hold)
            && let Some((caller, call, responder)) = desk.held.pop()
        {
            match (desk.behaviour, call) {
                (behaviour, Call::Status) => responder.send(self.status(behaviour)),
                (Behaviour::Refuse(reason), _) => responder.send(Reply::Retry(reason)),
                (Behaviour::BelieveInLeader, _) => {
                    responder.send(Reply::Retry(RetryReason::NoQuorum))
                }
                (Behaviour::AnswerOnce, call) => {
                    desk.behaviour = Behaviour::BelieveInLeader;
                    responder.send(self.book.lock().unwrap().answer(caller, call))
                }
                (_, Call::Feed(query) | Call::LiveFeed(query, _)) => {
                    responder.send(self.feed_page(&query))
                }
                (_, Call::Audit { .. }) => responder.send(Reply::Audit(Vec::new())),
                (_, Call::Statement(query)) => responder.send(full_page(&query)),
                (Behaviour::LoseReplies, call) => {
                    drop(self.book.lock().unwrap().answer(caller, call))
                }
                (_, call) => responder.send(self.book.lock().unwrap().answer(caller, call)),
            }
        }
    }

    /// The page is empty, except after the cursor `full`. Its own cursor is the node's name.
    fn feed_page(&self, query: &service::FeedQuery) -> Reply {
        let (next, complete_through) = (Cursor(self.name.clone()), ledger::CutoffNumber(0));
        Reply::Feed(Box::new(FeedPage {
            notices: Vec::new(),
            postings: long_lines(account(1), if query.after.0 == "full" { query.limit } else { 0 }),
            next,
            more: false,
            complete_through,
        }))
    }

    fn status(&self, behaviour: Behaviour) -> Reply {
        if let Some(status) = self.seen.get() {
            return Reply::Status(Box::new(status.clone()));
        }
        let (name, site) = (self.name.clone(), self.name[..1].to_owned());
        Reply::Status(Box::new(Status {
            seen_by: name.clone(),
            mode: if matches!(behaviour, Behaviour::Serve | Behaviour::BelieveInLeader) {
                Mode::Normal
            } else {
                Mode::Unavailable
            },
            grant: None,
            grant_number: 0,
            waiting_for: Vec::new(),
            evicted: None,
            slow_site: None,
            recoveries: Default::default(),
            draining: false,
            topology_version: 0,
            moving: false,
            out_of_space: false,
            protection_waived: false,
            protection: None,
            lost_ledger: None,
            unconfirmed: Default::default(),
            late_feeds: Default::default(),
            has_caps: false,
            admits_followers: false,
            standby: None,
            holds: Default::default(),
            warnings: Vec::new(),
            rules: None,
            nodes: vec![NodeStatus { name, site, up: true, ready: true, ..NodeStatus::default() }],
            partitions: Vec::new(),
        }))
    }
}

/// As many postings as the query allows.
fn long_lines(account: AccountId, count: u16) -> Vec<ledger::Line> {
    let posting = ledger::Movement {
        transfer: TransferId(1),
        account,
        counterparty: None,
        change: i64::MAX,
        balance: Balance(i64::MAX),
        cutoff: ledger::CutoffNumber(1),
        time: TIME,
    };
    vec![posting.into(); count.into()]
}

fn full_page(query: &service::StatementQuery) -> Reply {
    let (postings, rest) =
        (long_lines(query.account, query.limit), ledger::Rest::OpeningBalance(Balance(0)));
    Reply::Statement(Box::new(service::StatementPage { postings, rest, is_final: false }))
}

#[derive(Default)]
pub struct Book {
    pub accounts: BTreeMap<AccountId, Account>,
    opened_by: BTreeMap<AccountId, Option<NonZeroU64>>,
    decisions: BTreeMap<TransferId, Decision>,
    /// The reply to every step of a payment, admin operation and opening.
    pub scripted: Option<Reply>,
    pub refuses_reads: bool,
}

impl Book {
    fn answer(&mut self, caller: Caller, call: Call) -> Reply {
        match call {
            Call::Transfer(transfer) => self.transfer(caller, transfer),
            // A node may end a chain before any further account, and this one always does.
            Call::Chain(chain) => {
                let runs = chain.transfers().chunk_by(|one, next| one.debit == next.debit);
                Reply::Batch(runs.take(1).flatten().map(|&it| self.transfer(caller, it)).collect())
            }
            Call::Balance(_) | Call::Lookup(_) if self.refuses_reads => {
                Reply::Retry(RetryReason::Overloaded)
            }
            Call::Balance(id) => match self.accounts.get(&id) {
                Some(account) if caller.acts_for(account.member) => {
                    Reply::Account((*account).into())
                }
                Some(_) => Reply::Forbidden,
                None => Reply::UnknownAccount,
            },
            Call::Lookup(id) => self
                .decisions
                .get(&id)
                .map_or(Reply::UnknownTransfer, |&it| Reply::Decision(it.into())),
            Call::Payment(_) | Call::AdminOp(_) | Call::OpenAccounts(..) | Call::Member(..)
                if let Some(reply) = &self.scripted =>
            {
                reply.clone()
            }
            // The book has no holds. A post of the whole amount repeats the transfer's decision.
            Call::Payment(call) if let service::PaymentCall::FollowUp(id, follow_up) = *call => {
                match (self.decisions.get(&id), follow_up) {
                    (Some(&it), ledger::FollowUp::Post(None)) => {
                        let result = (&ledger::StepDecision::from(it)).into();
                        service::PaymentReply::Decided { result, replayed: true }.into()
                    }
                    (_, ledger::FollowUp::Post(_)) => Reply::Conflict,
                    _ => service::PaymentReply::Invalid(ledger::BadStep::NotHeld).into(),
                }
            }
            Call::OpenAccounts(openings, batch) => {
                let mut resent = self.opened_by.clone();
                resent.retain(|_, id| *id == batch.id);
                let open = |new: Opening| match self.open(new) {
                    OpeningResult::Opened => {
                        self.opened_by.insert(new.account, batch.id);
                        OpeningResult::Opened
                    }
                    OpeningResult::AlreadyOpen if resent.remove(&new.account).is_some() => {
                        OpeningResult::Opened
                    }
                    result => result,
                };
                Reply::Opened(openings.into_iter().map(open).collect())
            }
            Call::Cutoff(None) => {
                let members = self.accounts.values().map(|it| (it.member, Default::default()));
                let cutoff = ledger::Cutoff { positions: members.collect(), ..Default::default() };
                let (previous_balances, totals) = Default::default();
                Reply::Cutoff(ledger::CutoffReport { cutoff, previous_balances, totals }.into())
            }
            Call::Member(_, call) if matches!(*call, service::MemberCall::Accounts { .. }) => {
                let (accounts, next, quota) = Default::default();
                service::MemberReply::Accounts(service::AccountList { accounts, next, quota })
                    .into()
            }
            other => unreachable!("{other:?} is not about the book"),
        }
    }

    pub fn open(
        &mut self,
        Opening { account: id, member, balance, limit, .. }: Opening,
    ) -> OpeningResult {
        match self.accounts.get(&id) {
            Some(account) if account.member == member => OpeningResult::AlreadyOpen,
            Some(_) => OpeningResult::Conflict,
            None => {
                self.accounts.insert(
                    id,
                    Account { id, member, balance, limit, status: AccountStatus::Open },
                );
                OpeningResult::Opened
            }
        }
    }

    fn transfer(&mut self, caller: Caller, transfer: Transfer) -> Reply {
        let Some(payer) = self.accounts.get_mut(&transfer.debit) else {
            return Reply::DebitNotOpen;
        };
        match self.decisions.get(&transfer.id) {
            _ if !caller.acts_for(payer.member) => return Reply::Forbidden,
            Some(old) if old.transfer == transfer => {
                return Reply::Decided { outcome: old.outcome, time: old.time, replayed: true };
            }
            Some(_) => return Reply::Conflict,
            None => {}
        }
        let mut outcome = Outcome::Declined(DeclineReason::InsufficientFunds);
        if let Some(rest) = payer.balance.debit(transfer.amount, payer.limit) {
            (payer.balance, outcome) = (rest, Outcome::Settled);
            self.accounts.get_mut(&transfer.credit).unwrap().balance.0 +=
                transfer.amount.get() as i64;
        }
        self.decisions.insert(transfer.id, Decision { transfer, outcome, time: TIME });
        Reply::Decided { outcome, time: TIME, replayed: false }
    }
}

pub fn account(number: u64) -> AccountId {
    number.try_into().unwrap()
}

pub fn member(number: u64) -> Caller {
    Caller::Member(number.try_into().unwrap())
}

pub fn opening(number: u64, member: u64, balance: i64) -> Opening {
    Opening::new(account(number), member.try_into().unwrap(), Balance(balance), Default::default())
        .unwrap()
}

pub fn transfer(id: u128, debit: u64, credit: u64, amount: u64) -> Transfer {
    Transfer::new(TransferId(id), account(debit), account(credit), amount.try_into().unwrap())
        .unwrap()
}

/// Fails after a minute, rather than hang.
pub async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("it never happened");
}
