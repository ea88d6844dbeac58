//! Checks settlement times. An ID has one time wherever it is shown, and a transfer that was first
//! sent after another's time had been shown has no earlier time.
//!
//! Settlement times are compared only with each other, never with the recorder's clock, because the
//! promise holds however wrong the cluster's clocks are.

use model::{Timestamp, TransferId};
use uuid::Uuid;

use super::ids::Told;
use super::queries::IdHistory;
use crate::{Found, Promise, Time, Verdict};

/// For each settlement time, the two transfers that can show it to be out of order.
#[derive(Debug, Default)]
pub(super) struct Times(foldhash::HashMap<Timestamp, Extremes>);

#[derive(Clone, Copy, Debug)]
struct Extremes {
    first_shown: (Time, TransferId),
    last_sent: (Time, TransferId),
}

impl Times {
    /// Checks that the ID has one time, and keeps what [`Self::judge_order`] needs.
    pub fn judge_id(&mut self, id: TransferId, history: &IdHistory, verdict: &mut Verdict) {
        let answers = history.submissions.iter().filter_map(|it| match it.told {
            Told::Decided { time, .. } => Some((it.answered, time, "an answer")),
            _ => None,
        });
        let lookups = history.lookups.iter().filter_map(|it| match it.found {
            Found::Decision(decision) => Some((it.answered, decision.time, "a lookup")),
            _ => None,
        });
        let postings =
            history.seen_postings.iter().map(|it| (it.seen, it.posting.time, "a posting"));
        let mut sightings = answers.chain(lookups).chain(postings);
        let Some((shown, time, source)) = sightings.clone().min() else { return };
        verdict.checked.times_compared += sightings.clone().count() as u64 - 1;
        if let Some((other_shown, other, other_source)) = sightings.find(|it| it.1 != time) {
            let (id, time, other) = (Uuid::from_u128(id.0), time.0, other.0);
            let explanation = format_args!(
                "{id} had the settlement time {time} in {source} at {shown}, and {other} in \
                 {other_source} at {other_shown}"
            );
            return verdict.report(Promise::Times, explanation);
        }
        let Some(sent) = history.submissions.first().map(|it| it.sent) else { return };
        self.enter(id, time, sent, shown);
    }

    /// The latest settlement time that had been shown by `time`.
    pub fn latest_shown_by(&self, time: Time) -> Option<Timestamp> {
        self.0.iter().filter(|(_, it)| it.first_shown.0 <= time).map(|(&shown, _)| shown).max()
    }

    /// Keeps a settlement time that was first shown at `shown`, for a call first sent at `sent`.
    pub fn enter(&mut self, id: TransferId, time: Timestamp, sent: Time, shown: Time) {
        let own = Extremes { first_shown: (shown, id), last_sent: (sent, id) };
        let extremes = self.0.entry(time).or_insert(own);
        extremes.first_shown = extremes.first_shown.min(own.first_shown);
        extremes.last_sent = extremes.last_sent.max(own.last_sent);
    }

    pub fn judge_order(self, verdict: &mut Verdict) {
        let mut times: Vec<_> = self.0.into_iter().collect();
        times.sort_unstable_by_key(|&(time, _)| time);
        verdict.checked.times_ordered = times.len() as u64;
        // Of all transfers with a later time than the current one, the one that was shown first.
        let mut first_of_later = None;
        for (time, Extremes { first_shown, last_sent: (sent, id) }) in times.into_iter().rev() {
            if let Some(((shown, TransferId(other)), Timestamp(later))) = first_of_later
                && shown < sent
            {
                let (id, other, time) = (Uuid::from_u128(id.0), Uuid::from_u128(other), time.0);
                let explanation = format_args!(
                    "{id} was first sent at {sent} and has the settlement time {time}, though \
                     {other} was known at {shown} to have the later time {later}"
                );
                verdict.report(Promise::Times, explanation);
            }
            first_of_later = first_of_later.into_iter().chain([(first_shown, time)]).min();
        }
    }
}
