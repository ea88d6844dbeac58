//! How an admin operation, which is a change or a cut-off, travels through the partitions.
//!
//! ```text
//!  gateway --> admin partition --> each partition concerned --> admin partition --> answer
//!              is the ID new?      a `change` or a `cutoff`     writes the audit log
//! ```
//!
//! Every step between partitions goes over a channel. An operation is therefore carried out exactly
//! once, whichever nodes fail, and all partitions see the operations that concern them in the same
//! order.

pub(crate) mod admin_op;
pub(crate) mod audit_log;
pub(crate) mod change;
pub(crate) mod cutoff;
pub(crate) mod operator;

use serde::{Deserialize, Serialize};

use crate::admin::audit_log::Intake;
use crate::command::Message;
use crate::commit::barrier::BarrierAction;
use crate::{
    AccountId, AdminAction, AdminOp, AdminOpId, Attribution, AuditAction, AuditLog, CallRef,
    Change, CutoffNumber, Event, MemberId, Opening, OpeningResult, Partition, PartitionId,
    Position, Refusal,
};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum AdminMessage {
    Change(AdminOpId, Change),
    Changed(AdminOpId, Option<Refusal>),
    /// Everything that the sender sends from now on belongs to the cut-off with this number.
    Entered(PartitionId, CutoffNumber),
    /// A partition's share of a cut-off is one of these for each member, and then the issuer's.
    Position(CutoffNumber, MemberId, Position),
    Issuer(CutoffNumber, i128),
    Opened {
        attribution: Attribution,
        count: u32,
        lowest: AccountId,
        highest: AccountId,
    },
}

impl Partition {
    /// The audit log. It is empty except in the admin partition.
    pub fn audit_log(&self) -> &AuditLog {
        &self.state.audit_log
    }

    /// The number of the cut-off to which a transfer would belong if it committed here now.
    pub fn epoch(&self) -> CutoffNumber {
        self.state.positions.open_cutoff()
    }

    /// The latest cut-off that is complete here, or 0. All its postings, and those of earlier ones,
    /// lie below [`Self::archive_end`].
    pub fn closed_cutoff(&self) -> CutoffNumber {
        self.state.positions.closed_cutoff()
    }

    pub(crate) fn submit_admin_op(
        &mut self,
        origin: CallRef,
        order: AdminOp,
        events: &mut Vec<Event>,
    ) {
        let AdminOp { id, action, .. } = order;
        let placement = self.state.channels.placement;
        let account =
            if let AdminAction::Change(change) = action { change.account() } else { None };
        let concerned =
            account.map_or_else(|| placement.all().collect(), |it| vec![placement.of_account(it)]);
        match (
            self.state.audit_log.take(
                origin,
                order,
                concerned.len(),
                self.state.positions.open_cutoff(),
            ),
            action,
        ) {
            (Intake::New, AdminAction::CutOff) => self.begin_next_cutoff(),
            (Intake::New, AdminAction::Change(change)) => {
                self.send_to_each(concerned, AdminMessage::Change(id, change))
            }
            (Intake::Finished, _) => events.push(Event::AdminOpFinished { id, tell: origin }),
            (Intake::Waits, _) => {}
        }
    }

    pub(crate) fn receive_admin_message(&mut self, message: AdminMessage, events: &mut Vec<Event>) {
        match message {
            AdminMessage::Change(id, change) => {
                self.open_barrier(Some(BarrierAction::Change(id, change)))
            }
            AdminMessage::Changed(id, refusal) => self.count_report(id, refusal, events),
            AdminMessage::Entered(sender, cutoff_number) => {
                self.receive_entered(sender, cutoff_number)
            }
            AdminMessage::Position(cutoff_number, member, share) => {
                self.state.audit_log.add_position(cutoff_number, member, share)
            }
            AdminMessage::Issuer(cutoff_number, share) => {
                let id = self.state.audit_log.add_issuer(cutoff_number, share);
                self.count_report(id, None, events);
            }
            AdminMessage::Opened { attribution, count, lowest, highest } => {
                self.state
                    .audit_log
                    .write(attribution, AuditAction::Opened { count, lowest, highest });
            }
        }
    }

    /// Tells the audit log which accounts were opened. Openings come by the million, so they go
    /// straight to their partitions and the admin partition hears of them afterwards.
    pub(crate) fn report_openings(
        &mut self,
        openings: &[Opening],
        results: &[OpeningResult],
        attribution: Attribution,
    ) {
        let opened =
            openings.iter().zip(results).filter(|(_, result)| **result == OpeningResult::Opened);
        let opened = opened.map(|(opening, _)| opening.account);
        if let Some((lowest, highest)) = opened.clone().min().zip(opened.clone().max()) {
            self.send_to_admin_partition(AdminMessage::Opened {
                attribution,
                count: opened.count() as u32,
                lowest,
                highest,
            });
        }
    }

    fn count_report(&mut self, id: AdminOpId, refusal: Option<Refusal>, events: &mut Vec<Event>) {
        events.extend(
            self.state
                .audit_log
                .report(id, refusal)
                .map(|tell| Event::AdminOpFinished { id, tell }),
        );
    }

    fn begin_next_cutoff(&mut self) {
        let cutoff_number = self.state.positions.begin_next_cutoff();
        self.send_to_each(
            self.state.channels.placement.all(),
            AdminMessage::Entered(self.id(), cutoff_number),
        );
    }

    fn receive_entered(&mut self, sender: PartitionId, cutoff_number: CutoffNumber) {
        if cutoff_number > self.state.positions.open_cutoff() {
            self.begin_next_cutoff();
        }
        if let Some(sums) = self.state.positions.hear(sender, cutoff_number) {
            for (&member, &share) in &sums.members {
                self.send_to_admin_partition(AdminMessage::Position(
                    sums.cutoff_number,
                    member,
                    share,
                ));
            }
            self.send_to_admin_partition(AdminMessage::Issuer(sums.cutoff_number, sums.issuer));
        }
    }

    fn send_to_each(
        &mut self,
        partitions: impl IntoIterator<Item = PartitionId>,
        message: AdminMessage,
    ) {
        partitions
            .into_iter()
            .for_each(|to| self.state.channels.send_to(to, Message::Admin(message)));
    }

    pub(crate) fn send_to_admin_partition(&mut self, message: AdminMessage) {
        self.state.channels.send(Message::Admin(message));
    }
}
