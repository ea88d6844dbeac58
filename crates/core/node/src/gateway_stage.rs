//! The stage of a node that holds the clients' calls. It reads no ledger, so it runs beside the API, and the
//! thread that executes the epochs spends next to nothing on a call.

use std::collections::VecDeque;
use std::mem;

use ledger::{ArchiveOffset, CallRef, PartitionId, StepKey};
use service::{Call, Caller, Reply, RetryReason};

use crate::gateway::{FullQueues, Gateway, Outbox};
use crate::gateway_handover::{FromGateway, GatewayNews, GatewayOrder, GatewayView, ToGateway};
use crate::handover::{HAND_OVER_EVERY, Question, Round};
use crate::message::Response;
use crate::offer::Offer;
use crate::resumption::Service;
use crate::{CallId, CheckValue, Config, Effect, Input, Sealed, Time};

/// Returns an offset below which this node's archive of the partition lacks the key, if memory alone shows that.
/// It must not wait. The offset has the meaning of [`crate::disk::LookupResult::AbsentBelow`].
pub type RuleOut<'a> = &'a dyn Fn(PartitionId, StepKey) -> Option<ArchiveOffset>;

/// How often execution is told how far the feeds' readers have got.
const READERS_NOTED_EVERY: Time = Time::from_millis(100);

pub struct GatewayStage {
    config: Config,
    gateway: Gateway,
    outbox: Outbox,
    /// While replication has yet to take an input, those that came after it, with their times.
    deferred: Option<Vec<(Time, Input)>>,
    /// The calls that replication has been asked to answer, oldest first. Each has its time of arrival, and
    /// the reason that it gets if it becomes overdue.
    asked: VecDeque<(Time, CallId, RetryReason)>,
    /// Whether this gateway has itself found a proof of a loss, which the view may not show yet.
    has_proved_a_loss: bool,
    viewed_at: Time,
    ticked_at: Time,
    readers_noted_at: Time,
    /// What execution has handed over, and what waits for a poll by a recent view.
    responses: Vec<(CallRef, Response, CheckValue)>,
    news: Vec<GatewayNews>,
    /// The contents of the next batch.
    offers: Vec<(Sealed<Offer>, Sealed<ArchiveOffset>)>,
    orders: Vec<GatewayOrder>,
    /// The round of the calls that arrive now, and whether any has.
    round: Round,
    has_arrivals: bool,
    echo: Time,
    is_echo_awaited: bool,
    /// The `echo`, `has_calls` and `awaits_ticks` of the last batch.
    told: (Time, [bool; 2]),
}

impl GatewayStage {
    pub(crate) fn new(config: Config, incarnation: u64, view: GatewayView, now: Time) -> Self {
        Self {
            gateway: Gateway::new(&config, incarnation),
            outbox: Outbox::new(config.me, config.placement, view, now),
            deferred: None,
            asked: VecDeque::new(),
            has_proved_a_loss: false,
            viewed_at: now,
            ticked_at: now,
            readers_noted_at: now,
            responses: Vec::new(),
            news: Vec::new(),
            offers: Vec::new(),
            orders: Vec::new(),
            round: Round(1),
            has_arrivals: false,
            echo: now,
            is_echo_awaited: false,
            told: (now, [false; 2]),
            config,
        }
    }

    /// Takes an input that [is for the gateway](Input::is_for_the_gateway). Call [`Self::poll`] after any number of
    /// steps, to get their effects.
    pub fn step(&mut self, now: Time, input: Input) {
        self.outbox.now = now;
        match (input, &mut self.deferred) {
            (Input::Abandon(calls), _) => self.abandon(calls),
            (input, Some(deferred)) => deferred.push((now, input)),
            (Input::Call(id, caller, call, check), None) => self.call(id, caller, call, check),
            (input, None) => {
                self.orders.push(GatewayOrder::Input(input));
                self.deferred = Some(Vec::new());
            }
        }
    }

    /// Takes execution's next batch. A poll must follow.
    pub fn take(&mut self, now: Time, mut batch: ToGateway) {
        (self.outbox.now, self.echo, self.viewed_at) = (now, batch.made_at, batch.viewed_at);
        self.is_echo_awaited |= batch.awaits_echo;
        if let Some(view) = batch.view {
            let (before, view) = (mem::replace(&mut self.outbox.view, *view), &self.outbox.view);
            let has_changed =
                |it: &PartitionId| before.routes[it.index()] != view.routes[it.index()];
            let changed = Vec::from_iter(self.config.placement.all().filter(has_changed));
            self.gateway.leaders_changed(&changed, now);
        }
        self.gateway.follow(
            batch.confirmed,
            batch.commit_time,
            batch.witness_delay,
            &mut self.outbox,
        );
        match self.responses.is_empty() {
            true => self.responses = batch.responses,
            false => self.responses.append(&mut batch.responses),
        }
        self.news.append(&mut batch.items);
    }

