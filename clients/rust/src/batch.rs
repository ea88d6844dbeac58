//! Submits a batch of transfers, and resends those that have no final answer.
//!
//! What is resent keeps its order. A node never lets a transfer of an ordered batch overtake an
//! earlier one, so the order holds even while earlier attempts are still in flight.
//!
//! A node stops an ordered batch at a refusal that may change, since another attempt could
//! settle that transfer later. It sees only 1,000 transfers at a time, so the client holds back the
//! rest.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use model::PaymentStep;
use service::{Batch, Call, Finality, PaymentCall, RETRY_AFTER, Reply, RetryReason};
use tokio::time::sleep;
use wire::BATCH_MAX;

use crate::doubts::Intent;
use crate::{
    BalanceAnswer, CallError, Client, LedgerChanged, NoAnswer, PaymentAnswer, TransferAnswer,
    call_each,
};

const LOOKUPS_IN_FLIGHT: usize = 100;
const HELD_BACK: &str =
    "it is held back, because an earlier transfer of its ordered batch has an unknown outcome";

impl Client {
    /// Submits a batch of any length, and returns a result for each transfer, in order.
    ///
    /// The transfers are sent 1,000 at a time, and retried under the same IDs until they have final
    /// answers. The client's deadline runs from the last time that any of them got one. After a
    /// [`NoAnswer`], send those transfers again in the same order. An ordered batch stops at the
    /// first of them, and at a refusal that may change, such as a debit account that is not open.
    pub async fn transfer_batch(
        &self,
        batch: &Batch,
    ) -> Result<Vec<Result<TransferAnswer, NoAnswer>>, LedgerChanged> {
        self.send_batch(batch, Call::Batch, |_, reply| TransferAnswer::of(reply)).await
    }

    /// `answer_of` returns `None` for a reply that is not final.
    pub(crate) async fn send_batch<T: Copy + Into<PaymentStep>, A: Copy + Into<Reply>>(
        &self,
        batch: &Batch<T>,
        call_of: fn(Batch<T>) -> Call,
        answer_of: fn(T, Reply) -> Option<A>,
    ) -> Result<Vec<Result<A, NoAnswer>>, LedgerChanged> {
        let client = self.pinned();
        let mut answers = vec![None; batch.transfers.len()];
        let mut first = 0;
        let rest = loop {
            let open = (first..answers.len()).filter(|&it| answers[it].is_none());
            let open: Vec<_> = open.take(BATCH_MAX).collect();
            let Some(&next) = open.first() else {
                return Ok(fit_to_resend(answers, batch.ordered));
            };
            first = next;
            let part: Vec<_> = open.iter().map(|&index| batch.transfers[index]).collect();
            let call = call_of(Batch { transfers: part.clone(), ordered: batch.ordered });
            let replies = match client
                .retry_until_answered(call, |it| progress(it, &part, answer_of))
                .await
            {
                Ok(replies) => replies,
                Err(CallError::LedgerChanged(change)) => return Err(change),
                // The later parts may pay other members.
                Err(CallError::NoAnswer(error)) if error.is_paused && !batch.ordered => {
                    open.iter().for_each(|&index| answers[index] = Some(Err(error.clone())));
                    continue;
                }
                Err(CallError::NoAnswer(error)) => break Err(error),
            };
            let is_limited = replies.contains(&Reply::Retry(RetryReason::RateLimited));
            let conclude =
                |(&index, reply)| client.conclude(batch.transfers[index], reply, answer_of);
            let concluded = try_join_all(open.iter().zip(replies).map(conclude)).await?;
            for (&index, answer) in open.iter().zip(concluded) {
                answers[index] = answer;
            }
            if batch.ordered && answers[first..].iter().any(Option::is_none) {
                let answered = |&at: &usize| Some((&batch.transfers[at], answers[at].as_ref()?));
                let part: Vec<_> = open.iter().filter_map(answered).collect();
                if let Some(rest) = client.obstacle(part).await? {
                    break rest;
                }
            }
            if is_limited {
                sleep(RETRY_AFTER).await;
            }
        };
        let open = (first..answers.len()).filter(|&at| answers[at].is_none()).collect::<Vec<_>>();
        let rest = match rest {
            Ok(_) => {
                client
                    .stopped_of(open.iter().map(|&at| batch.transfers[at]).collect(), answer_of)
                    .await?
            }
            Err(error) => vec![Err(error); open.len()],
        };
        open.into_iter().zip(rest).for_each(|(at, answer)| answers[at] = Some(answer));
        Ok(fit_to_resend(answers, batch.ordered))
    }

