//! What becomes of a cluster file when another ledger takes the place of the one that it names.
//!
//! A promotion, a recovery and `meridian machines refresh` each give an existing file a new ID. They all do so
//! here, so that none can forget a field which the others keep up to date. A restore writes a new file instead.

use uuid::Uuid;

use crate::{Cluster, Loss, Origin, Predecessor};

/// How a ledger has taken over.
#[derive(Clone, Copy, Debug)]
pub enum Takeover {
    /// This file's standby has been promoted. `lost_ledger` is as in [`Cluster::lost_ledger`].
    Promotion { of: Predecessor, lost_ledger: Option<Uuid> },
    /// `meridian recover` has converted the survivors.
    Recovery { of: Predecessor },
    /// This file's machines have answered for a later ledger, whose status gave `lost_ledger`. `loss` is what the
    /// file's own ledger has lost, and is unknown if there may have been another ledger in between.
    Heard { loss: Loss, lost_ledger: Option<Uuid> },
}

impl Cluster {
    /// Makes this the file of the ledger `id`, and does not save it. It may be repeated.
    pub fn succeed(&mut self, id: Uuid, takeover: Takeover) {
        let (own, was_standby) = (self.id, self.follows.is_some());
        // A standby has given no answers, so its file has no loss of its own to remember.
        let earlier_loss = self.lost_ledger().filter(|_| !was_standby);
        let (predecessor, lost_ledger) = match takeover {
            Takeover::Promotion { .. } if !was_standby => return,
            Takeover::Promotion { of, lost_ledger } => (Some(of), lost_ledger),
            Takeover::Recovery { of } => {
                self.recoveries.insert(of.ledger, id);
                self.origin = self.origin.filter(|&origin| origin == Origin::Rehearsal);
                (Some(of), None)
            }
            Takeover::Heard { lost_ledger, .. } if was_standby => (None, lost_ledger),
            Takeover::Heard { loss, lost_ledger } => {
                let predecessor =
                    (loss != Loss::Unknown).then_some(Predecessor { ledger: own, loss });
                self.recoveries.extend(predecessor.map(|_| (own, id)));
                (predecessor, lost_ledger.max((loss != Loss::Nothing).then_some(own)))
            }
        };
        if was_standby {
            // The nodes' certificates were issued for the standby's ID, which must not pass for abandoned.
            self.recoveries.insert(own, id);
            (self.follows, self.promoted_from) = (None, Some(own));
        }
        (self.id, self.predecessor) = (id, predecessor);
        (self.lost_ledger, self.remembers_losses) = (earlier_loss.max(lost_ledger), true);
    }

    /// The ledger that this cluster became when it was promoted. It may have been recovered since.
    pub fn promoted_to(&self) -> Option<Uuid> {
        self.recoveries.get(&self.promoted_from?).copied()
    }
}
