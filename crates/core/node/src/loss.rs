//! What a disaster recovery that may have lost something tells the new ledger, in [`LogCut::note`].

use std::collections::BTreeSet;

use ledger::{Command, Epoch, Executor, IntentKey};
use replication::LogCut;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Loss {
    /// See [`ledger::Partition::begin_after_loss`].
    pub keeps_two_person: bool,
    /// The last epoch that the old ledger is known to have committed just as the kept logs have it.
    pub certain: Epoch,
    /// The requests in the later epochs that are not executed, because the lost machines refused them.
    pub withheld: BTreeSet<IntentKey>,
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

    /// Takes the withheld requests out of an entry of this epoch.
    pub(crate) fn withhold(&self, epoch: Epoch, commands: &mut Vec<Command>) {
        if epoch > self.certain && !self.withheld.is_empty() {
            let is_withheld =
                |it: &Command| it.intent().is_some_and(|it| self.withheld.contains(&it.key()));
            Command::remove_from_chains(commands, is_withheld);
        }
    }
}

/// Tells the executor of each loss that lies between its last entry and one of this epoch, which it is
/// about to get. Returns whether there is one.
pub fn announce(cuts: &[LogCut], epoch: Epoch, executor: &mut Executor) -> bool {
    let (passed, mut any) = (executor.logged().0..epoch.0, false);
    for cut in cuts.iter().filter(|cut| passed.contains(&cut.last_epoch)) {
        if let Some(loss) = Loss::of(cut) {
            executor.note_loss_after(Epoch(cut.last_epoch), loss.keeps_two_person);
            any = true;
        }
    }
    any
}
