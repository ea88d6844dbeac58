//! Check values that follow a call from the API to the bytes of its log entry, and its answer back.
//!
//! TLS protects a call on the wire, and the entry's own code protects it once it is encoded. In
//! between it waits in the queues of up to two machines. A bit that flipped there would make every
//! replica move the wrong money, and agree on it. One that flipped on the way back would be a wrong answer.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use ledger::{ArchiveOffset, Command, PaymentStep, StepRequest, Transfer};
use serde::{Deserialize, Serialize};
use service::Call;

/// The check value of several things is the sum of theirs, so batches can be split and joined.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct CheckValue(#[serde(with = "postcard::fixint::le")] u64);

impl CheckValue {
    pub fn of_call(call: &Call) -> Self {
        match call {
            Call::Transfer(_) | Call::Chain(_) => Self::of(call.transfers()),
            _ => Self::of_encoded(call),
        }
    }

    pub(crate) fn of(transfers: &[Transfer]) -> Self {
        let of_one = |&Transfer { id, debit, credit, amount, .. }: &Transfer| {
            Self::mix([id.0 as u64, (id.0 >> 64) as u64, debit.get(), credit.get(), amount.get()])
        };
        transfers.iter().map(of_one).sum()
    }

    /// Extends a transfer's value to its request. An offset that is too high could let it settle twice.
    pub(crate) fn absent_below(self, offset: ArchiveOffset) -> Self {
        Self::mix([self.0, offset.0])
    }

    pub fn of_commands(commands: &[Command]) -> Self {
        let requests = commands.iter().filter_map(Command::payment).map(|request| match request {
            ledger::PaymentRequest::Plain(it) => {
                Self::of(&[it.transfer]).absent_below(it.absent_below)
            }
            ledger::PaymentRequest::Step(it) => Self::of_request(it),
        });
        let others = commands.iter().filter(|it| it.payment().is_none()).map(Self::of_encoded);
        let places = commands.iter().map(|it| Self::of_order(it) + Self::of_origin(it));
        requests.chain(others).chain(places).sum()
    }

    /// Covers the call that a transfer names. With another, it would count as replayed, or lose its mandate.
    pub(crate) fn of_origin(command: &Command) -> Self {
        command.payment().map(|it| Self::mix([it.origin().0])).unwrap_or_default()
    }

    /// Covers how a command depends on those before it. Without that, a transfer could overtake another,
    /// or be declined by a partition that does not have its account.
    pub(crate) fn of_order(command: &Command) -> Self {
        match command {
            Command::Chained(_) | Command::ChainedStep(_) => Self(1),
            Command::Ordered(_) | Command::OrderedStep(_) => Self(2),
            Command::ChainedOrdered(_) | Command::ChainedOrderedStep(_) => Self(3),
            _ => Self(0),
        }
    }

    pub(crate) fn of_step(step: &PaymentStep) -> Self {
        Self::mix([step.crc().into()])
    }

    /// A later step's value begins anew when its gateway has derived the request.
    fn of_request(StepRequest { step, absent_below, basis, .. }: &StepRequest) -> Self {
        let basis = basis.as_ref().map(Self::of_encoded).unwrap_or_default();
        Self::of_step(step).absent_below(*absent_below) + basis
    }

    pub(crate) fn of_encoded(value: &impl Serialize) -> Self {
        Self(ledger::check_value_of(value))
    }

    /// Each step is a bijection, so a change to any one word always changes the result.
    fn mix<const N: usize>(words: [u64; N]) -> Self {
        let step =
            |sum: u64, word: u64| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        Self(words.into_iter().fold(N as u64, step))
    }
}