    /// Takes the results of one part of an ordered batch. If the later transfers must not be sent,
    /// returns the result for them. A caller needs this only if it splits a batch itself.
    pub async fn obstacle<'a, T: Copy + Into<PaymentStep> + 'a, A: Copy + Into<Reply> + 'a>(
        &self,
        part: impl IntoIterator<Item = (&'a T, &'a Result<A, NoAnswer>)>,
    ) -> Result<Option<Result<TransferAnswer, NoAnswer>>, LedgerChanged> {
        let (mut forbidden, mut is_stopped) = (BTreeSet::new(), false);
        for (&transfer, answer) in part {
            match answer.as_ref().map(|&answer| answer.into()) {
                Ok(Reply::Forbidden) => _ = forbidden.insert(transfer.into().payment.debit),
                Ok(reply) => is_stopped |= reply.finality() == Finality::MayChange,
                Err(_) => {
                    let last = HELD_BACK.into();
                    return Ok(Some(Err(NoAnswer {
                        deadline: self.deadline,
                        last,
                        is_paused: false,
                    })));
                }
            }
        }
        // A node of an earlier release does not tell another member's account from one that is not open.
        while !is_stopped && let Some(debit) = forbidden.pop_first() {
            match self.balance(debit).await {
                Ok(answer) => is_stopped = answer != BalanceAnswer::Forbidden,
                Err(CallError::NoAnswer(error)) => return Ok(Some(Err(error))),
                Err(CallError::LedgerChanged(change)) => return Err(change),
            }
        }
        Ok(is_stopped.then_some(Ok(TransferAnswer::BatchStopped)))
    }

    /// Returns the results for transfers that [`Self::obstacle`] has stopped, and starts none of them. One
    /// whose ID is already used gets the answer that is stored.
    pub async fn stopped(
        &self,
        transfers: Vec<PaymentStep>,
    ) -> Result<Vec<Result<PaymentAnswer, NoAnswer>>, LedgerChanged> {
        self.stopped_of(transfers, PaymentAnswer::of_first).await
    }

    async fn stopped_of<T: Copy + Into<PaymentStep>, A: Copy + Into<Reply>>(
        &self,
        transfers: Vec<T>,
        answer_of: fn(T, Reply) -> Option<A>,
    ) -> Result<Vec<Result<A, NoAnswer>>, LedgerChanged> {
        let answer = async |item: T| {
            let step = item.into();
            if self.call(Call::Lookup(step.payment.id)).await? != Reply::UnknownTransfer {
                let replay = PaymentCall::Begin(step).into();
                return self.retry_until_final(replay, |it| answer_of(item, it)).await;
            }
            self.confirm(Intent::of_first(step), &Reply::BatchStopped).await?;
            Ok(answer_of(item, Reply::BatchStopped).expect("it is an answer"))
        };
        let (len, mut results) = (transfers.len(), Vec::new());
        for answer in call_each(transfers, LOOKUPS_IN_FLIGHT, answer).await {
            match answer {
                Ok(answer) => results.push(Ok(answer)),
                Err(CallError::NoAnswer(error)) => {
                    results.resize(len, Err(error));
                    break;
                }
                Err(CallError::LedgerChanged(change)) => return Err(change),
            }
        }
        Ok(results)
    }

    /// Returns the result of one transfer of a batch, or `None` if it must be sent again.
    async fn conclude<T: Copy + Into<PaymentStep>, A: Copy + Into<Reply>>(
        &self,
        item: T,
        reply: Reply,
        answer_of: fn(T, Reply) -> Option<A>,
    ) -> Result<Option<Result<A, NoAnswer>>, LedgerChanged> {
        let intent = Intent::of_first(item);
        if reply.finality() == Finality::InDoubt {
            self.doubts.open(&[intent]);
            self.note_lost_answers(1);
        }
        if let Reply::Retry(reason) = reply
            && reason.is_pause()
        {
            return Ok(Some(Err(NoAnswer::paused(reason))));
        }
        let Some(answer) = answer_of(item, reply.clone()) else { return Ok(None) };
        match self.confirm(intent, &reply).await {
            Ok(()) => Ok(Some(Ok(answer))),
            Err(CallError::NoAnswer(unknown)) => Ok(Some(Err(unknown))),
            Err(CallError::LedgerChanged(change)) => Err(change),
        }
    }
}

/// Returns a batch's results, such that sending those without an answer again keeps their order.
///
/// If an ordered batch has stopped at a refusal, and a later transfer has no answer, that one would be sent
/// again alone, and overtake the refused one. So the refused and the stopped transfers get no answer either.
fn fit_to_resend<A: Copy + Into<Reply>>(
    answers: Vec<Option<Result<A, NoAnswer>>>,
    is_ordered: bool,
) -> Vec<Result<A, NoAnswer>> {
    let mut answers = Vec::from_iter(answers.into_iter().flatten());
    let stops = |it: &Result<A, _>| {
        it.as_ref().is_ok_and(|&it| it.into().finality() == Finality::MayChange)
    };
    let unknown = answers.iter().skip_while(|it| !stops(it)).find(|it| it.is_err()).cloned();
    if let Some(unknown) = unknown.filter(|_| is_ordered) {
        answers.iter_mut().filter(|it| stops(it)).for_each(|it| *it = unknown.clone());
    }
    answers
}

/// Accepts a reply to these transfers, if it has a final answer for at least one of them.
fn progress<T: Copy, A>(
    reply: Reply,
    part: &[T],
    answer_of: fn(T, Reply) -> Option<A>,
) -> Option<Vec<Reply>> {
    let Reply::Batch(replies) = reply else { return None };
    let is_final = |(&item, reply): (&T, &Reply)| answer_of(item, reply.clone()).is_some();
    (replies.len() == part.len() && part.iter().zip(&replies).any(is_final)).then_some(replies)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_transfer_behind_a_refusal_is_left_to_be_resent_without_it() {
        let unknown = || Err(NoAnswer::paused(RetryReason::DebitPaused));
        let are_answered = |answers: Vec<Result<TransferAnswer, NoAnswer>>, is_ordered| {
            let results = fit_to_resend(answers.into_iter().map(Some).collect(), is_ordered);
            Vec::from_iter(results.iter().map(Result::is_ok))
        };
        let (used, stopped) =
            (|| Ok(TransferAnswer::Conflict), || Ok(TransferAnswer::BatchStopped));
        assert_eq!(are_answered(vec![stopped(), used(), stopped()], true), [true; 3]);
        assert_eq!(are_answered(vec![stopped(), used(), unknown()], true), [false, true, false]);
        assert_eq!(are_answered(vec![stopped(), used(), unknown()], false), [true, true, false]);
    }
}
