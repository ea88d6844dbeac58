//! A member that sends payrolls beside the normal load: batches of 1,000 debits of one account.
//!
//! The payrolls go to each node in turn. Every attempt at every transfer is recorded in the history,
//! so the checker judges their answers along with all the others.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use checker::{Answer, Attempt, Request};
use client::{Calls, Endpoint, Replies};
use config::Cluster;
use model::{Transfer, TransferId};
use service::{Batch, Call, Caller, Reply};
use tokio::runtime::Builder;
use tokio::time::{sleep_until, timeout};

use crate::pace::OUTAGE_TIMEOUT;
use crate::{Latencies, Load};

const PAYROLL_LEN: usize = 1_000;
const PAYROLL_EVERY: Duration = Duration::from_millis(500);
/// The payer's index in the population.
const PAYER: u64 = 1;

/// Payrolls that are being sent.
pub struct Payrolls(JoinHandle<Result<Latencies>>);

struct Sender {
    load: Load,
    caller: Caller,
    ordered: bool,
    nodes: Vec<(Endpoint, Calls, Replies)>,
}

impl Payrolls {
    /// Sends two payrolls a second, for this long.
    pub fn start(cluster: &Cluster, load: &Load, ordered: bool, span: Duration) -> Result<Self> {
        let caller = Caller::Member(load.population.opening(PAYER).member);
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let mut sender = Sender { load: load.clone(), caller, ordered, nodes: Vec::new() };
        for endpoint in Endpoint::all(cluster, caller)? {
            let (calls, replies) = runtime
                .block_on(endpoint.connect())
                .with_context(|| format!("cannot send payrolls to {}", endpoint.name))?;
            sender.nodes.push((endpoint, calls, replies));
        }
        let thread = thread::Builder::new().name("payrolls".into());
        Ok(Self(thread.spawn(move || runtime.block_on(sender.run(span)))?))
    }

    /// Waits for the last payroll, and returns how long each took to get all its final answers.
    pub fn finish(self) -> Result<Latencies> {
        self.0.join().expect("the payrolls' thread does not panic")
    }
}

impl Sender {
    async fn run(mut self, span: Duration) -> Result<Latencies> {
        let (started, mut waits) = (Instant::now(), Latencies::default());
        for number in (1..).take_while(|&number| PAYROLL_EVERY * number < span) {
            let mut open: Vec<_> = (0..PAYROLL_LEN).map(|_| self.salary()).collect();
            sleep_until((started + PAYROLL_EVERY * number).into()).await;
            let (sent, mut node) = (Instant::now(), number as usize);
            while !open.is_empty() {
                if sent.elapsed() > OUTAGE_TIMEOUT {
                    bail!("{} transfers of a payroll were never answered", open.len());
                }
                let answered = self.attempt(node % self.nodes.len(), &mut open).await?;
                node += 1;
                if open.is_empty() {
                    waits.push(answered - sent);
                } else {
                    tokio::time::sleep(service::RETRY_AFTER).await;
                }
            }
        }
        Ok(waits)
    }

    fn salary(&self) -> Transfer {
        let population = &self.load.population;
        let payee = (PAYER + rand::random_range(1..population.accounts())) % population.accounts();
        let amount = rand::random_range(1..=100_u64).try_into().expect("the amount is positive");
        let [debit, credit] = [PAYER, payee].map(|index| population.account(index));
        Transfer::new(TransferId(rand::random()), debit, credit, amount).expect("they differ")
    }

    /// Sends the transfers once, keeps those that got `retry`, and returns when the reply came.
    async fn attempt(&mut self, node: usize, open: &mut Vec<Transfer>) -> Result<Instant> {
        let (endpoint, calls, replies) = &mut self.nodes[node];
        let (clock, sent) = (self.load.clock, Instant::now());
        calls.send(0, Call::Batch(Batch { transfers: open.clone(), ordered: self.ordered }))?;
        let reply = timeout(OUTAGE_TIMEOUT, replies.next()).await;
        let reply = reply.context("a payroll was never answered")??.pop().map(|(_, reply)| reply);
        let answered = Instant::now();
        let replies = match reply {
            Some(Reply::Batch(replies)) if replies.len() == open.len() => replies,
            Some(retry @ Reply::Retry(_)) => vec![retry; open.len()],
            other => bail!("a payroll was answered with {other:?}"),
        };
        let site =
            if endpoint.site == config::Site::A { checker::Site::A } else { checker::Site::B };
        let attempt = |(&transfer, reply)| Attempt {
            caller: self.caller,
            site,
            request: Request::Transfer(transfer),
            sent: clock.time(sent),
            answer: Some((clock.time(answered), Answer::from(reply))),
        };
        self.load.record(open.iter().zip(&replies).map(attempt).collect());
        let mut replies = replies.iter();
        open.retain(|_| matches!(replies.next(), Some(Reply::Retry(_))));
        Ok(answered)
    }
}