impl Add for CheckValue {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sub for CheckValue {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl AddAssign for CheckValue {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for CheckValue {
    fn sum<I: Iterator<Item = Self>>(values: I) -> Self {
        values.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ledger::{AdminAction, AdminOp, CallRef, Change, Request, TransferId};
    use service::{Reply, Sealed};

    use super::*;
    use crate::Message;
    use crate::disk::{ArchiveRead, WaitingScan};

    #[test]
    fn every_flipped_bit_of_a_request_changes_its_check_value() {
        let of = |[low, high, debit, credit, amount, offset]: [u64; 6]| {
            let id = TransferId(u128::from(high) << 64 | u128::from(low));
            let (debit, credit) = (debit.try_into().ok()?, credit.try_into().ok()?);
            let transfer = Transfer::new(id, debit, credit, amount.try_into().ok()?).ok()?;
            Some(CheckValue::of(&[transfer]).absent_below(ArchiveOffset(offset)))
        };
        let words = [1, 0, 12, 35, 500, 4096];
        for bit in 0..6 * 64 {
            let mut corrupt = words;
            corrupt[bit / 64] ^= 1 << (bit % 64);
            assert_ne!(of(corrupt), of(words), "bit {bit}");
        }
    }

    /// A node drops the commands of a peer that computes other values, so a change needs a new protocol.
    #[test]
    fn the_values_that_cross_the_wire_stay_as_they_are() {
        let transfer = Transfer::reservation(TransferId(1));
        let plain = Request { transfer, origin: CallRef(2), absent_below: ArchiveOffset(3) };
        let step = Command::Step(ledger::PaymentRequest::Plain(&plain).widened().into());
        let commands = [Command::Chained(plain), step, Command::Barrier(CallRef(4))];
        let check = CheckValue::of_commands(&commands);
        let packed = crate::PackedCommands::new(&commands, check, |_| Default::default());
        let response = crate::Response::Unused(transfer.id, ArchiveOffset(3));
        let values = [check, CheckValue::of_encoded(&packed), response.check_value(CallRef(2))];
        assert_eq!(
            values.map(|it| it.0),
            [11896375906846937784, 4652104463189621601, 7657728418808500830]
        );
    }

    #[test]
    fn a_funding_of_another_amount_has_another_check_value_as_a_call_and_as_a_command() {
        let [one, other] = [5_u64, 7].map(|amount| {
            let funding = Change::Fund(1.try_into().unwrap(), amount.try_into().unwrap());
            let op = Box::new(AdminOp::new(TransferId(1), AdminAction::Change(funding)));
            let command = Command::LookedUpOp(CallRef(0), op.clone(), ArchiveOffset(0));
            (CheckValue::of_call(&Call::AdminOp(op)), CheckValue::of_commands(&[command]))
        });
        assert!(one.0 != other.0 && one.1 != other.1);
    }

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_reply_that_has_changed_while_it_waited_is_not_given() {
        let mut reply =
            Sealed::from(Reply::Changed { refusal: None, replayed: false, saved_at_standby: None });
        *reply.corrupt() = Reply::Changed { refusal: None, replayed: true, saved_at_standby: None };
        reply.open();
    }

    #[test]
    fn a_transfer_that_names_another_call_is_noticed_on_either_side_of_the_wire() {
        let (transfer, absent_below) = (Transfer::reservation(TransferId(1)), ArchiveOffset(0));
        let batch = |call| {
            vec![Command::Transfer(Request { transfer, origin: CallRef(call), absent_below })]
        };
        let (partition, check) = (ledger::PartitionId(0), CheckValue::of_commands(&batch(4)));
        let encode =
            |call| postcard::to_stdvec(&Message::Commands(partition, batch(call), check)).unwrap();
        for (sent, logged) in [(4, 4), (5, 5), (4, 5)] {
            let Ok(Message::Commands(_, _, check)) = postcard::from_bytes(&encode(sent)) else {
                panic!("it is another message")
            };
            assert_eq!(check == CheckValue::of_commands(&batch(logged)), logged == 4);
        }
    }

    #[test]
    #[should_panic(expected = "this node's memory is corrupt")]
    fn a_scan_that_has_changed_while_it_waited_is_not_run() {
        let placement = ledger::Placement { key: [0; 16], partitions: 1.try_into().unwrap() };
        let ledger = ledger::Partition::new(ledger::PartitionId(0), placement);
        let scan = |after| {
            ledger::Scan::Audit(
                ledger.plan_audit(ledger::AuditRequest::Entries { after, limit: 1 }).into(),
            )
        };
        let (partition, member) = (ledger.id(), scan(0).member());
        let read = ArchiveRead { partition, origin: CallRef(0), member, live: false };
        let mut waiting = WaitingScan::from((read, scan(0)));
        waiting.corrupt().1 = scan(1);
        waiting.open();
    }

    /// An ordered transfer that became a plain one would be declined, as its account is in another partition.
    #[test]
    fn a_transfer_that_is_logged_in_another_way_has_another_check_value() {
        let transfer = Transfer::reservation(TransferId(1));
        let request = Request { transfer, origin: CallRef(0), absent_below: ArchiveOffset(0) };
        let ways = [Command::Transfer, Command::Chained, Command::Ordered, Command::ChainedOrdered];
        let values = ways.map(|way| CheckValue::of_commands(&[way(request)]).0);
        assert_eq!(BTreeSet::from(values).len(), ways.len());
    }
}
