//! Two banks' payment hubs, which pay each other through a lab's ISO 20022 gateways.
//!
//! They follow the manual's rule: send the same bytes again, to either gateway, until there is an answer.
//! They record all that they send and get, and at the end that record is judged against the ledger's own
//! feeds. They share no code with the gateway.

mod books;
mod direct;
mod gateways;
mod hub;
mod judge;
mod messages;
mod record;
mod summary;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join;
use lab::Lab;
use tokio::time::{Instant, sleep, sleep_until};

use crate::books::Books;
use crate::hub::{Hub, Run};
use crate::record::{Payment, Record};
pub use crate::summary::Summary;

/// How long after the time-out of the last payment every message must have arrived.
const STRAGGLERS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Way {
    /// The first bank pays through one gateway, and the second accepts everything through one.
    OneGateway,
    /// Both pay through all their gateways, and each payment has a random fate.
    Mixed,
    /// The holds and posts of [`Self::OneGateway`], made with the client.
    Direct,
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub way: Way,
    /// Payments begin at this rate, whether or not the earlier ones have been answered.
    pub rate: u32,
    pub length: Duration,
}

/// The banks are the lab's first two members. Nothing else may move their money meanwhile.
pub fn run(lab: &Lab, plan: Plan, progress: &dyn Fn(&str)) -> Result<Summary> {
    let (settings, cluster) = (lab.iso20022()?, lab.cluster()?);
    let members = Vec::from_iter(settings.gateways.keys().copied());
    let members = *members.first_chunk::<2>().context("the lab needs two members with gateways")?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
    runtime.block_on(async {
        let opened = try_join(Books::open(&cluster, members[0]), Books::open(&cluster, members[1]));
        let mut books: [Books; 2] = opened.await?.into();
        let hubs = members.map(|member| Hub::new(member, settings.gateways[&member], plan.way));
        let money = (settings.currency.clone(), settings.decimals);
        let run = Arc::new(Run { hubs, money, record: Record::default() });
        let direct = match plan.way {
            Way::Direct => Some(direct::start(&run, &books, settings.timeout_seconds).await?),
            Way::OneGateway | Way::Mixed => run.read_inboxes().await.map(|()| None)?,
        };

        let (start, count) = (Instant::now(), plan.length.as_secs() * u64::from(plan.rate));
        for number in 0..count {
            let due = start + Duration::from_secs(number) / plan.rate;
            sleep_until(due).await;
            let payment = Payment::draw(plan.way, members, due);
            match &direct {
                Some(direct) => direct.pay(payment),
                None => run.pay(payment),
            }
            if number % u64::from(plan.rate) == 0 {
                progress(&format!("{number} of {count} payments begun"));
            }
        }
        let end = Instant::now()
            + Duration::from_secs(settings.timeout_seconds.into())
            + STRAGGLERS_TIMEOUT;
        while let open @ 1.. = run.record.unfinished()
            && Instant::now() < end
        {
            progress(&format!("waiting for {open} payments"));
            sleep(Duration::from_millis(200)).await;
        }

        let postings = [books[0].read_on().await?, books[1].read_on().await?];
        let (payments, mut violations) = run.record.finish();
        violations.extend(judge::judge(&payments, &postings));
        Ok(Summary::of(&payments, start, violations))
    })
}
