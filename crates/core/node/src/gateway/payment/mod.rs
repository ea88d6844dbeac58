//! The gateway's steps for everything that moves or holds money: a chain of transfers or of payments' first
//! steps, or one later step. A single transfer is a chain of one.
//!
//! Two checks come before anything is logged:
//!
//! - The caller must own each debit account, or for a later step the payee's. An owner never changes, so the
//!   gateway can check this and the ledger need not know about callers. A transfer that is answered `forbidden`
//!   has left nothing behind that could settle later. Only the first account can be forbidden. The chain
//!   ends before any other that is in doubt, and the caller sends the rest as a new chain.
//! - If a key has been decided already, the stored decision is the answer, so a retry writes
//!   nothing.
//!
//! A member's single transfer or step is first *offered* to execution, which makes both checks and logs it if
//! they pass: see `crate::offer`. Otherwise the gateway asks the replicas, and sends all its requests at once, since
//! those may be on other machines.
//!
//! Invariant: nothing about an ID is revealed until the caller is permitted. Otherwise a member could learn the
//! outcome of another member's transfer.
//!
//! Invariant: a transfer is logged only if each one before it has a final answer, or is chained
//! before it in the same entry. No copy of a chain can therefore let a transfer overtake an earlier
//! one, however late or often that copy reaches the log.

mod derivation;
mod item;

use std::collections::BTreeMap;

use ledger::{AccountId, CallRef, Epoch, PartitionId, Placement, StepRequest, TransferId};
use serde::Serialize;
use service::{Caller, Reply, RetryReason};
use smallvec::SmallVec;

use self::derivation::{Derivation, Next, is_asked_for, reply_with};
use self::item::{Item, Progress};
use crate::Sealed;
use crate::gateway::Outbox;
use crate::message::{Finding, Query, Request, Response, StepFinding};
use crate::offer::{Asked, Offer, may_debit};

/// After a setback, a chain logs this many transfers for each that has been answered since.
const WINDOW_GROWTH: usize = 8;

/// A transfer of a chain that stayed undecided, and with it all that were logged behind it.
#[derive(Clone, Copy, Serialize)]
struct Setback {
    index: usize,
    /// Whether those debited several accounts. Their outcomes then depended on quotes from other partitions.
    was_mixed: bool,
}

