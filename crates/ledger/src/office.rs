//! The back office: how an operator's order goes through the partitions.
//!
//! ```text
//!  gateway --> the register's keeper --> each partition concerned --> the keeper --> the answer
//!              is the ID new?            a `change`, or a `cutoff`    the audit entry
//! ```
//!
//! All but the first step go over the channels. So an order is carried out exactly once, whoever fails, and
//! every partition sees the orders that concern it in the same order.

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::fence::Fenced;
use crate::register::Intake;
use crate::{
    AccountId, Action, Change, Deed, Epoch, Event, MemberId, Opening, OpeningResult, Order, OrderId, Origin,
    Partition, PartitionId, Position, Refusal, Register, Signature,
};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Note {
    Change(OrderId, Change),
    Changed(OrderId, Option<Refusal>),
    /// All that this partition sends from now on belongs to this epoch.
    Entered(PartitionId, Epoch),
    /// A partition's share of a cut-off is one of these for each member, and then the issuer's.
    Position(Epoch, MemberId, Position),
    Issuer(Epoch, i128),
    Opened {
        signature: Signature,
        count: u32,
        lowest: AccountId,
        highest: AccountId,
    },
}

impl Partition {
    /// It is empty unless this is [`Register::KEEPER`].
    pub fn register(&self) -> &Register {
        &self.state.register
    }

    /// The epoch in which a transfer would commit here now.
    pub fn epoch(&self) -> Epoch {
        self.state.positions.epoch()
    }

    /// Every posting of this epoch or an earlier one is below [`Self::archive_end`]. It is 0 at first.
    pub fn closed_epoch(&self) -> Epoch {
        self.state.positions.closed_epoch()
    }

    pub(crate) fn take_order(&mut self, origin: Origin, order: Order, events: &mut Vec<Event>) {
        let Order { id, action, .. } = order;
        let placement = self.state.post.placement;
        let account = if let Action::Change(change) = action { change.account() } else { None };
        let concerned =
            account.map_or_else(|| placement.all().collect(), |it| vec![placement.of_account(it)]);
        match (self.state.register.take(origin, order, concerned.len(), self.state.positions.epoch()), action)
        {
            (Intake::New, Action::CutOff) => self.begin_next_epoch(),
            (Intake::New, Action::Change(change)) => self.tell(concerned, Note::Change(id, change)),
            (Intake::Finished, _) => events.push(Event::Registered { id, tell: origin }),
            (Intake::Waits, _) => {}
        }
    }

    pub(crate) fn read_note(&mut self, note: Note, events: &mut Vec<Event>) {
        match note {
            Note::Change(id, change) => self.fence(Some(Fenced::Change(id, change))),
            Note::Changed(id, refusal) => self.count_report(id, refusal, events),
            Note::Entered(sender, epoch) => self.hear_of_epoch(sender, epoch),
            Note::Position(epoch, member, share) => self.state.register.add_position(epoch, member, share),
            Note::Issuer(epoch, share) => {
                let id = self.state.register.add_issuer(epoch, share);
                self.count_report(id, None, events);
            }
            Note::Opened { signature, count, lowest, highest } => {
                self.state.register.write(signature, Deed::Opened { count, lowest, highest });
            }
        }
    }

    /// Openings come by the million, so they go straight to their partitions, and the register hears afterwards.
    pub(crate) fn report_openings(
        &mut self,
        openings: &[Opening],
        results: &[OpeningResult],
        signature: Signature,
    ) {
        let opened = openings.iter().zip(results).filter(|(_, result)| **result == OpeningResult::Opened);
        let opened = opened.map(|(opening, _)| opening.account);
        if let Some((lowest, highest)) = opened.clone().min().zip(opened.clone().max()) {
            self.tell_keeper(Note::Opened { signature, count: opened.count() as u32, lowest, highest });
        }
    }

    fn count_report(&mut self, id: OrderId, refusal: Option<Refusal>, events: &mut Vec<Event>) {
        events.extend(self.state.register.report(id, refusal).map(|tell| Event::Registered { id, tell }));
    }

    fn begin_next_epoch(&mut self) {
        let epoch = self.state.positions.begin_next_epoch();
        self.tell(self.state.post.placement.all(), Note::Entered(self.id(), epoch));
    }

    fn hear_of_epoch(&mut self, sender: PartitionId, epoch: Epoch) {
        if epoch > self.state.positions.epoch() {
            self.begin_next_epoch();
        }
        if let Some(sums) = self.state.positions.hear(sender, epoch) {
            for (&member, &share) in &sums.members {
                self.tell_keeper(Note::Position(sums.epoch, member, share));
            }
            self.tell_keeper(Note::Issuer(sums.epoch, sums.issuer));
        }
    }

    fn tell(&mut self, partitions: impl IntoIterator<Item = PartitionId>, note: Note) {
        partitions.into_iter().for_each(|to| self.state.post.send_to(to, Message::Office(note)));
    }

    pub(crate) fn tell_keeper(&mut self, note: Note) {
        self.state.post.send(Message::Office(note));
    }
}
