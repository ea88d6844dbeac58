//! Random runs with ordered batches of transfers, pays and holds.

use super::reference::Career;
use super::workload::Traffic;
use super::{Cluster, for_each_seed};

const BATCHES: Traffic =
    Traffic { is_hostile: false, has_payments: true, has_batches: true, has_caps: false };

#[test]
fn p3_p6_every_replica_decides_ordered_batches_as_a_naive_ledger_does() {
    let seen = for_each_seed(|seed| {
        let mut cluster = Cluster::run(seed, BATCHES);
        cluster.check_double_entry();
        cluster.compare_with_naive_ledger();
        cluster.verify();
        cluster.check_backups();
        cluster.check_standby();
        cluster
    });
    let common = ["in order", "spends its batch's credit", "contested funds", "room in doubt"];
    let of_each = ["", "pay: ", "hold: "].into_iter();
    let expected = of_each.flat_map(|kind| common.map(|event| format!("{kind}{event}")));
    for event in expected.chain(["hold: slot in doubt".into()]) {
        assert!(seen.contains(&event), "no run reaches {event}");
    }
}

#[test]
fn no_ordered_step_makes_a_replica_panic_diverge_or_create_money_under_the_newest_rules() {
    for seed in 0..60 {
        let traffic = Traffic { is_hostile: seed % 2 == 0, ..BATCHES };
        Cluster::run_under(seed, traffic, Some(Career::NEWEST)).check_double_entry();
    }
}