/// It is sealed between two responses. Its lists are left out of that, or the work would grow with the square of a
/// chain's length. Their elements have check values of their own.
#[derive(Serialize)]
pub(super) struct PaymentTask {
    /// The transfers in their order. A single one is stored inline, and needs no allocation.
    #[serde(skip)]
    items: SmallVec<[Item; 1]>,
    /// The indexes of `items`, sorted by ID. A wrong one only makes a search fail.
    #[serde(skip)]
    by_id: SmallVec<[usize; 1]>,
    caller: Caller,
    offer: OfferStage,
    /// For a later step, how far its lookups have come, once they have begun.
    derivation: Option<Box<Derivation>>,
    /// Whether the caller may act for [`Self::account`].
    is_permitted: bool,
    /// The other debit accounts whose owners are not known yet, each with the index of its first transfer.
    #[serde(skip)]
    unchecked: BTreeMap<AccountId, Sealed<usize>>,
    /// Whether the chain has lost its end, because the caller may not own an account there, or an approval ends there.
    is_cut: bool,
    /// Whether any transfer has been sent to the log, where it can settle after the call has ended.
    has_logged: bool,
    /// The index of the first transfer that has no answer.
    first: usize,
    /// Every transfer before this index has an answer, or is ready to be logged.
    ready: usize,
    /// The transfers from this index on are held back until those before it have answers.
    end: usize,
    /// The last transfer that stayed undecided, if any has.
    setback: Option<Setback>,
    /// Whether those that are held back get `retry` instead, because no disk had time for a lookup.
    is_refused: bool,
    /// A lookup must see this epoch: a barrier's, or one in which a transfer of the call stayed undecided.
    fresh_after: Option<Epoch>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
enum OfferStage {
    Due,
    /// Nothing else has been sent, so any response is from execution.
    Open,
    Over,
}

impl PaymentTask {
    /// It takes a [`service::Chain`], or one later step.
    pub fn new(
        asked: impl IntoIterator<Item: Into<Asked>>,
        caller: Caller,
        placement: &Placement,
    ) -> Self {
        let items: SmallVec<[_; 1]> =
            asked.into_iter().map(|it| Item::new(it.into(), placement)).collect();
        let mut by_id: SmallVec<_> = (0..items.len()).collect();
        by_id.sort_unstable_by_key(|&index: &usize| items[index].id());
        let mut unchecked = BTreeMap::new();
        for (index, item) in items.iter().enumerate().skip(1) {
            if let Some(account) =
                item.asked.debit().filter(|&it| Some(it) != items[0].asked.debit())
            {
                unchecked.entry(account).or_insert_with(|| index.into());
            }
        }
        // An operator's commands need a mandate.
        let may_offer = caller != Caller::Operator && items.len() == 1;
        Self {
            end: items.len(),
            items,
            by_id,
            caller,
            offer: if may_offer { OfferStage::Due } else { OfferStage::Over },
            derivation: None,
            is_permitted: caller == Caller::Operator,
            unchecked,
            is_cut: false,
            has_logged: false,
            first: 0,
            ready: 0,
            is_refused: false,
            fresh_after: None,
            setback: None,
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// The number of legs of all its transfers.
    pub fn legs(&self) -> usize {
        self.items.iter().map(Item::legs).sum()
    }

    pub fn involves(&self, placement: &Placement, test: impl Fn(PartitionId) -> bool) -> bool {
        self.items[self.first..].iter().any(|it| it.involves(placement, &test))
    }

    /// The account that the caller must own: the first debit account, or a later step's payee's once that is known.
    fn account(&self) -> Option<AccountId> {
        self.items[0].asked.debit().or_else(|| self.derivation.as_ref()?.payee)
    }

    /// Sends the requests, for the first time or again.
    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        if std::mem::replace(&mut self.offer, OfferStage::Over) == OfferStage::Due {
            let item @ &Item { home, debit, .. } = &self.items[0];
            let asked = item.asked.clone();
            let offer = Offer { origin, caller: self.caller, asked, home, debit }.into();
            if item.is_intact() {
                (self.offer, self.has_logged) = (OfferStage::Open, true);
                return outbox.offers.push(offer);
            }
        }
        self.ask_for_owner(origin, outbox);
        for &account in self.unchecked.keys() {
            outbox.ask(outbox.placement.of_account(account), origin, Query::Account(account));
        }
        // A busy replica drops some lookups. If the transfers that are ready went on waiting for all
        // the others, a long chain could miss its deadline on every attempt, and achieve nothing.
        if self.ready > self.first && self.first_in_doubt(origin, outbox).is_none() {
            self.end = self.ready;
            return self.log(origin, outbox);
        }
        self.look_up(origin, outbox);
    }

    fn ask_for_owner(&self, origin: CallRef, outbox: &mut Outbox) {
        if let Some(account) = self.account().filter(|_| !self.is_permitted) {
            outbox.ask(outbox.placement.of_account(account), origin, Query::Owner(account));
        }
    }

    fn look_up(&mut self, origin: CallRef, outbox: &mut Outbox) {
        let after = self.fresh_after;
        for item in self.items[self.first..self.end].iter().filter(|it| it.is_awaited()) {
            let mut query = Query::Decision(item.id(), self.caller);
            if let Asked::FollowUp(id, follow_up) = item.asked {
                if !item.is_intact() {
                    return;
                }
                let new = || Derivation::new(id, follow_up).into();
                let derivation = self.derivation.get_or_insert_with(new);
                query = Query::Step(derivation.wanted(), self.caller);
                if derivation.needs_barrier && after.is_none() {
                    return outbox.read(item.home, origin, query);
                }
            }
            outbox.send_request(item.home, Request { origin, after, query });
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        let caller = self.caller;
        let was_offered = self.offer == OfferStage::Open && response.is_of_execution();
        if was_offered {
            (self.offer, self.is_permitted) = (OfferStage::Over, true);
        }
        match response {
            // Nothing else has been logged, since that takes responses, and those come after this one.
            Response::OfferDeclined => {
                self.has_logged = false;
                if self.offer == OfferStage::Open {
                    self.start(origin, outbox);
                }
                return None;
            }
            Response::Account(id, account) if Some(id) != self.account() => {
                let index = self.unchecked.remove(&id)?.open();
                if self.items[index].asked.debit() != Some(id)
                    || !may_debit(caller, account.map(|it| it.member))
                {
                    self.cut_at(index);
                }
            }
            Response::Owner(_) | Response::Account(..) if self.is_permitted => return None,
            // The replica may be behind. Only a linearizable read can show that the account does
            // not exist.
            Response::Owner(None) => {
                let account = self.account()?;
                outbox.read(outbox.placement.of_account(account), origin, Query::Account(account));
            }
            Response::Owner(owner) if may_debit(caller, owner) => self.is_permitted = true,
            Response::Account(_, account) if may_debit(caller, account.map(|it| it.member)) => {
                self.is_permitted = true
            }
            Response::Account(_, None) if self.derivation.is_none() => {
                return Some(self.refuse(Reply::DebitNotOpen));
            }
            Response::Owner(_) | Response::Account(..) => {
                return Some(self.refuse(Reply::Forbidden));
            }
            Response::Decided(_) | Response::Step(_) if self.items[0].debit.is_none() => {
                self.derive(*response.into_finding()?, was_offered, origin, outbox)?
            }
            Response::Decided(notice) => {
                let item = self.unanswered(notice.decision.transfer.id)?;
                item.progress = Progress::Answered(item.answer(notice, origin)).into();
            }
            Response::Step(found) => {
                let Finding::Decided(step, _) = &found.finding else { return None };
                let item = self.unanswered(found.key.id)?;
                item.progress = Progress::Answered(item.answer_by_step(step, origin)).into();
            }
            Response::Unused(id, absent_below) => {
                self.unanswered(id)?.progress = Progress::Unused(absent_below).into()
            }
            // A transfer that has been logged needs no lookup to get its answer.
            Response::Busy(id) if !self.has_logged => {
                let index = self.index_of(id)?;
                if index >= self.end || !self.items[index].is_awaited() {
                    return None;
                }
                (self.end, self.is_refused) = (index, true);
            }
            // The rest of the chain must not overtake it, so it ends here too.
            Response::Paused(id, side) => {
                self.unanswered(id)?;
                return Some(self.give_up(side.into()));
            }
            // Acting on each of an epoch's responses, or on a duplicate, would multiply the requests
            // in each round. The transfer was logged after the call arrived, so its epoch serves as a barrier's would.
            Response::Undecided(id, epoch) if Some(epoch) > self.fresh_after => {
                self.unanswered(id)?;
                self.fresh_after = Some(epoch);
                if let Some(derivation) = &mut self.derivation {
                    derivation.begin_again();
                    self.items[0].progress = Progress::Awaited.into();
                }
                // The first transfer must go alone. If the later ones went with it, they could take
                // the room in its credit account again, and it would stay undecided for ever. Alone,
                // it also gets its funds tested by its own partition, whatever other logs debit.
                let was_mixed = self.end_of_first_account() < self.end;
                self.setback = Some(Setback { index: self.first, was_mixed });
                self.end = self.first + 1;
                self.look_up(origin, outbox);
            }
            _ => return None,
        }
        if self.may_debit_all() { self.advance(origin, outbox) } else { None }
    }

    /// Takes what is known of one of a later step's keys. Returns `None` if that changes nothing.
    fn derive(
        &mut self,
        found: StepFinding,
        was_offered: bool,
        origin: CallRef,
        outbox: &mut Outbox,
    ) -> Option<()> {
        let item = self.unanswered(found.key.id)?;
        if let (true, Asked::FollowUp(_, follow_up), Finding::Decided(step, _)) =
            (was_offered, &item.asked, &found.finding)
        {
            match is_asked_for(*follow_up, &step.decision) {
                true => item.progress = Progress::Answered(reply_with(step, origin)).into(),
                false => self.look_up(origin, outbox),
            }
            return Some(());
        }
        let (knew_account, call) = (self.account().is_some(), (self.caller, origin));
        let next =
            self.derivation.as_mut()?.take(found, self.fresh_after, call, &outbox.placement)?;
        self.fresh_after = self.fresh_after.max(found.after);
        if !knew_account {
            self.ask_for_owner(origin, outbox);
        }
        self.items[0].progress = match next {
            Next::LookUp => Progress::Awaited,
            Next::Log(absent_below) => Progress::Unused(absent_below),
            Next::Answer(reply) => Progress::Answered(reply),
        }
        .into();
        self.look_up(origin, outbox);
        Some(())
    }

    /// Until a later step's account is known, there is nothing to log, and only a refusal to tell.
    fn may_debit_all(&self) -> bool {
        (self.is_permitted || self.account().is_none()) && self.unchecked.is_empty()
    }

    /// The indexes of the transfers that have no answer.
    pub fn unanswered_places(&self) -> Vec<usize> {
        (self.first..self.len()).filter(|&it| !self.items[it].is_answered()).collect()
    }

    /// Drops the transfers from this index on. None of them can take effect: either nothing has been
    /// logged, because an owner was unknown, or they were logged without the approval that they need.
    pub fn cut_at(&mut self, len: usize) {
        self.ready = self.ready.min(len);
        self.items.truncate(len);
        self.by_id.retain(|index| *index < len);
        self.unchecked.retain(|_, index| **index < len);
        (self.end, self.is_cut) = (len.min(self.end), true);
    }

    /// The reply if the first account is not the caller's. It says nothing of the other accounts.
    fn refuse(&self, refusal: Reply) -> Reply {
        let account = self.items[0].asked.debit();
        match self.items.iter().take_while(|it| it.asked.debit() == account).count() {
            len if len == self.len() && !self.is_cut => refusal,
            len => Reply::Batch(vec![refusal; len]),
        }
    }

    /// Returns the reply for a call that cannot finish. It keeps the answers that are final.
    pub fn give_up(&mut self, reason: RetryReason) -> Reply {
        if self.items.iter().any(Item::is_answered) && self.may_debit_all() {
            self.take_reply(reason)
        } else {
            Reply::Retry(reason)
        }
    }

    fn index_of(&self, id: TransferId) -> Option<usize> {
        let place = self.by_id.binary_search_by_key(&id, |&it| self.items[it].id()).ok()?;
        Some(self.by_id[place])
    }

    /// A corrupt transfer is left to time out, or it could be told of a conflict with itself.
    fn unanswered(&mut self, id: TransferId) -> Option<&mut Item> {
        let index = self.index_of(id)?;
        Some(&mut self.items[index]).filter(|item| !item.is_answered() && item.is_intact())
    }

    /// Takes the next step, if the responses so far allow one.
    fn advance(&mut self, origin: CallRef, outbox: &mut Outbox) -> Option<Reply> {
        while self.items.get(self.first).is_some_and(Item::is_answered) {
            self.first += 1;
        }
        if self.first == self.len() {
            return Some(self.take_reply(RetryReason::OutcomeUnknown));
        }
        while self.items.get(self.ready).is_some_and(|it| !it.is_awaited()) {
            self.ready += 1;
        }
        if self.first >= self.end {
            if self.is_refused {
                return Some(self.give_up(RetryReason::Overloaded));
            }
            self.end = self.end_of_next_part();
            self.look_up(origin, outbox);
        }
        if self.ready >= self.end {
            self.end = self.first_in_doubt(origin, outbox).map_or(self.end, |it| it.min(self.end));
            if self.end == self.first {
                return Some(self.give_up(RetryReason::ClocksInDoubt));
            }
            self.log(origin, outbox);
        }
        None
    }

    /// How much of the rest of the chain to log now.
    ///
    /// Whatever left one transfer undecided may do the same to each of the next. If all the rest were logged
    /// again every time, a chain of 1,000 could put half a million rows into the log. So after a setback the
    /// parts begin small, and grow with each success. Transfers from one account need no quotes, so they can
    /// go together if it was a quote that failed.
    fn end_of_next_part(&self) -> usize {
        let Some(Setback { index, was_mixed }) = self.setback else { return self.len() };
        let window_end = self.first + WINDOW_GROWTH * (self.first - index).max(1);
        let account_end = if was_mixed { self.end_of_first_account() } else { 0 };
        window_end.max(account_end).min(self.len())
    }

    /// The end of the unanswered transfers that debit the same account as the first of them.
    fn end_of_first_account(&self) -> usize {
        let rest = &self.items[self.first..];
        self.first + rest.iter().take_while(|it| it.asked.debit() == rest[0].asked.debit()).count()
    }

    /// The first step that is ready to be logged, and whose outcome depends on which clocks are right.
    fn first_in_doubt(&self, origin: CallRef, outbox: &Outbox) -> Option<usize> {
        let doubt = outbox.view.doubt?;
        if let Some(request) = self.derived_request(origin, &outbox.placement) {
            return doubt.concerns_request(&request).then_some(0);
        }
        (self.first..self.ready).find(|&index| {
            let Item { asked, progress, .. } = &self.items[index];
            matches!(**progress, Progress::Unused(_))
                && matches!(asked, Asked::Begin(step) if doubt.concerns(step, None))
        })
    }

    /// A later step's request, if it is ready to be logged.
    fn derived_request(&self, origin: CallRef, placement: &Placement) -> Option<StepRequest> {
        let derivation = self.derivation.as_ref()?;
        let Progress::Unused(absent_below) = *self.items[0].progress else { return None };
        derivation.request(absent_below, origin, placement).ok()
    }

    /// Logs the transfers that have no answer and are not held back, as one chain. If they debit
    /// several accounts, the first one's partition decides them all.
    fn log(&mut self, origin: CallRef, outbox: &mut Outbox) {
        self.ready = self.first;
        if let Some(request) = self.derived_request(origin, &outbox.placement) {
            let payers = outbox.placement.of_account(request.step.payment.debit);
            outbox.log(payers, request.into_command(false));
            (self.has_logged, self.items[0].progress) = (true, Progress::Awaited.into());
        }
        let (items, mut is_chained) = (&mut self.items[self.first..self.end], false);
        let Some(&Item { ref asked, debit: Some(log), .. }) = items.first() else { return };
        let is_mixed = items.iter().any(|it| it.asked.debit() != asked.debit());
        for item in items {
            if let Progress::Unused(absent_below) = *item.progress
                && let Some((command, check)) =
                    item.command(origin, absent_below, (is_mixed, is_chained))
            {
                outbox.log_checked(log, command, check);
                self.has_logged = true;
                (is_chained, item.progress) = (true, Progress::Awaited.into());
            }
        }
    }

    fn take_reply(&mut self, reason: RetryReason) -> Reply {
        let mut replies = self.items.drain(..).map(|item| match item.progress.open() {
            Progress::Answered(reply) => reply,
            _ => Reply::Retry(reason),
        });
        match replies.len() {
            1 if !self.is_cut => replies.next().expect("there is one reply"),
            _ => Reply::Batch(replies.collect()),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{ArchiveOffset, Transfer};

    use super::*;
    use crate::gateway::task::Task;

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_chain_whose_index_has_changed_while_it_waited_gives_no_reply() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let transfers = [1, 2].map(|id| Transfer::reservation(TransferId(id)));
        let mut task = Sealed::from(PaymentTask::new(transfers, Caller::Operator, &placement));
        task.corrupt().first ^= 1;
        Task::Payment(task).give_up(RetryReason::Overloaded);
    }

    /// It would be left out of the chain, and the second transfer would overtake it.
    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_chain_with_a_transfer_whose_stage_has_changed_is_not_logged() {
        let placement = Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let transfers = [1, 2].map(|id| Transfer::reservation(TransferId(id)));
        let mut task = PaymentTask::new(transfers, Caller::Operator, &placement);
        let outbox = &mut Outbox::for_tests(replication::NodeId(1));
        let unused = |id| Response::Unused(TransferId(id), ArchiveOffset(0));
        for response in [Response::Owner(None), unused(1)] {
            task.on_response(response, CallRef(0), outbox);
        }
        *task.items[0].progress.corrupt() = Progress::Awaited;
        task.on_response(unused(2), CallRef(0), outbox);
    }
}
