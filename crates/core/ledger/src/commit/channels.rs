//! All of a partition's channels. This routes each outgoing message, and queues the incoming ones.
//!
//! A message to the partition itself goes straight to the inbox, so it is handled within the same
//! log entry.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::command::Message;
use crate::commit::coordinator::DebitVote;
use crate::{AuditLog, Channel, Delivery, PartitionId, Placement, Request};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Channels {
    pub id: PartitionId,
    pub placement: Placement,
    pub by_partition: Vec<Channel>,
    #[serde(skip)]
    inbox: VecDeque<Message>,
}

impl Channels {
    pub fn new(id: PartitionId, placement: Placement) -> Self {
        let by_partition = placement.all().map(|_| Channel::default()).collect();
        Self { id, placement, by_partition, inbox: VecDeque::new() }
    }

    pub fn accept(&mut self, delivery: Delivery) {
        self.inbox.extend(self.by_partition[delivery.from().index()].accept(delivery));
    }

    pub fn next_message(&mut self) -> Option<Message> {
        self.inbox.pop_front()
    }

    pub fn send(&mut self, message: Message) {
        let to = match message {
            Message::ClaimVote(request, _) | Message::DebitVote(request, _) => {
                self.placement.of_account(request.transfer.credit)
            }
            Message::FinishClaim(id, _) => self.placement.of_id(id),
            Message::FinishDebit { transfer, .. } => self.placement.of_account(transfer.debit),
            Message::Admin(_) => AuditLog::ADMIN_PARTITION,
            Message::BarrierRequest(..)
            | Message::BarrierAck(_)
            | Message::VerifyMarker(..)
            | Message::Blank => {
                unreachable!("this kind of message must be sent with `send_to`")
            }
        };
        self.send_to(to, message);
    }

    pub fn send_to(&mut self, to: PartitionId, message: Message) {
        if to == self.id {
            self.inbox.push_back(message);
        } else {
            self.by_partition[to.index()].enqueue(message);
        }
    }

    pub fn debit_votes(&mut self) -> impl FnMut(Request, DebitVote) {
        |request, vote| self.send(Message::DebitVote(request, vote))
    }
}
