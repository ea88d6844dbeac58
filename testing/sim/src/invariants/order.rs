//! Checks that the transfers of a chain take effect in their order.
//!
//! Clients send a transfer more than once, sometimes in a chain and sometimes alone. It must be
//! decided in a way that at least one of those calls allows.

use std::collections::BTreeMap;

use ledger::{Epoch, PartitionId, Transfer, TransferId};

use crate::failure::check;
use crate::world::World;

/// For each transfer and each call that sent it while its ID was undecided, the IDs that came before
/// it in that call.
#[derive(Default)]
pub struct Predecessors(BTreeMap<Transfer, Vec<Vec<TransferId>>>);

impl World<'_> {
    /// Records the order of the transfers in a call that is being sent.
    pub fn note_order(&mut self, transfers: &[Transfer]) {
        for (place, &transfer) in transfers.iter().enumerate() {
            if self.decision(transfer.id).is_none() {
                let earlier = transfers[..place].iter().map(|it| it.id).collect();
                self.clients.predecessors.0.entry(transfer).or_default().push(earlier);
            }
        }
    }

    pub fn check_order(&self) {
        for (transfer, calls) in &self.clients.predecessors.0 {
            let is_decided =
                self.decision(transfer.id).is_some_and(|it| it.1.transfer == *transfer);
            let Some((epoch, log, place)) = self.position(transfer.id).filter(|_| is_decided)
            else {
                continue;
            };
            let is_earlier = |id: &TransferId| {
                self.position(*id)
                    .is_some_and(|it| it.0 < epoch || (it.0, it.1) == (epoch, log) && it.2 < place)
            };
            check!(
                calls.iter().any(|earlier| earlier.iter().all(is_earlier)),
                "{transfer:?} has overtaken an earlier transfer of its chain: {calls:?}"
            );
        }
    }

    /// The epoch in which the ID was decided, the partition that decided it, and how many decisions
    /// that partition had made before.
    fn position(&self, id: TransferId) -> Option<(Epoch, PartitionId, usize)> {
        let (epoch, _) = self.decision(id)?;
        let place_in = |log| Some((log, *self.invariants.reference(log).decision_places.get(&id)?));
        let (log, place) = self.setup.placement.all().find_map(place_in)?;
        Some((epoch, log, place))
    }
}
