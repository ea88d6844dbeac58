//! Execution's end of its exchange with the gateway: it takes that stage's batches, and makes its own.

use std::mem;

use ledger::{ArchiveOffset, MemberId, Rules, StepKey};
use replication::Location;

use super::ExecutionStage;
use crate::gateway_handover::{
    FromGateway, GatewayNews, GatewayOrder, GatewayView, ReaderPlace, ToGateway,
};
use crate::handover::{HAND_OVER_EVERY, Order, Round};
use crate::late_feeds::FeedWatch;
use crate::message::{FeedPlace, Query, Response};
use crate::offer::{Checks, Offer};
use crate::outbox::Staged;
use crate::resumption::Service;
use crate::{Sealed, Time};

#[derive(Default)]
pub(super) struct GatewayLink {
    /// The items of the next batch.
    pub news: Vec<GatewayNews>,
    /// What the gateway was last told, when, and when it was last woken.
    view: GatewayView,
    viewed_at: Time,
    confirmed: Round,
    handed_over_at: Time,
    woken_at: Time,
    /// What it has last said: see [`FromGateway`].
    echo: Time,
    pub has_calls: bool,
    awaits_ticks: bool,
}

impl ExecutionStage {
    /// Returns the view with which the gateway begins.
    pub(crate) fn link_gateway(&mut self) -> GatewayView {
        let (view, now) = (self.view_for_gateway(), self.outbox.now);
        self.gateway =
            GatewayLink { view, handed_over_at: now, echo: now, ..GatewayLink::default() };
        self.gateway.view.clone()
    }

    /// Takes the gateway's next batch. If it is urgent, a poll must follow.
    pub fn take_from_gateway(&mut self, now: Time, batch: FromGateway) {
        self.outbox.now = now;
        (self.gateway.echo, self.gateway.has_calls) = (batch.echo, batch.has_calls);
        self.gateway.awaits_ticks = batch.awaits_ticks;
        batch.arrivals.into_iter().for_each(|round| self.replicator.note_arrivals(round));
        for order in batch.orders {
            match order {
                GatewayOrder::Ask(call, it) => self.replicator.order(Order::Ask(call, it)),
                GatewayOrder::ProveLoss(proof) => self.prove_loss(proof),
                GatewayOrder::HearFollower(member) => self.resumption.hear_follower(member, now),
                GatewayOrder::NoteReaders(readers) => self.announce_readers(readers),
                GatewayOrder::Input(input) => self.replicator.order(Order::Input(input)),
            }
        }
        self.take_offers(&batch.offers);
        batch.errands.into_iter().for_each(|errand| self.outbox.run(errand));
    }

    /// An older release cannot read the report. And without the others' reports, this node would take
    /// a replay for a member's only feed. So no hold is refused until the ledger has switched.
    fn announce_readers(&mut self, readers: Vec<(MemberId, ReaderPlace)>) {
        if self.known_rules() < Some(Rules::V10) {
            return;
        }
        let now = self.ledger_time();
        let place = |reader| match reader {
            ReaderPlace::Current => FeedPlace { reached: now, lag_ms: 0 },
            ReaderPlace::Behind { oldest, is_prompt } => {
                let lag_ms = if is_prompt { now.0.saturating_sub(oldest.0) } else { 0 };
                FeedPlace { reached: oldest, lag_ms }
            }
        };
        let places = readers.into_iter().map(|(member, reader)| (member, place(reader))).collect();
        FeedWatch::announce(places, self.replicator.topology(), &mut self.outbox);
    }