    /// Runs one iteration. Appends the replies of that and of the steps before it, and returns the batch for
    /// execution, if there is one. The next is due with an input or a batch, or if it [is unfinished](Self::is_unfinished).
    pub fn poll(
        &mut self,
        now: Time,
        rule_out: RuleOut,
        effects: &mut Vec<Effect>,
    ) -> Option<FromGateway> {
        self.outbox.now = now;
        if !self.is_held_up() {
            self.iterate(rule_out);
            effects.append(&mut self.outbox.effects);
        }
        self.hand_over()
    }

    /// Whether the view was too old at the last poll, which then started and answered nothing. The
    /// routes may be from before a pause, in which the callers' certificates were revoked.
    pub fn is_held_up(&self) -> bool {
        self.outbox.now > self.viewed_at + self.config.tuning.stage_lead
    }

    /// Whether the last poll has left responses for the next, so that its thread can do other work in between.
    pub fn is_unfinished(&self) -> bool {
        !self.responses.is_empty() && !self.is_held_up()
    }

    /// Whether this site serves alone, so that each commit waits for the witness.
    pub fn serves_alone(&self) -> bool {
        !self.gateway.witness_delay().is_zero()
    }

    /// The calls that should be refused before they reach this stage, as of the last poll.
    pub fn full_queues(&mut self) -> FullQueues {
        self.gateway.full_queues(&self.config, self.outbox.now)
    }

    fn iterate(&mut self, rule_out: RuleOut) {
        self.follow_evidence();
        let len = self.responses.len().min(self.config.tuning.bounds.local_messages);
        for (origin, response, check) in self.responses.drain(..len) {
            if check == response.check_value(origin) {
                self.gateway.on_response(origin, response, &mut self.outbox);
            } else {
                // The machine that is at fault may be another, so this one does not halt.
                tracing::warn!("dropped a corrupt request or response; check the machines' memory");
            }
        }
        mem::take(&mut self.news).into_iter().for_each(|news| self.hear(news));
        // After a pause, execution may hand over a fresh view before it has had a tick.
        if self.outbox.now >= self.ticked_at + 2 * self.config.tuning.tick {
            self.gateway.keep_deadlines(&self.config, &mut self.outbox);
            self.refuse_overdue_deferred_calls();
        }
        self.refuse_overdue_questions();
        self.follow_evidence();
        self.gateway.start_waiting_calls(&self.config, &mut self.outbox);
        self.look_offers_up(rule_out);
        self.note_readers();
    }

    fn note_readers(&mut self) {
        let Outbox { readers, now, .. } = &mut self.outbox;
        if !readers.is_empty() && *now >= self.readers_noted_at + READERS_NOTED_EVERY {
            self.readers_noted_at = *now;
            self.orders.push(GatewayOrder::NoteReaders(mem::take(readers).into_iter().collect()));
        }
    }

    fn hear(&mut self, news: GatewayNews) {
        let Self { gateway, config, outbox, .. } = self;
        match news {
            GatewayNews::Tick(at) => {
                self.ticked_at = at;
                gateway.tick(at, config, outbox);
                self.refuse_overdue_deferred_calls();
            }
            GatewayNews::Reconnected(partitions) => gateway.note_lost(&partitions),
            GatewayNews::NearestChanged(partitions) => gateway.nearest_changed(&partitions, outbox),
            GatewayNews::Feeds(partition, news) => gateway.live_feeds.take(partition, news),
            GatewayNews::InputTaken => {
                let (now, deferred) = (outbox.now, self.deferred.take().into_iter().flatten());
                deferred.for_each(|(arrived, input)| self.step(arrived, input));
                self.outbox.now = now;
            }
            GatewayNews::Reply(call, reply) => {
                if let Some(index) = self.asked.iter().position(|&(_, it, _)| it == call) {
                    self.asked.remove(index);
                    outbox.effects.push(Effect::Reply(call, reply));
                }
            }
        }
    }

    /// Must be called before the gateway starts any call.
    fn follow_evidence(&mut self) {
        if let Some(proof) = self.outbox.proof.take() {
            self.has_proved_a_loss = true;
            self.orders.push(GatewayOrder::ProveLoss(proof));
        }
        self.orders.extend(self.outbox.followers.drain(..).map(GatewayOrder::HearFollower));
        let service =
            if self.has_proved_a_loss { Service::Stopped } else { self.outbox.view.service };
        self.gateway.set_service(service, &self.config, &mut self.outbox);
    }

    /// Searches the archives' indexes, so that execution has only its dedup windows to search. An offer that
    /// it would have to decline is declined here.
    fn look_offers_up(&mut self, rule_out: RuleOut) {
        let mut offers = mem::take(&mut self.outbox.offers);
        self.offers.reserve(offers.len());
        for offer in offers.drain(..) {
            let (&Offer { origin, ref asked, home, debit, .. }, view) =
                (&*offer, &self.outbox.view);
            let is_local = view.is_local[home.index()]
                && debit.map_or(!view.is_apart, |debit| view.is_local[debit.index()]);
            match is_local.then(|| rule_out(home, asked.key())).flatten() {
                Some(absent_below) => self.offers.push((offer, absent_below.into())),
                None => self.gateway.on_response(origin, Response::OfferDeclined, &mut self.outbox),
            }
        }
        self.outbox.offers = offers;
    }

