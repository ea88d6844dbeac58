//! Checks cut-offs. Each must add up to zero, never change, and describe one instant between its
//! request and its answer.
//!
//! To check the instant, each member's position must include all its legs that were acknowledged
//! before the request, and none that was first sent after the answer. The position must also equal
//! the sum of the member's feed up to that cut-off. Both checks need a history that has all of the
//! member's legs.

use std::collections::BTreeMap;

use model::{Cutoff, CutoffNumber, MemberId};
use service::Caller;

use super::settings::Span;
use super::timeline::Leg;
use crate::{AdminAnswer, AdminAttempt, AdminRequest, Page, Promise, Time, Verdict};

#[derive(Debug, Default)]
pub(super) struct Cutoffs(BTreeMap<CutoffNumber, (Cutoff, Span)>);

/// The least and the most that each member can have gained by each cut-off.
#[derive(Debug)]
pub(super) struct Gains {
    cutoffs: Vec<(Cutoff, Span)>,
    /// For each member, how its lower and upper bounds change at each cut-off. The last element is
    /// for the legs that are in no cut-off.
    steps: BTreeMap<MemberId, Vec<(i128, i128)>>,
}

/// For each member, the sum of its feed in each cut-off period, and the last cut-off through which
/// the feed is complete.
#[derive(Debug, Default)]
pub(super) struct FeedSums(BTreeMap<MemberId, (BTreeMap<CutoffNumber, i128>, CutoffNumber)>);

impl FeedSums {
    pub fn record(&mut self, page: &Page) {
        let (sums, complete_through) = self.0.entry(page.member).or_default();
        page.postings
            .iter()
            .for_each(|it| *sums.entry(it.cutoff).or_default() += i128::from(it.change));
        *complete_through = page.complete_through.max(*complete_through);
    }

    fn through(&self, member: MemberId, cutoff: CutoffNumber) -> Option<i128> {
        let (sums, _) =
            self.0.get(&member).filter(|(_, complete_through)| *complete_through >= cutoff)?;
        Some(sums.range(..=cutoff).map(|(_, sum)| sum).sum())
    }
}

impl Cutoffs {
    pub fn taken(&mut self, cutoff: &Cutoff, span: Span, verdict: &mut Verdict) {
        verdict.checked.cutoffs += 1;
        let members: i128 =
            cutoff.positions.values().map(|it| it.balance).fold(0, i128::saturating_add);
        let (number, total) = (cutoff.number, cutoff.total);
        if total != 0 || cutoff.issuer.and_then(i128::checked_neg) != Some(members) {
            let explanation = format_args!(
                "cut-off {number} has a total of {total}, with {members} for the members and {:?} for the issuer",
                cutoff.issuer
            );
            verdict.report(Promise::Cutoffs, explanation);
        }
        if self.0.insert(number, (cutoff.clone(), span)).is_some() {
            verdict.report(
                Promise::Cutoffs,
                format_args!("two operations were given cut-off {number}"),
            );
        }
    }

    /// Checks the answer to a request for a cut-off. Call it after `taken` has been called for
    /// every cut-off.
    pub fn judge_fetch(&self, attempt: &AdminAttempt, verdict: &mut Verdict) {
        let (AdminRequest::Fetch(asked), Some((at, answer))) = (attempt.request, &attempt.answer)
        else {
            return;
        };
        let known = self
            .0
            .iter()
            .rev()
            .find(|(_, (_, span))| span.to < attempt.sent)
            .map(|(&number, _)| number);
        let is_right = match answer {
            AdminAnswer::Cutoff(shown) => {
                let visible = |cutoff: &Cutoff| match attempt.caller {
                    Caller::Member(member) => cutoff.as_shown_to(member),
                    Caller::Operator => cutoff.clone(),
                };
                let original = self.0.get(&shown.number).map_or(shown, |(original, _)| original);
                asked.map_or(Some(shown.number) >= known, |asked| asked == shown.number)
                    && *shown == visible(original)
            }
            _ => known < asked.or(Some(CutoffNumber(1))),
        };
        verdict.checked.cutoffs_fetched += 1;
        if !is_right {
            let caller = crate::event::name(attempt.caller);
            verdict.report(
                Promise::Cutoffs,
                format_args!("{caller} fetched cut-off {asked:?} at {at}, and got {answer:?}"),
            );
        }
    }

    /// Checks the order of the cut-offs, and returns empty bounds for them. Each cut-off happens
    /// after all those with lower numbers, which narrows the time in which it can have happened.
    pub fn into_gains(self, is_whole_ledger: bool, verdict: &mut Verdict) -> Gains {
        let mut cutoffs: Vec<_> = self.0.into_values().collect();
        let (mut from, mut to) = (Time(0), Time::NEVER);
        for (cutoff, span) in &mut cutoffs {
            from = from.max(span.from);
            span.from = from;
            if from > span.to {
                let explanation = format_args!(
                    "cut-off {} was answered before an earlier one was asked for",
                    cutoff.number
                );
                verdict.report(Promise::Cutoffs, explanation);
            }
        }
        for (_, span) in cutoffs.iter_mut().rev() {
            to = to.min(span.to);
            span.to = to;
        }
        cutoffs.retain(|_| is_whole_ledger);
        Gains { cutoffs, steps: BTreeMap::new() }
    }
}

impl Gains {
    pub fn enter(&mut self, member: MemberId, legs: &[Leg]) {
        if self.cutoffs.is_empty() {
            return;
        }
        let steps =
            self.steps.entry(member).or_insert_with(|| vec![(0, 0); self.cutoffs.len() + 1]);
        for leg in legs {
            let may_be_in = self.cutoffs.partition_point(|(_, span)| span.to < leg.sent);
            let must_be_in =
                self.cutoffs.partition_point(|(_, span)| span.from <= leg.acknowledged);
            let (least, most) =
                if leg.change < 0 { (may_be_in, must_be_in) } else { (must_be_in, may_be_in) };
            steps[least].0 += i128::from(leg.change);
            steps[most].1 += i128::from(leg.change);
        }
    }

    pub fn judge(self, feeds: &FeedSums, verdict: &mut Verdict) {
        let mut bounds = BTreeMap::<MemberId, (i128, i128)>::new();
        for (place, (cutoff, span)) in self.cutoffs.iter().enumerate() {
            for &member in self.steps.keys().chain(cutoff.positions.keys()) {
                bounds.entry(member).or_default();
            }
            for (member, (least, most)) in &mut bounds {
                let step = self.steps.get(member).map_or((0, 0), |steps| steps[place]);
                (*least, *most) = (*least + step.0, *most + step.1);
                let position = cutoff.positions.get(member).copied().unwrap_or_default();
                let gain = position.balance.saturating_sub(position.opening_balance);
                verdict.checked.positions += 1;
                let fed = feeds.through(*member, cutoff.number);
                verdict.checked.positions_exact += u64::from(least == most || fed.is_some());
                if let Some(fed) = fed.filter(|&fed| fed != gain) {
                    let explanation = format_args!(
                        "by cut-off {}, member {member} gained {gain}, but its feed adds up to {fed}",
                        cutoff.number
                    );
                    verdict.report(Promise::Cutoffs, explanation);
                }
                if !(*least..=*most).contains(&gain) {
                    let explanation = format_args!(
                        "by cut-off {}, taken {span}, member {member} gained {gain}, but its transfers allow only {least} to {most}",
                        cutoff.number
                    );
                    verdict.report(Promise::Cutoffs, explanation);
                }
            }
        }
    }
}