    /// Returns the batch for the gateway, if there is one. Call it after each poll that has not halted.
    pub fn hand_over_to_gateway(&mut self) -> Option<ToGateway> {
        if self.is_held_up() {
            return None;
        }
        if self.is_deaf() {
            self.outbox.responses.clear();
        }
        let (view, now) = (self.view_for_gateway(), self.outbox.now);
        let Self { gateway: link, replicator, outbox, config, .. } = self;
        let (is_new, confirmed) = (view != link.view, replicator.confirmed_round());
        let is_awaited = is_new
            || !outbox.responses.is_empty()
            || link.has_calls && confirmed != link.confirmed
            || !link.news.iter().all(GatewayNews::can_wait);
        let is_old = replicator.made_at() >= link.viewed_at + 2 * HAND_OVER_EVERY;
        if !is_awaited && !is_old && link.news.is_empty() {
            return None;
        }
        let lead = config.tuning.gateway_lead();
        let awaits_echo = now > link.echo + lead / 2;
        // While calls come and go, the ticks ride along with the responses.
        let sleep_max = if link.awaits_ticks { config.tuning.tick } else { lead / 4 };
        let is_urgent = is_awaited || awaits_echo || now >= link.woken_at + sleep_max;
        (link.confirmed, link.viewed_at, link.handed_over_at) =
            (confirmed, replicator.made_at(), now);
        if is_urgent {
            link.woken_at = now;
        }
        if is_new {
            link.view.clone_from(&view);
        }
        Some(ToGateway {
            made_at: now,
            viewed_at: replicator.made_at(),
            view: is_new.then(|| view.into()),
            confirmed,
            commit_time: replicator.commit_time(),
            witness_delay: replicator.witness_delay().unwrap_or_default(),
            responses: mem::take(&mut outbox.responses),
            items: mem::take(&mut link.news),
            awaits_echo,
            is_urgent,
        })
    }

    /// A node whose gateway hangs would otherwise look healthy to its peers, and its queue would grow without end.
    pub(super) fn awaits_the_gateway(&self) -> bool {
        self.gateway.handed_over_at > self.gateway.echo + self.config.tuning.gateway_lead()
    }

    fn view_for_gateway(&self) -> GatewayView {
        let Self { replicator, outbox, .. } = self;
        GatewayView {
            incarnation: replicator.incarnation(),
            routes: outbox.routes.as_slice().into(),
            is_local: outbox.nearest.iter().map(|&it| it == Some(outbox.me)).collect(),
            service: self.service(),
            doubt: outbox.doubt,
            late_feeds: self.feed_watch.late().cloned(),
            is_apart: outbox.is_apart,
            is_out_of_space: outbox.is_out_of_space,
            is_isolated: replicator.is_isolated(),
            is_draining: replicator.is_draining(),
            is_retired: replicator.is_retired(),
            is_witness: replicator.topology().location(outbox.me) == Location::Witness,
        }
    }

    fn take_offers(&mut self, offers: &[(Sealed<Offer>, Sealed<ArchiveOffset>)]) {
        if offers.len() > 1 {
            self.prefetch(offers.iter().flat_map(|(offer, _)| {
                let Offer { caller, ref asked, home, debit, .. } = *offer.unchecked();
                let (key, account) = (asked.key(), asked.debit());
                let other = match debit.zip(account) {
                    Some((debit, account)) => (debit, Query::Owner(account)),
                    None => (home, Query::Step(StepKey::first(key.id), caller)),
                };
                [(home, Query::Step(key, caller)), other]
            }));
        }
        let is_open =
            self.service() == Service::Full && !self.outbox.is_out_of_space && !self.is_deaf();
        let Self { replicas, config, outbox, feed_watch, .. } = self;
        let ledgers = |partition| Some(replicas.get(&partition)?.ledger());
        let checks = Checks { ledgers, placement: &config.placement, doubt: outbox.doubt };
        for (offer, absent_below) in offers {
            let command =
                is_open.then(|| checks.command(offer.unchecked(), *absent_below.unchecked()));
            let staged = command.flatten().map(|(log, command)| Staged::new(log, command));
            let objection = staged
                .as_ref()
                .zip(feed_watch.late())
                .and_then(|(staged, late)| checks.objection(&staged.command, late));
            // The seals are checked only now that the command has a check value of its own.
            let (origin, _) = (offer.origin, absent_below.open());
            match (staged, objection) {
                (Some(staged), None) => outbox.log_together([staged]),
                (_, response) => {
                    outbox.respond(origin, response.unwrap_or(Response::OfferDeclined))
                }
            }
        }
    }
}
