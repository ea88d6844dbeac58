//! Random runs in which a loss pauses the members, who then confirm their blocks one by one.

use meridian_ledger::{AdminAction, AfterLoss, CallRef, Change, Command, Confirmation, Epoch};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::workload::Traffic;
use super::{Cluster, STEPS, for_each_seed};
use crate::replica::Replica;

/// Tells a replica that has no later entry yet.
pub(super) fn announce(loss_after: Option<Epoch>, replica: &mut Replica) {
    let loss = AfterLoss { keeps_two_person: false, pauses_payments: true };
    loss_after.into_iter().for_each(|epoch| replica.executor.note_loss_after(epoch, loss));
}

/// The naive ledger does not know when an operation that was left out may be tried again.
fn is_funding(command: &Command) -> bool {
    matches!(command, Command::AdminOp(_, op)
        if matches!(op.action, AdminAction::Change(Change::Fund(..) | Change::Withdraw(..))))
}

impl Cluster {
    fn go_on_after_a_loss(&mut self) {
        self.loss_after = Some(self.latest());
        for node in self.groups.iter_mut().flat_map(|group| &mut group.nodes) {
            announce(self.loss_after, &mut node.replica);
        }
        for round in 0..20 {
            for _ in 0..STEPS / 20 {
                self.groups[0].commands.retain(|command| !is_funding(command));
                self.step();
            }
            let member = self.workload.member();
            let words =
                [Confirmation::Own(member), Confirmation::Operators, Confirmation::Member(member)];
            let word =
                if round == 17 { Confirmation::All } else { *words.choose(&mut self.rng).unwrap() };
            self.groups[0].commands.retain(|command| !is_funding(command));
            if self.rng.random_ratio(1, 2) {
                self.groups[0]
                    .commands
                    .push(Command::ConfirmBlocks(CallRef(u64::MAX - round), word));
            }
            self.catch_up();
        }
        self.drain();
        self.replay_each_log_alone();
    }
}

#[test]
fn every_replica_pauses_the_payments_that_a_naive_ledger_does_and_no_others() {
    let seen = for_each_seed(|seed| {
        let mut cluster = Cluster::run(
            seed,
            Traffic { is_hostile: false, has_payments: true, has_batches: false, has_caps: false },
        );
        cluster.go_on_after_a_loss();
        cluster.check_double_entry();
        cluster.compare_with_naive_ledger();
        cluster.verify();
        cluster
    });
    for kind in ["", "pay: ", "hold: ", "post: ", "return: "] {
        for event in ["paused debit", "paused credit", "decided beside a pause"] {
            assert!(seen.contains(&format!("{kind}{event}")), "no run reaches {kind}{event}");
        }
    }
}
