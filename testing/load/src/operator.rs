//! An operator who works during the load. It takes cut-offs, and changes the busiest accounts.
//!
//! Its calls are recorded in the history like any others. At the end it checks that each of its
//! operations is in the audit log exactly once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use checker::{AdminAttempt, AdminRequest};
use client::{CallError, Client, Options};
use config::Cluster;
use model::{AccountId, AdminAction, AdminOpId, AuditAction, Change, Opening, Refusal, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use service::{Call, Caller, Reply};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::pace::OUTAGE_TIMEOUT;
use crate::population::THIN_BALANCE;
use crate::run::await_acceptance;
use crate::shape::Funds;
use crate::{Load, Population, Stream, Workload};

/// The longest pause between two changes.
const PAUSE_MS_MAX: u64 = 100;

#[derive(Clone, Copy, Debug, Default)]
pub struct OperatorTasks {
    pub cutoff_every: Option<Duration>,
    pub changes: bool,
    /// True if no other client has ever used the ledger. Only then may members be suspended, and
    /// the positions in cut-offs be checked.
    pub is_alone: bool,
}

pub struct Operator {
    stop: watch::Sender<bool>,
    thread: JoinHandle<Result<Vec<Range<Duration>>>>,
}

struct OperatorState {
    load: Load,
    workload: Workload,
    tasks: OperatorTasks,
    operator: Client,
    member: (Caller, Client),
    /// When the stream began.
    start: Instant,
    stop: watch::Receiver<bool>,
    /// Every operation that was answered, with its refusal if it was refused.
    operations: RefCell<Vec<(AdminOpId, AdminAction, Option<Refusal>)>>,
}

impl Operator {
    /// Starts the operator, or returns `None` if it has nothing to do. `workload` must be the one
    /// that `stream` sends.
    pub fn start(
        cluster: &Cluster,
        load: &Load,
        stream: &Stream,
        workload: Workload,
        tasks: OperatorTasks,
    ) -> Result<Option<Self>> {
        if tasks.cutoff_every.is_none() && !tasks.changes {
            return Ok(None);
        }
        if tasks.is_alone {
            load.note_whole_ledger();
        }
        let client =
            |caller| load.client(cluster, caller, Options { site: None, deadline: OUTAGE_TIMEOUT });
        let member = Caller::Member(Population::members().next().expect("there are members"));
        let (operator, member) = (client(Caller::Operator)?, (member, client(member)?));
        let ((stop, stopped), start) = (watch::channel(false), stream.start());
        let state = OperatorState {
            load: load.clone(),
            workload,
            tasks,
            operator,
            member,
            start,
            stop: stopped,
            operations: RefCell::default(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = thread::Builder::new()
            .name("operator".into())
            .spawn(move || runtime.block_on(state.work()))?;
        Ok(Some(Self { stop, thread }))
    }

    /// Stops the operator after its present operation. Returns the time in which each cut-off was
    /// in progress, on the stream's clock.
    pub fn finish(self) -> Result<Vec<Range<Duration>>> {
        self.stop.send_replace(true);
        self.thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))
    }
}

impl OperatorState {
    async fn work(&self) -> Result<Vec<Range<Duration>>> {
        let (cutoffs, ()) = tokio::try_join!(self.take_cutoffs(), self.make_changes())?;
        self.find_operations_in_audit_log().await?;
        Ok(cutoffs)
    }

    async fn take_cutoffs(&self) -> Result<Vec<Range<Duration>>> {
        let mut spans = Vec::new();
        let Some(every) = self.tasks.cutoff_every else { return Ok(spans) };
        // The first comes half way through a period, so that none falls on the start or the end of
        // a run.
        let mut due = every / 2;
        while self.is_running_after(due.saturating_sub(self.start.elapsed())).await {
            let began = self.start.elapsed();
            let reply = self.send_operation(AdminAction::CutOff).await?;
            spans.push(began..self.start.elapsed());
            if let Reply::Cutoff(cutoff) = reply {
                call_and_record(
                    &self.load,
                    self.member.0,
                    &self.member.1,
                    Call::Cutoff(Some(cutoff.number)),
                )
                .await?;
            }
            due = self.start.elapsed().max(due + every);
        }
        Ok(spans)
    }

    async fn make_changes(&self) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(self.workload.seed);
        let pause =
            |random: &mut SmallRng| Duration::from_millis(random.random_range(0..=PAUSE_MS_MAX));
        while self.tasks.changes && self.is_running_after(pause(&mut random)).await {
            for change in self.draw_changes(&mut random) {
                self.send_operation(AdminAction::Change(change)).await?;
                sleep(pause(&mut random)).await;
            }
            // Repeating an operation must change nothing, however old it is.
            let (id, action, _) =
                self.operations.borrow()[random.random_range(0..self.operations.borrow().len())];
            call_and_record(
                &self.load,
                Caller::Operator,
                &self.operator,
                AdminRequest::Operation(id, action).into(),
            )
            .await?;
        }
        Ok(())
    }

    /// Draws a change. A block or a suspension is followed by the change that lifts it.
    fn draw_changes(&self, random: &mut SmallRng) -> Vec<Change> {
        let population = &self.workload.population;
        let Opening { account, member, .. } = population.opening(self.busy_account(random));
        let sum = random.random_range(1..=THIN_BALANCE);
        match random.random_range(0..10) {
            0..3 => vec![Change::SetLimit(account, (sum - 1).try_into().expect("it is small"))],
            3..6 => vec![Change::Fund(account, sum.try_into().expect("it is small"))],
            6 => vec![Change::Close(self.opened_empty(random).unwrap_or(account))],
            7 if self.tasks.is_alone => vec![Change::Suspend(member), Change::Reinstate(member)],
            _ => vec![Change::Block(account), Change::Unblock(account)],
        }
    }

    fn busy_account(&self, random: &mut SmallRng) -> u64 {
        let population = &self.workload.population;
        if population.shape.funds == Funds::NearLimits {
            return random.random_range(0..population.accounts());
        }
        let (debtor, creditor) = self.workload.hot_accounts_at(self.start.elapsed());
        if random.random_ratio(1, 3) { debtor } else { creditor }
    }

    /// Looks for a thin account that was opened with a balance of zero, and so may still be empty.
    fn opened_empty(&self, random: &mut SmallRng) -> Option<AccountId> {
        let population = &self.workload.population;
        let thin = (0..THIN_BALANCE)
            .map(|_| random.random_range(population.first_thin()..population.accounts()));
        thin.map(|index| population.opening(index))
            .find(|it| it.balance.0 == 0)
            .map(|it| it.account)
    }

    async fn find_operations_in_audit_log(&self) -> Result<()> {
        let (mut logged, mut after) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while let page @ [.., last] = &self.operator.audit_log(after).await?[..] {
            after = last.number;
            for entry in page {
                let Some((id, action)) = entry.action.admin_op() else { continue };
                let refusal = if let AuditAction::Changed { refusal, .. } = entry.action {
                    refusal
                } else {
                    None
                };
                logged.entry(id).or_default().push((action, refusal));
            }
        }
        for &(id, action, refusal) in self.operations.borrow().iter() {
            let entries = logged.remove(&id).unwrap_or_default();
            ensure!(
                entries == [(action, refusal)],
                "{action:?} ended with {refusal:?}, but the audit log has {entries:?}"
            );
        }
        Ok(())
    }

    async fn send_operation(&self, action: AdminAction) -> Result<Reply> {
        let id = TransferId(rand::random());
        let reply = call_and_record(
            &self.load,
            Caller::Operator,
            &self.operator,
            AdminRequest::Operation(id, action).into(),
        )
        .await?;
        let refusal = if let Reply::Changed { refusal, .. } = reply { refusal } else { None };
        self.operations.borrow_mut().push((id, action, refusal));
        Ok(reply)
    }

    async fn is_running_after(&self, wait: Duration) -> bool {
        timeout(wait, self.stop.clone().wait_for(|&stopped| stopped)).await.is_err()
    }
}

/// Makes a call and records it. The client's retries are recorded as one long attempt. That
/// tells the checker less than the separate attempts would, so it is sound.
pub(crate) async fn call_and_record(
    load: &Load,
    caller: Caller,
    client: &Client,
    call: Call,
) -> Result<Reply> {
    let sent = load.clock.now();
    let mut reply = client.call(call.clone()).await;
    while matches!(reply, Err(CallError::LedgerChanged(_)))
        && await_acceptance(client.ledger()).await.is_ok()
    {
        reply = client.call(call.clone()).await;
    }
    let answer = reply.as_ref().ok().map(|reply| (load.clock.now(), reply));
    load.record_admin(AdminAttempt::of(caller, &call, sent, answer).expect("it is an admin call"));
    Ok(reply?)
}
