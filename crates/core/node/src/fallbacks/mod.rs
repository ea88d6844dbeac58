//! Decides which older copies of its partitions a disk keeps for a disaster recovery.
//!
//! A site that has fallen behind catches up one partition at a time, and a checkpoint of one
//! partition is of no use without the others' logs up to the same epoch. If the other site were lost
//! in between, no consistent state would be left. So before a replica there replaces its
//! checkpoint, the disk keeps the old one and the log after it as a *fallback*. That lets a recovery
//! go back to any epoch from the old checkpoint's to the new one's, if the log reaches it.
//!
//! Every replaced copy is kept, unless the node knows one of three facts about those epochs:
//!
//! - The site can be recovered at a later epoch.
//! - The site was *behind* in all of them: some partition had neither a voter nor a caught-up replica
//!   in it. Nothing was promised of the site then.
//! - This node was *cut off* in all of them, and got their entries from the witness. No leader has
//!   counted on its copy, and it tells no neighbour that it has them.
//!
//! These facts are about epochs, and stay true. So it does not matter when a node learns them, or
//! whether its neighbours ever do: one that knows less only keeps more. `fallback_tracker` gathers them.
//!
//! Invariant: an epoch that counts as recoverable is never one in which the site was behind. Otherwise
//! one machine could delete its older copies in favour of an epoch whose copy another has not kept.
//!
//! See "Fallbacks" in docs/design/storage.md.

pub(crate) mod cut_off;
pub(crate) mod evidence;

use ledger::Epoch;
use replication::Applied;
use replication::disk::{Fallbacks, StoredGroup};

pub use self::evidence::SiteEvidence;
use self::evidence::Span;

/// Identifies one of a replica's fallbacks.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct FallbackId {
    /// A later fallback has a higher number.
    pub number: u64,
    /// The number of a grant of the outage in which it was made.
    pub grant: u64,
    /// The epochs of its checkpoint, and of the one that replaced it. Data format 16 did not record
    /// them, so such a fallback is kept until its outage ends.
    pub epochs: Option<(Epoch, Epoch)>,
}

/// A fallback as a recovery reads it, without its accounts.
#[derive(Debug)]
pub struct StoredFallback {
    pub id: FallbackId,
    pub log: StoredGroup,
    pub checkpoint: Option<(Applied, Epoch)>,
    /// The node's own state at that time, with its topology. Data format 16 did not store it here.
    pub node_state: Option<Vec<u8>>,
}

/// What a disk must know to decide which fallbacks it keeps.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Retention {
    pub fallbacks: Fallbacks,
    /// The latest epoch at which this node's site is known to be recoverable.
    pub recoverable: Option<Epoch>,
    /// The epochs in which it is known to have been behind.
    pub(crate) behind: Vec<Span>,
    /// The latest epochs in which this node was cut off from the site that holds the grant.
    pub(crate) cut_off: Option<Span>,
}

/// What a disk must do before it replaces a checkpoint.
#[derive(Debug, Default, Eq, PartialEq)]
pub struct Changes {
    /// The fallback to make of the copy that is being replaced.
    pub make: Option<FallbackId>,
    pub delete: Vec<FallbackId>,
}

impl From<Fallbacks> for Retention {
    fn from(fallbacks: Fallbacks) -> Self {
        Self { fallbacks, ..Self::default() }
    }
}

impl Retention {
    /// `stored` are the partition's fallbacks, oldest first, and `epochs` are those of its present
    /// checkpoint and of the next.
    ///
    /// The first fallback of an outage is always made, and stays. A later recoverable epoch may depend
    /// on a single disk, and a recovery without that disk would otherwise be refused.
    pub fn before_replacing(&self, stored: &[FallbackId], epochs: (Epoch, Epoch)) -> Changes {
        let Fallbacks { outage, are_needed } = self.fallbacks;
        if !are_needed {
            return Changes::default();
        }
        let mut of_outage = stored.iter().copied().filter(|it| it.grant >= outage);
        let is_first = of_outage.next().is_none();
        let number = stored.last().map_or(outage, |it| it.number + 1);
        let new = FallbackId { number, grant: outage, epochs: Some(epochs) };
        Changes {
            make: (is_first || !self.can_do_without(&new)).then_some(new),
            delete: of_outage
                .filter(|it| self.can_do_without(it) || self.was_cut_off(it))
                .collect(),
        }
    }

    /// Such a fallback is still made, and is deleted only at the next checkpoint. Otherwise the loss of the other
    /// site and the witness, just as one partition is ahead, would cost all that this site has followed.
    fn was_cut_off(&self, fallback: &FallbackId) -> bool {
        let both = fallback.epochs.zip(self.cut_off);
        both.is_some_and(|((own, next), span)| span.has(own) && span.has(next))
    }

    fn can_do_without(&self, fallback: &FallbackId) -> bool {
        fallback.epochs.is_some_and(|(own, next)| {
            Some(next) <= self.recoverable
                || self.behind.iter().any(|span| span.has(own) && span.has(next))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replaces the checkpoint of each epoch with that of the next. Returns the fallbacks' epochs.
    fn replace(retention: &Retention, stored: &mut Vec<FallbackId>, epochs: &[u64]) -> Vec<u64> {
        for pair in epochs.windows(2) {
            let changes = retention.before_replacing(stored, (Epoch(pair[0]), Epoch(pair[1])));
            stored.retain(|it| !changes.delete.contains(it));
            stored.extend(changes.make);
        }
        stored.iter().map(|it| it.epochs.map_or(0, |(own, _)| own.0)).collect()
    }

    fn in_outage() -> Retention {
        Fallbacks { outage: 5, are_needed: true }.into()
    }

    #[test]
    fn a_node_keeps_every_copy_until_it_knows_of_a_later_recoverable_epoch() {
        let (mut retention, mut stored) = (in_outage(), Vec::new());
        assert_eq!(replace(&retention, &mut stored, &[10, 20, 30, 40, 50]), [10, 20, 30, 40]);
        retention.recoverable = Some(Epoch(39));
        assert_eq!(replace(&retention, &mut stored, &[50, 60]), [10, 30, 40, 50]);
        retention.recoverable = Some(Epoch(70));
        assert_eq!(replace(&retention, &mut stored, &[60, 70]), [10]);
    }

    #[test]
    fn a_site_that_stays_behind_keeps_only_the_copies_from_when_it_was_not() {
        let behind = vec![Span::new(15, 44), Span::new(46, 1000)];
        let epochs: Vec<_> = (10..=1000).step_by(10).collect();
        let kept = replace(&Retention { behind, ..in_outage() }, &mut Vec::new(), &epochs);
        assert_eq!(kept, [10, 40]);
    }

    #[test]
    fn a_node_that_is_cut_off_keeps_the_copies_from_before_that_and_its_latest() {
        let retention = Retention { cut_off: Some(Span::new(25, 1000)), ..in_outage() };
        let epochs: Vec<_> = (10..=1000).step_by(10).collect();
        assert_eq!(replace(&retention, &mut Vec::new(), &epochs), [10, 20, 990]);
    }

    #[test]
    fn fallbacks_whose_epochs_are_unknown_stay_and_new_ones_follow_them() {
        let old = |grant| FallbackId { number: grant, grant, epochs: None };
        let mut stored = vec![old(5), old(8)];
        let retention = Retention { recoverable: Some(Epoch(25)), ..in_outage() };
        assert_eq!(replace(&retention, &mut stored, &[10, 20, 30]), [0, 0, 20]);
        assert_eq!(stored[2].number, 9);
    }
}
