//! The result of a run.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use load::Latencies;
use serde::Serialize;
use tokio::time::Instant;
use uuid::Uuid;

use crate::record::{Moment, Outcome, Story};

const VIOLATIONS_SHOWN: usize = 10;
const MOMENTS: [(&str, Moment); 4] = [
    ("payer_told_held", Moment::PayerToldHeld),
    ("payee_has_it", Moment::PayeeHasIt),
    ("payee_told_settled", Moment::PayeeToldSettled),
    ("payer_told_settled", Moment::PayerToldSettled),
];

#[derive(Debug, Serialize)]
pub struct Summary {
    pub payments: usize,
    /// From the first payment's start to the last one's settlement.
    pub settled_per_s: u64,
    pub outcomes: BTreeMap<Outcome, u64>,
    pub returns: usize,
    /// The returns whose payer got a stand-in for the payee's message.
    pub stand_ins: usize,
    pub recalls: usize,
    /// The times from when each payment was due.
    pub ms: BTreeMap<&'static str, Quantiles>,
    pub violations: usize,
    pub first_violations: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Quantiles {
    p50: f64,
    p99: f64,
    max: f64,
}

impl Summary {
    pub(crate) fn of(
        stories: &HashMap<Uuid, Story>,
        start: Instant,
        violations: Vec<String>,
    ) -> Self {
        let count = |is_one: fn(&Story) -> bool| stories.values().filter(|it| is_one(it)).count();
        let mut outcomes = BTreeMap::new();
        for outcome in stories.values().flat_map(|it| &it.outcomes) {
            *outcomes.entry(outcome.clone()).or_default() += 1;
        }
        let settled_at =
            |it: &Story| Some(it.payment.due + it.times[Moment::PayerToldSettled as usize]?);
        let seconds = stories
            .values()
            .filter_map(settled_at)
            .max()
            .map_or(1.0, |last| (last - start).as_secs_f64());
        let quantiles = |moment: Moment| {
            let mut times =
                Latencies::from_iter(stories.values().filter_map(|it| it.times[moment as usize]));
            let [p50, p99, max] = [0.5, 0.99, 1.0]
                .map(|share| times.quantile(share).unwrap_or_default().as_micros() as f64 / 1e3);
            Quantiles { p50, p99, max }
        };
        Self {
            payments: stories.len(),
            settled_per_s: (count(Story::has_settled) as f64 / seconds).round() as u64,
            outcomes,
            returns: count(Story::is_returned),
            stand_ins: count(|it| it.stand_ins > 0),
            recalls: count(|it| it.has_answer_arrived),
            ms: MOMENTS.into_iter().map(|(name, moment)| (name, quantiles(moment))).collect(),
            violations: violations.len(),
            first_violations: violations.into_iter().take(VIOLATIONS_SHOWN).collect(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payments, settled_per_s, returns, stand_ins, recalls, violations, .. } = self;
        writeln!(out, "{payments} payments, of which {settled_per_s} settled each second")?;
        self.outcomes
            .iter()
            .try_for_each(|(outcome, count)| writeln!(out, "  {outcome:<10} {count:>8}"))?;
        writeln!(
            out,
            "{returns} returns, {stand_ins} of them by a stand-in, and {recalls} answered recalls"
        )?;
        writeln!(out, "{:<24} {:>8} {:>8} {:>8}", "ms until", "p50", "p99", "max")?;
        for (name, _) in MOMENTS {
            let Quantiles { p50, p99, max } = self.ms[name];
            writeln!(out, "  {:<22} {p50:>8.1} {p99:>8.1} {max:>8.1}", name.replace('_', " "))?;
        }
        writeln!(out, "{violations} violations")?;
        self.first_violations.iter().try_for_each(|it| writeln!(out, "  {it}"))
    }
}
