//! What a disaster recovery that may have lost something tells the new ledger, in [`LogCut::note`].

use std::sync::Arc;

use ledger::{Answers, Epoch, Executor};
use replication::LogCut;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Loss {
    /// See [`ledger::Partition::begin_after_loss`].
    pub keeps_two_person: bool,
    /// The last epoch that the old ledger is known to have committed just as the kept logs have it.
    pub certain: Epoch,
    /// They bind the later epochs, up to the cut.
    pub answers: Answers,
}

impl Loss {
    pub fn to_note(&self) -> Vec<u8> {
        let mut note = Vec::new();
        ledger::append_encoded(self, &mut note);
        note
    }

    /// `None` if the recovery lost nothing, or was made by a release that left no note.
    pub fn of(cut: &LogCut) -> Option<Self> {
        let read =
            || ledger::decode_exact(&cut.note).expect("another release has recovered this ledger");
        (!cut.note.is_empty()).then(read)
    }
}

/// Tells the executor of each loss that lies between its last entry and one of this epoch, which it is
/// about to get, and of the answers that bind those epochs. Returns whether there is such a loss.
pub fn announce(cuts: &[LogCut], epoch: Epoch, executor: &mut Executor) -> bool {
    let (passed, mut any) = (executor.logged().0..epoch.0, false);
    for cut in cuts.iter().filter(|cut| {
        passed.start <= cut.last_epoch && cut.stable_epoch.min(cut.last_epoch) < epoch.0
    }) {
        let Some(loss) = Loss::of(cut) else { continue };
        let answers = Arc::new(loss.answers);
        for before in passed.start.max(loss.certain.0)..passed.end.min(cut.last_epoch) {
            executor.note_answers(Epoch(before).next(), answers.clone());
        }
        if passed.contains(&cut.last_epoch) {
            executor.note_loss_after(Epoch(cut.last_epoch), loss.keeps_two_person);
            any = true;
        }
    }
    any
}