    fn hand_over(&mut self) -> Option<FromGateway> {
        let has_calls =
            !self.gateway.is_idle() || self.deferred.as_ref().is_some_and(|it| !it.is_empty());
        let awaits_ticks = has_calls || self.gateway.live_feeds.awaits_a_tick();
        let state = [has_calls, awaits_ticks];
        let is_urgent = mem::take(&mut self.is_echo_awaited)
            || self.has_arrivals
            || !(self.offers.is_empty()
                && self.outbox.errands.is_empty()
                && self.orders.is_empty());
        if !is_urgent && state == self.told.1 && self.echo < self.told.0 + HAND_OVER_EVERY {
            return None;
        }
        let arrivals = mem::take(&mut self.has_arrivals).then_some(self.round);
        (self.round.0, self.told) = (self.round.0 + 1, (self.echo, state));
        Some(FromGateway {
            echo: self.echo,
            arrivals,
            has_calls,
            awaits_ticks,
            offers: mem::take(&mut self.offers),
            errands: mem::take(&mut self.outbox.errands),
            orders: mem::take(&mut self.orders),
            is_urgent,
        })
    }

    fn call(&mut self, id: CallId, caller: Caller, call: Call, check: CheckValue) {
        let view = &self.outbox.view;
        let reply = match call {
            // The gateway checks the other calls.
            Call::Status | Call::ChangeMachines(_) if !caller.may(call.operation()) => {
                Reply::Forbidden
            }
            Call::Status => return self.ask(id, Question::Status),
            Call::ChangeMachines(change) => return self.ask(id, Question::ChangeMachines(change)),
            _ if view.is_retired => Reply::Retry(RetryReason::Draining),
            _ if view.is_witness => Reply::Retry(RetryReason::Witness),
            // A drained node still serves backups, which would otherwise stay out of the audit log.
            _ if view.is_draining && !matches!(call, Call::Note(_)) => {
                Reply::Retry(RetryReason::Draining)
            }
            _ if CheckValue::of_call(&call) != check => {
                tracing::warn!("refused a corrupt call; check this machine's memory");
                Reply::Retry(RetryReason::OutcomeUnknown)
            }
            call => {
                let Self { gateway, config, outbox, round, has_arrivals, .. } = self;
                // Replication will give the round a ping that it sends after this.
                let round = || {
                    *has_arrivals = true;
                    *round
                };
                return gateway.call(id, caller, call, round, config, outbox);
            }
        };
        self.outbox.effects.push(Effect::reply(id, reply));
    }

    fn ask(&mut self, id: CallId, question: Question) {
        let reason = match question {
            // The liveness probe would take an unknown outcome for a node that needs a restart.
            Question::Status => RetryReason::Overloaded,
            Question::ChangeMachines(_) => RetryReason::OutcomeUnknown,
        };
        self.asked.push_back((self.outbox.now, id, reason));
        self.orders.push(GatewayOrder::Ask(id, question));
    }

    /// The way to replication and back may outlast a call, if the node pauses. The late answer is then dropped.
    fn refuse_overdue_questions(&mut self) {
        let (now, deadline) = (self.outbox.now, self.config.tuning.call_deadline);
        while let Some((_, id, reason)) = self.asked.pop_front_if(|it| now >= it.0 + deadline) {
            self.outbox.effects.push(Effect::reply(id, Reply::Retry(reason)));
        }
    }

    /// This is never deferred, because the next poll could start the calls.
    fn abandon(&mut self, mut calls: Vec<CallId>) {
        calls.sort_unstable_by_key(|call| call.0);
        let is_abandoned = |id: CallId, _| calls.binary_search_by_key(&id.0, |it| it.0).is_ok();
        self.refuse_deferred_calls(RetryReason::OutcomeUnknown, is_abandoned);
        self.gateway.abandon(&calls, &mut self.outbox);
    }

    /// The gateway has not seen these calls, so it cannot keep their deadline.
    fn refuse_overdue_deferred_calls(&mut self) {
        let (now, deadline) = (self.outbox.now, self.config.tuning.call_deadline);
        self.refuse_deferred_calls(RetryReason::Overloaded, |_, arrived| now >= arrived + deadline);
    }

    fn refuse_deferred_calls(&mut self, reason: RetryReason, test: impl Fn(CallId, Time) -> bool) {
        let Some(deferred) = &mut self.deferred else { return };
        deferred.retain(|(arrived, input)| match *input {
            Input::Call(id, ..) if test(id, *arrived) => {
                self.outbox.effects.push(Effect::reply(id, Reply::Retry(reason)));
                false
            }
            _ => true,
        });
    }
}
