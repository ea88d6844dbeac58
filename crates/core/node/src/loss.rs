//! What a disaster recovery that may have lost something tells the new ledger, in [`LogCut::note`].

use std::sync::Arc;

use ledger::{AfterLoss, Answers, Epoch, Executor};
use replication::LogCut;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Loss {
    /// See [`AfterLoss`] for this and the last field.
    pub keeps_two_person: bool,
    /// The last epoch that the old ledger is known to have committed just as the kept logs have it.
    pub certain: Epoch,
    /// They bind the later epochs, up to the cut.
    pub answers: Answers,
    pub pauses_payments: bool,
}

impl Loss {
    pub fn to_note(&self) -> Vec<u8> {
        let mut note = Vec::new();
        ledger::append_encoded(self, &mut note);
        note
    }

    /// `None` if the recovery lost nothing, or was made by a release that left no note.
    pub fn of(cut: &LogCut) -> Option<Self> {
        // A note from before rules 9 lacks the last field.
        let older = |(keeps_two_person, certain, answers)| Self {
            keeps_two_person,
            certain,
            answers,
            pauses_payments: false,
        };
        let read = || {
            let loss = ledger::decode_exact(&cut.note)
                .or_else(|_| ledger::decode_exact(&cut.note).map(older));
            loss.expect("another release has recovered this ledger")
        };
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
        let Some(Loss { keeps_two_person, certain, answers, pauses_payments }) = Loss::of(cut)
        else {
            continue;
        };
        let answers = Arc::new(answers);
        for before in passed.start.max(certain.0)..passed.end.min(cut.last_epoch) {
            executor.note_answers(Epoch(before).next(), answers.clone());
        }
        if passed.contains(&cut.last_epoch) {
            executor.note_loss_after(
                Epoch(cut.last_epoch),
                AfterLoss { keeps_two_person, pauses_payments },
            );
            any = true;
        }
    }
    any
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A pause in the replay of its log would change what that ledger has answered since.
    #[test]
    fn a_recovery_from_before_rules_9_pauses_no_payments() {
        let cut = |note| LogCut { term: 1, last_epoch: 9, stable_epoch: 7, note };
        let older = Loss { keeps_two_person: true, certain: Epoch(8), ..Loss::default() };
        assert_eq!(Loss::of(&cut(vec![1, 8, 0])), Some(older.clone()));
        let newer = Loss { pauses_payments: true, ..older };
        assert_eq!(Loss::of(&cut(newer.to_note())), Some(newer));
    }
}
