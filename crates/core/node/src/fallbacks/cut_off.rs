//! Works out the epochs whose entries a node has got from the witness alone.
//!
//! While the link is cut, a site goes on following through the witness, but the leaders' findings cannot
//! reach it. Without a fact of its own, it would keep a fallback for every checkpoint until its disks
//! were full.

use std::collections::BTreeMap;

use ledger::{Epoch, PartitionId};

use super::evidence::Span;

/// How far one replica has got.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    /// The index of the last entry in its log, and of the last that it has executed.
    pub last_index: u64,
    pub executed_index: u64,
    /// The epoch of that executed entry.
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug)]
enum Start {
    /// The log ended at this index when the node was cut off. It may have acknowledged any entry up to there.
    AfterIndex(u64),
    /// The replica has executed those entries, so every later epoch has come from the witness.
    AfterEpoch(Epoch),
}

/// One unbroken time for which the node has been cut off.
#[derive(Debug, Default)]
pub(crate) struct CutOff(BTreeMap<PartitionId, Start>);

impl CutOff {
    /// Returns the epochs that every replica has executed, and that none had in its log when the cut began.
    pub fn epochs(
        &mut self,
        replicas: impl Iterator<Item = (PartitionId, Progress)>,
    ) -> Option<Span> {
        let (mut before, mut last) = (Some(Epoch::default()), None::<Epoch>);
        for (partition, Progress { last_index, executed_index, epoch }) in replicas {
            let start = self.0.entry(partition).or_insert(Start::AfterIndex(last_index));
            match *start {
                Start::AfterEpoch(own) => before = before.map(|it| it.max(own)),
                Start::AfterIndex(index) => {
                    before = None;
                    if executed_index >= index {
                        *start = Start::AfterEpoch(epoch);
                    }
                }
            }
            last = Some(last.map_or(epoch, |it| it.min(epoch)));
        }
        Span::after(before?, last?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_epoch_counts_that_was_in_a_log_when_the_cut_began() {
        let mut cut_off = CutOff::default();
        // Each entry is one epoch. The second log ends at 30 when the cut begins, and is executed late.
        let mut after = |executed: [u64; 2]| {
            let progress = |partition: u16| {
                let executed_index = executed[usize::from(partition)];
                let last_index = executed_index.max(30 * u64::from(partition));
                (
                    PartitionId(partition),
                    Progress { last_index, executed_index, epoch: Epoch(executed_index) },
                )
            };
            cut_off.epochs([0, 1].map(progress).into_iter())
        };
        assert_eq!([[10, 10], [50, 20], [60, 32]].map(&mut after), [None; 3]);
        assert_eq!(after([70, 40]), Some(Span::new(33, 40)));
    }
}
