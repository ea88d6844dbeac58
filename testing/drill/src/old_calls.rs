//! Calls about the beginning of a run, for the drills in which that part moves to object storage.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use client::Client;
use load::{Job, Pace, Request};
use model::{Line, Rest, TimeSpan, Timestamp};
use service::{Caller, StatementQuery};
use tokio::runtime::Runtime;

use crate::drills::await_segment;
use crate::faults::DETECTION_TIME;
use crate::run::Run;

const TRANSFERS: usize = 500;
const CALL_GAP: Duration = Duration::from_millis(1);
const POSTINGS: u16 = 100;

pub(crate) struct OldCalls {
    transfers: Vec<Job>,
    query: StatementQuery,
    statement: Vec<Line>,
}

impl OldCalls {
    /// Picks some of the transfers so far, and reads a statement that ends now.
    pub fn note(run: &mut Run) -> Result<Self> {
        let (now, rate) = (run.now(), run.testbed.settings.rate);
        let to = Timestamp(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let sent = run.testbed.workload().take_while(|job| job.due < now);
        let step = (rate as f64 * now.as_secs_f64()) as usize / TRANSFERS;
        let transfers: Vec<_> = sent.filter(Job::is_new_transfer).step_by(step.max(1)).collect();
        let account = transfers.iter().find_map(|job| match job.request {
            Request::Transfer(transfer) => Some(transfer.debit),
            _ => None,
        });
        let query = StatementQuery {
            account: account.context("no transfer has been sent")?,
            period: Default::default(),
            span: TimeSpan { to: Some(to), ..TimeSpan::default() },
            cursor: Default::default(),
            limit: POSTINGS,
        };
        run.wait(DETECTION_TIME / 2);
        Ok(Self { transfers, statement: read_statement(run, query.clone())?, query })
    }

    /// Retries those transfers and looks them up, for the checker, and compares the statement.
    pub fn repeat(&self, run: &mut Run) -> Result<()> {
        run.mark("asked about the oldest transfers");
        let mut jobs = Vec::new();
        for &job in &self.transfers {
            let Request::Transfer(transfer) = job.request else { continue };
            for (request, is_repeat) in [(job.request, true), (Request::Lookup(transfer), false)] {
                let due = CALL_GAP * jobs.len() as u32;
                jobs.push(Job { due, request, is_repeat, batch: None, ..job });
            }
        }
        let len = jobs.len() as u64;
        let stream = run.testbed.load.offer(jobs.into_iter(), Pace::open_loop(1))?;
        run.testbed.await_stream(stream, len, "asking about the oldest transfers")?;
        ensure!(
            read_statement(run, self.query.clone())? == self.statement,
            "a statement has changed"
        );
        Ok(())
    }
}

/// Waits until every node has deleted the beginning of each archive, and its index has had time to follow.
pub(crate) fn await_deletion(run: &mut Run) -> Result<()> {
    let lab = run.lab()?;
    await_segment(run, "the oldest records leaving the disks", |_| {
        lab.has_first_segment().is_ok_and(|has| !has)
    })?;
    run.wait(DETECTION_TIME);
    Ok(())
}

fn read_statement(run: &Run, mut query: StatementQuery) -> Result<Vec<Line>> {
    let client = Client::first_contact(&run.testbed.cluster, Caller::Operator, Default::default())?;
    let (runtime, mut lines) = (Runtime::new()?, Vec::new());
    while lines.len() < POSTINGS.into() {
        let page = runtime.block_on(client.statement(query.clone()))?;
        ensure!(page.is_final, "a statement of the past is not final");
        lines.extend(page.postings);
        let Rest::From(cursor) = page.rest else { break };
        query.cursor = cursor;
    }
    lines.truncate(POSTINGS.into());
    Ok(lines)
}
