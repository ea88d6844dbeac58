//! Faults that corrupt a node's memory.
//!
//! Such a node may compute wrong results until it halts, so its replicas are not compared with the
//! reference. Every other check still applies to it, including those of its archives and its
//! checkpoints. No other node may halt.

use std::fmt::Display;

use ledger::{AccountId, Command, PartitionId, Request};
use node::{Delivery, Message};
use replication::NodeId;

use crate::failure::check;
use crate::network::Envelope;
use crate::nodes::name;
use crate::trace::say;
use crate::world::World;

#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub enum Memory {
    #[default]
    Sound,
    /// A bit will flip in the amount of the next transfer that the node receives from a gateway.
    AwaitsTransfer,
    Corrupt,
    /// The memory is corrupt, and the next verdict that the node sends to each peer will be reversed.
    SendsWrongVerdicts,
    /// Likewise for every verdict, but after it has got its checksum.
    FlipsSentVerdicts,
    /// The memory is sound, and every check applies. But the node has been sent a reversed verdict.
    WasSentWrongVerdict,
}

pub enum Extent {
    OneBit,
    SeveralBytes,
}

impl World<'_> {
    pub fn flip_stored_balance(&mut self, node: NodeId, account: AccountId) {
        say!(self, Events, "CORRUPT the stored row of account {account} at {}", name(node));
        let partition = self.setup.placement.of_account(account);
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process
            .node
            .execution
            .executor_mut(partition)
            .expect("it holds it")
            .flip_stored_balance(account);
        process.memory = Memory::Corrupt;
    }

    pub fn flip_computed_balance(&mut self, node: NodeId, account: AccountId) {
        say!(self, Events, "CORRUPT the computed balance of account {account} at {}", name(node));
        let partition = self.setup.placement.of_account(account);
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process
            .node
            .execution
            .executor_mut(partition)
            .expect("it holds it")
            .flip_computed_balance(account);
        process.memory = Memory::Corrupt;
    }

    pub fn post_corrupt_amount(&mut self, node: NodeId, account: AccountId) {
        say!(self, Events, "CORRUPT a posting to account {account} at {}", name(node));
        let partition = self.setup.placement.of_account(account);
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        let executor = process.node.execution.executor_mut(partition).expect("it holds it");
        executor.post_corrupt_amount(account);
        process.memory = Memory::Corrupt;
    }

    /// Gives the account a wrong balance with a check value that fits.
    pub fn corrupt_balance(&mut self, node: NodeId, account: AccountId) {
        say!(self, Events, "CORRUPT the balance of account {account} at {}", name(node));
        let partition = self.setup.placement.of_account(account);
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process
            .node
            .execution
            .executor_mut(partition)
            .expect("it holds it")
            .corrupt_balance(account);
        process.memory = Memory::Corrupt;
    }

    /// Corrupts the messages that the node keeps for the receipts that have not been logged.
    pub fn corrupt_receipts(&mut self, node: NodeId, partition: PartitionId) {
        say!(self, Events, "CORRUPT the receipts of p{} at {}", partition.0, name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.node.execution.executor_mut(partition).expect("it holds it").corrupt_receipts();
        process.memory = Memory::Corrupt;
    }

    /// Corrupts a leader's next receipt, between its check and the log.
    pub fn corrupt_checked_receipt(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        extent: Extent,
    ) {
        say!(
            self,
            Events,
            "CORRUPT the next checked receipt of p{} at {}",
            partition.0,
            name(node)
        );
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.node.execution.corrupt_checked_receipt(
            partition,
            match extent {
                Extent::OneBit => |payload| {
                    let mut payload = payload.to_vec();
                    payload.last_mut().into_iter().for_each(|byte| *byte ^= 1);
                    payload.into()
                },
                Extent::SeveralBytes => replication::simulation::spoiled,
            },
        );
        process.memory = Memory::Corrupt;
    }

    /// Flips a bit in the epoch that a leader believes it has logged last.
    pub fn corrupt_proposed_epoch(&mut self, node: NodeId, partition: PartitionId, bit: u32) {
        say!(self, Events, "CORRUPT the proposed epoch of p{} at {}", partition.0, name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.node.execution.corrupt_last_proposed(partition, bit);
        process.memory = Memory::Corrupt;
    }

    pub fn corrupt_next_verdict(&mut self, node: NodeId, partition: PartitionId) {
        say!(self, Events, "CORRUPT the next verdict that {} receives", name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.node.execution.executor_mut(partition).expect("it holds it").corrupt_next_verdict();
        process.memory = Memory::Corrupt;
    }

    pub fn corrupt_next_transfer(&mut self, node: NodeId) {
        say!(self, Events, "CORRUPT the next transfer that {} receives", name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.memory = Memory::AwaitsTransfer;
    }

    pub fn corrupt_sent_verdicts(&mut self, node: NodeId) {
        say!(self, Events, "CORRUPT the verdicts that {} sends", name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.memory = Memory::SendsWrongVerdicts;
    }

    pub fn flip_sent_verdicts(&mut self, node: NodeId) {
        say!(self, Events, "CORRUPT the verdicts that {} has sealed", name(node));
        let process = self.machine_mut(node).process.as_mut().expect("it is running");
        process.memory = Memory::FlipsSentVerdicts;
    }

    pub fn is_corrupt(&self, node: NodeId) -> bool {
        matches!(
            self.memory(node),
            Some(Memory::Corrupt | Memory::SendsWrongVerdicts | Memory::FlipsSentVerdicts)
        )
    }

    pub fn was_sent_a_wrong_verdict(&self, node: NodeId) -> bool {
        self.memory(node) == Some(Memory::WasSentWrongVerdict)
    }

    fn memory(&self, node: NodeId) -> Option<Memory> {
        self.machine(node).process.as_ref().map(|it| it.memory)
    }

    /// Corrupts a packet as it arrives, if that is due and it holds a transfer, or a verdict that the
    /// receiver will use. A replica ignores one that it has taken already, for example from a receipt.
    pub fn corrupt_if_due(&mut self, envelope: &mut Envelope) {
        let node = envelope.to;
        if let Message::Commands(_, commands, _) = &mut envelope.message
            && let Some(Command::Transfer(Request { transfer, .. })) = commands.first_mut()
            && let Some(process) = &mut self.machine_mut(node).process
            && process.memory == Memory::AwaitsTransfer
        {
            transfer.amount = (transfer.amount.get() ^ 2).try_into().expect("it was not 2");
            process.memory = Memory::Corrupt;
        }
        if let Message::PackedCommands(_, packed) = &mut envelope.message
            && let Some(process) = &mut self.machine_mut(node).process
            && process.memory == Memory::AwaitsTransfer
        {
            packed.corrupt(8 * 21);
            process.memory = Memory::Corrupt;
        }
        let afterwards = match (self.memory(envelope.from), self.memory(node)) {
            (Some(Memory::SendsWrongVerdicts), Some(Memory::Sound)) => Memory::WasSentWrongVerdict,
            (Some(Memory::FlipsSentVerdicts), Some(Memory::Sound)) => Memory::Sound,
            _ => return,
        };
        let corrupt = |delivery: &mut Delivery| {
            let Delivery { stream, first, messages, .. } = delivery;
            let awaited = self.executor(node, stream.to).and_then(|it| it.awaited(stream.from));
            let taken = awaited.and_then(|it| it.0.checked_sub(first.0)).unwrap_or(u64::MAX);
            let has_one = messages.iter_mut().skip(taken as usize).any(|it| it.corrupt_verdict());
            // The other fault makes a verdict wrong where no checksum covers it.
            if afterwards != Memory::Sound {
                *delivery = Delivery::new(*stream, *first, std::mem::take(messages));
            }
            has_one
        };
        if let Message::Deliveries(deliveries) = &mut envelope.message
            && deliveries.iter_mut().any(corrupt)
        {
            self.machine_mut(node).process.as_mut().expect("it is running").memory = afterwards;
        }
    }

    /// Ends the process of a node that has found its result to be wrong.
    pub fn halt(&mut self, node: NodeId, partition: PartitionId, why: impl Display) {
        let message = format!("p{}: {} halts, because {why}", partition.0, name(node));
        check!(self.is_corrupt(node), "{message}");
        say!(self, Events, "{message}");
        self.kill(node.into());
    }
}
