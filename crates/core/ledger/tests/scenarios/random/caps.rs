//! Random runs under the newest rules, in which members have caps and their debits are stopped.

use super::workload::Traffic;
use super::{Cluster, for_each_seed};

const CAPS: Traffic =
    Traffic { is_hostile: false, has_payments: true, has_batches: true, has_caps: true };

#[test]
fn p14_p15_every_replica_applies_caps_and_stops_as_a_naive_ledger_does() {
    let seen = for_each_seed(|seed| {
        let mut cluster = Cluster::run(seed, Traffic { has_batches: seed % 3 > 0, ..CAPS });
        cluster.check_double_entry();
        cluster.compare_with_naive_ledger();
        cluster.verify();
        cluster.check_backups();
        cluster.check_standby();
        cluster
    });
    let declines = ["CapExceeded", "InsufficientFunds", "DebitsStopped", "AccountBlocked"];
    let kinds = ["", "pay: ", "hold: ", "return: ", "ordered: "];
    let of_kind = |kind| {
        let success = if kind == "hold: " { "Held" } else { "Settled" };
        let successes = ["slice", "bid"].map(|path| format!("{kind}{path}: Ok({success})"));
        successes.into_iter().chain(declines.map(|why| format!("{kind}bid: Ok(Declined({why}))")))
    };
    let others = [
        "hold: bid: Ok(Declined(TooManyHolds))",
        "ordered: bid: Ok(Held)",
        "ordered: bid: Err(\"contested funds\")",
        "ordered: bid: Err(\"broken chain\")",
        "own payment beyond the cap",
        "last of the headroom",
        "headroom taken in the epoch",
    ];
    for event in kinds.into_iter().flat_map(of_kind).chain(others.map(String::from)) {
        assert!(seen.contains(&event), "no run reaches {event}");
    }
}

#[test]
fn no_bid_makes_a_replica_panic_diverge_or_create_money() {
    for seed in 0..100 {
        Cluster::run(seed, Traffic { is_hostile: true, ..CAPS }).check_double_entry();
    }
}
