//! Scripts in which the logs that survive a disaster end in different epochs, so that the recovery
//! must cut them and have some epochs executed again.

use ledger::{DeclineReason, Epoch, Intent, Outcome, PartitionId, Transfer};
use node::CallId;
use recovery::{Folders, Plan};
use replication::simulation::PacketKind;
use replication::{LogCut, Site};
use service::{Call, Caller};
use uuid::Uuid;

use super::degraded::cut_off_site_b;
use super::helpers::{P0, P1, P2, append, raft};
use super::recoveries::recover;
use super::scripts;
use crate::clock::ms;
use crate::coverage::Seen;
use crate::failure::{check, fail};
use crate::faults::BadDisk;
use crate::invariants::group;
use crate::nodes::*;
use crate::recovery::{Attempt, Stage};
use crate::world::World;

scripts![
    recovery_does_not_reopen_an_epoch_that_a_log_skipped,
    replica_that_lags_behind_a_leader_with_a_slow_clock_states_a_true_time,
    recovery_does_not_execute_the_epochs_after_its_cut: FullWitness,
    recovery_drops_a_lost_credit_from_every_replica: FullWitness,
    recovery_does_not_execute_an_epoch_that_another_log_has_on_one_disk,
    later_recoveries_keep_the_first_cut: FullWitness,
    recovery_drops_the_receipts_of_entries_that_another_log_has_lost: RotatingRoles & FullWitness,
    recovery_does_not_trust_a_lookup_in_an_archive_that_it_gave_up: RotatingRoles & FullWitness,
    recovery_asks_about_a_request_that_only_one_log_has_executed: RotatingRoles & FullWitness,
    recovery_gives_up_a_checkpoint_between_the_stable_epoch_and_the_cut: RotatingRoles,
    recovery_with_the_witness_drops_a_fork_whole: RotatingRoles & FullWitness,
    recovery_does_not_pay_a_transfer_that_the_lost_site_declined: FullWitness,
    recovery_does_not_pay_a_declined_transfer_after_the_lost_site_changed_leaders: FullWitness,
    recovery_does_not_pay_a_declined_transfer_after_forty_changes_of_leader: FullWitness,
    recovery_does_not_pay_a_transfer_that_was_declined_just_after_a_change_of_leader: FullWitness,
    recovery_does_not_pay_a_declined_transfer_although_the_witness_missed_some_leaders: BareMajorities & Unwitnessed,
    recovery_does_not_pay_a_transfer_that_was_declined_while_the_witness_was_down: BareMajorities & Unwitnessed,
    new_leader_waits_for_the_witness_although_the_whole_other_site_is_in_contact: ProductionRoles & BareMajorities & Unwitnessed,
    second_recovery_does_not_pay_a_transfer_that_was_declined_before_the_first,
    recovery_keeps_a_last_entry_that_the_lost_site_took_over: FullWitness,
    recovery_without_the_witness_keeps_a_settlement_that_both_sites_had: ProductionRoles,
    recovery_without_the_witness_keeps_a_decline_that_both_sites_had: ProductionRoles,
    recovery_without_the_witness_does_not_pay_a_declined_transfer,
];

/// Site A's disks would be the same if site B had stored the entry and answered `settled`.
fn recovery_without_the_witness_does_not_pay_a_declined_transfer(world: &mut World) {
    let declined = decline_at_b_what_a_has_logged(world);
    expect_it_to_stay_unpaid(world, declined, B | W);
}

fn recovery_does_not_pay_a_transfer_that_the_lost_site_declined(world: &mut World) {
    let declined = decline_at_b_what_a_has_logged(world);
    expect_it_to_stay_unpaid(world, declined, B);
}

/// The witness's position is then several terms past the one in which the logs part.
fn recovery_does_not_pay_a_declined_transfer_after_the_lost_site_changed_leaders(
    world: &mut World,
) {
    let declined = decline_at_b_what_a_has_logged(world);
    change_leaders_at_b(world);
    expect_it_to_stay_unpaid(world, declined, B);
}

/// There are more changes than the witness remembers while both sites serve.
fn recovery_does_not_pay_a_declined_transfer_after_forty_changes_of_leader(world: &mut World) {
    let declined = decline_at_b_what_a_has_logged(world);
    // One partition's record would be enough to cut all the logs before the transfer.
    for partition in world.partitions() {
        (0..40).for_each(|_| elect_another_leader(world, partition, B));
    }
    expect_it_to_stay_unpaid(world, declined, B);
}

/// The new leader commits without the witness, which answers pings but has yet to finish a write.
/// The site is lost as soon as it has answered.
fn recovery_does_not_pay_a_transfer_that_was_declined_just_after_a_change_of_leader(
    world: &mut World,
) {
    let [first, other] = log_an_entry_that_only_site_b_gets(world);
    world.hang_disk(W.id(), ms(600));
    world.reach("a2 or a3 leads", |world| world.leader(P0).is_some());
    let call = send(world, A2, other);
    if !world.run_until(ms(200), |world| world.is_answered(call)) {
        world.expect_reason(A2, "the witness to store the change of leader");
    }
    decline_at(world, A2, [first, other]);
    world.kill(W);
    expect_it_to_stay_unpaid(world, first, A);
}

fn recovery_does_not_pay_a_declined_transfer_although_the_witness_missed_some_leaders(
    world: &mut World,
) {
    let transfers = log_an_entry_that_only_site_b_gets(world);
    world.kill(W);
    (0..6).for_each(|_| elect_another_leader(world, P0, A2 | A3));
    world.start(W);
    world.pay_until_settled(A2);
    decline_at(world, A2, transfers);
    world.wait_about_a_second();
    expect_it_to_stay_unpaid(world, transfers[0], A);
}

/// Only b1 hears of site A's new leader, and it is lost with that site. So the leader must decide
/// nothing until the witness is back.
fn recovery_does_not_pay_a_transfer_that_was_declined_while_the_witness_was_down(
    world: &mut World,
) {
    let [first, other] = log_an_entry_that_only_site_b_gets(world);
    world.kill(W);
    world.reconnect(A, B1);
    let executed = world.invariants.reference(P0).ledger().epoch();
    world.expect_refusal_in_isolation_at(A);
    let epoch = world.invariants.reference(P0).ledger().epoch();
    check!(epoch == executed, "the new leader has committed an epoch without the witness");
    world.expect_reason(A2, "the witness to store the change of leader");
    if world.rng.percent(50) {
        world.swap_disk(W.id(), BadDisk::Empty);
    }
    world.start(W);
    world.pay_until_settled(A2);
    decline_at(world, A2, [first, other]);
    expect_it_to_stay_unpaid(world, first, A | B1);
}

/// In the script above, site A's isolation would refuse the transfers too. Here only the wait does.
fn new_leader_waits_for_the_witness_although_the_whole_other_site_is_in_contact(world: &mut World) {
    world.evict(Site::B);
    world.expect_voters(A);
    world.quiesce();
    world.kill(W);
    world.expect_service_at(A);
    world.kill(A1);
    world.expect_refusal_at(A);
    check!(!world.replicator(A2.id()).is_isolated(), "site B's contact does not count");
    world.expect_reason(A2, "the witness to store the change of leader");
    world.start(W);
    world.pay_until_settled(A2);
}

/// Site A serves alone with three voters. The entry has the first of two transfers, of which only one
/// can settle. Site B is then cut off, and the leader a1 dies.
fn log_an_entry_that_only_site_b_gets(world: &mut World) -> [Transfer; 2] {
    world.evict(Site::B);
    world.expect_voters(A);
    world.quiesce();
    world.require("a1 leads", world.p0_replica(A1).leads);
    let transfers = spend_twice(world);
    world.hold(|packet| append(packet, A1, A) && packet.partition() == Some(P0));
    let before = world.p0_replica(A1).last;
    send(world, A1, transfers[0]);
    world.reach("site B has the entry", |world| world.p0_replica(B1).last > before);
    world.wait(30..=40);
    world.cut(A, B);
    world.kill(A1);
    transfers
}

/// A campaign fails if the leader has just logged something, so it is repeated.
fn elect_another_leader(world: &mut World, partition: PartitionId, among: Nodes) {
    let leader = |world: &World| world.leader(partition).filter(|&it| among.has(it));
    world.reach("the site has a leader", |world| leader(world).is_some());
    let next = (among - Nodes::from_iter(leader(world))).iter().next().expect("there are two");
    let has_won = (0..10).any(|_| {
        world.campaign(next.into(), partition);
        world.run_until(ms(100), |world| leader(world) == Some(next))
    });
    world.require("another replica leads", has_won);
    world.wait(20..=30);
}

/// The first recovery gives up one machine of site B. Site A is still cut off, and keeps the entry.
fn second_recovery_does_not_pay_a_transfer_that_was_declined_before_the_first(world: &mut World) {
    let declined = decline_at_b_what_a_has_logged(world);
    change_leaders_at_b(world);
    let logged = world.p0_replica(A1).last;
    world.kill(B3);
    recover(world, B3);
    world.expect_service_at(B1 | B2);
    world.require("site A still has the entry", world.p0_replica(A1).last == logged);
    expect_it_to_stay_unpaid(world, declined, B);
}

/// There are more changes than a leader reports to the witness.
fn change_leaders_at_b(world: &mut World) {
    for _ in 0..6 {
        let leader = world.leader(P0).expect("site B serves");
        world.restart(leader.into());
        world.wait_about_a_second();
        world.pay_until_settled(B1);
    }
}

/// Site A's disks are as they are in the scripts above, but here site B had the entry too.
fn recovery_keeps_a_last_entry_that_the_lost_site_took_over(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer(P0);
    expect_the_decision_of_b_to_stand(world, transfer, B);
}

fn recovery_without_the_witness_keeps_a_settlement_that_both_sites_had(world: &mut World) {
    world.quiesce();
    let transfer = world.clients.workload.probe_transfer(P0);
    expect_the_decision_of_b_to_stand(world, transfer, B | W);
}

/// If the recovery left the request out, its ID would be free, and a late copy could settle.
fn recovery_without_the_witness_keeps_a_decline_that_both_sites_had(world: &mut World) {
    world.quiesce();
    let too_much = probe_balance(world, P0) as u64 + 1;
    let transfer = world.clients.workload.spend_probe_account(P0, P1, too_much);
    expect_the_decision_of_b_to_stand(world, transfer, B | W);
}

/// Both sites log the transfer, and site A is cut off before it learns of the commit.
fn expect_the_decision_of_b_to_stand(world: &mut World, transfer: Transfer, lost: Nodes) {
    world.hold(|packet| raft(packet, B, A) && packet.kind() != Some(PacketKind::Append));
    let before = world.p0_replica(A1).last;
    send(world, A1, transfer);
    // The lookup of its ID comes first, and may wait for the disk.
    world.reach("a1 has logged it", |world| world.p0_replica(A1).last > before);
    world.wait(30..=40);
    world.cut(A, B | W);
    world.expect_service_at(B);
    let decision = world.decision(transfer.id).map(|(_, decision)| decision);
    let log = world.p0_replica(A1);
    world.require(
        "only site B has decided it",
        decision.is_some() && log.committed < log.last.index,
    );
    world.kill(lost);
    // A running leader would learn of the commit from the acknowledgements that are held.
    if lost.has(W.id()) {
        world.kill(A);
    }
    world.repair_links();
    recover(world, lost);
    let kept = world.decision(transfer.id).map(|(_, decision)| decision);
    check!(kept == decision, "{decision:?} has become {kept:?}");
    world.resume();
}

/// Site A logs a transfer just before it is cut off. Site B spends the money on another, and then
/// declines the first.
fn decline_at_b_what_a_has_logged(world: &mut World) -> Transfer {
    world.quiesce();
    let [first, other] = spend_twice(world);
    world.hold(|packet| append(packet, A, B));
    send(world, A1, first);
    world.wait(30..=40);
    world.cut(A, B | W);
    world.expect_voters(B);
    decline_at(world, B1, [first, other]);
    first
}

fn spend_twice(world: &mut World) -> [Transfer; 2] {
    let balance = probe_balance(world, P0) as u64;
    [(); 2].map(|()| world.clients.workload.spend_probe_account(P0, P1, balance))
}

fn decline_at(world: &mut World, gateway: Nodes, [first, other]: [Transfer; 2]) {
    for transfer in [other, first] {
        let call = send(world, gateway, transfer);
        world.reach("the serving site answers", |world| world.is_answered(call));
    }
    let outcome = world.decision(first.id).map(|(_, decision)| decision.outcome);
    world.require("that site has declined it", matches!(outcome, Some(Outcome::Declined(_))));
}

/// The simulated members resend what they were told to, so this looks before they can.
fn expect_it_to_stay_unpaid(world: &mut World, declined: Transfer, lost: Nodes) {
    world.kill(lost);
    world.repair_links();
    recover(world, lost);
    let outcome = world.decision(declined.id).map(|(_, decision)| decision.outcome);
    check!(outcome != Some(Outcome::Settled), "the recovery has paid a declined transfer");
    world.resume();
}

/// The log of partition 0 skips the epoch of a declined transfer and the one before it, and the log
/// of partition 1 ends with that transfer. If partition 0 could log a credit in the earlier epoch
/// after the recovery, the transfer would settle when it is executed again.
fn recovery_does_not_reopen_an_epoch_that_a_log_skipped(world: &mut World) {
    world.quiesce();
    let leaders: Nodes = [P0, P1].into_iter().filter_map(|it| world.leader(it)).collect();
    let gateway = Nodes::from_iter((world.setup.nodes & B).iter().find(|&it| !leaders.has(it)));
    let balance = probe_balance(world, P1);
    let unfunded = world.clients.workload.spend_probe_account(P1, P2, balance as u64 + 1);

    stall(world, &[P0]);
    let other = world.clients.workload.probe_transfer_between(P1, P2);
    commit(world, gateway, other, P1);
    let call = commit(world, gateway, unfunded, P1);
    let epoch = world.invariants.reference(P1).logged();
    stall(world, &[P0, P1]);
    let later = world.clients.workload.probe_transfer(P2);
    commit(world, gateway, later, P2);
    world.kill(leaders);
    stall(world, &[P1]);
    world.reach("the transfer is answered", |world| world.is_answered(call));
    let index_closing = |epoch| world.invariants.reference(P0).index_closing(epoch);
    let skips = index_closing(epoch.previous()) == index_closing(epoch.next());
    world.require("the first log skips its epoch", skips);

    let plan = recover(world, leaders);
    world.require("the logs are cut at that epoch", cut_of(&plan).last_epoch == epoch.0);
    check!(plan.risk.is_none(), "the plan sees {:?}", plan.risk);
    let credit = world.clients.workload.probe_transfer_between(P0, P1);
    world.clients.send_until_answered(world.now, Caller::Operator, Call::Transfer(credit));
    world.wait_about_a_second();
    world.resume();
    let declined = Outcome::Declined(DeclineReason::InsufficientFunds);
    let outcome = world.decision(unfunded.id).map(|(_, decision)| decision.outcome);
    check!(outcome == Some(declined), "the declined transfer is now {outcome:?}");
}

/// Site B's log of partition 0 runs far beyond the cut. If the new ledger had to execute those epochs,
/// empty as they are, it would answer nothing until it had.
fn recovery_does_not_execute_the_epochs_after_its_cut(world: &mut World) {
    stop_checkpoints(world);
    world.evict(Site::B);
    world.expect_voters(A);
    world.wait_about_a_second();
    world.hold(|packet| append(packet, A, B) && packet.partition() == Some(P1));
    for _ in 0..200 {
        let transfer = world.clients.workload.probe_transfer(P0);
        settle(world, transfer);
    }
    world.wait(20..=30);
    world.kill(A);
    world.hold(|_| false);
    world.clear_maintenance();
    let last = world.inspect_directory(B1.id()).epochs[&group(P0)].last;
    let cut = cut_of(&recover(world, A)).last_epoch;
    world.require("the log is long past the cut", last.0 >= cut + 200);
    let transfer = world.clients.workload.probe_transfer(P1);
    world.clients.send_until_answered(world.now, Caller::Operator, Call::Transfer(transfer));
    let logged = |world: &World| world.invariants.reference(P1).logged_transfers;
    let before = logged(world);
    world.reach("the new ledger logs a transfer", |world| logged(world) > before);
    let epoch = world.invariants.reference(P1).logged();
    check!(
        epoch < last,
        "the cut is at {cut}, a log ended at {last}, and service began at {epoch}"
    );
    world.expect_service();
}

/// All of site B has the committed entry that holds the receipt. b3's log is shorter than the
/// others, so the conversion adds no entry to it, and Raft finds nothing in it to replace. b2 loses
/// its disk afterwards, and is sent the entry as it was first logged.
fn recovery_drops_a_lost_credit_from_every_replica(world: &mut World) {
    let lost = leave_site_b_with_a_credit_and_without_its_debit(world);
    recover(world, A);
    check!(world.decision(lost.id).is_none(), "the transfer whose debit was lost is decided");
    world.expect_service();
    world.swap_disk(B2.id(), BadDisk::Empty);
    world.start(B2);
    world.expect_service_at(B2);
}

/// The transfer involves only partition 1, but b1 alone has its epoch in partition 0. If b1 answered
/// it and then lost its disk, the next recovery would cut the logs before an acknowledged transfer.
fn recovery_does_not_execute_an_epoch_that_another_log_has_on_one_disk(world: &mut World) {
    world.quiesce();
    world.hold(|packet| append(packet, A1, ALL - B1) && packet.partition() == Some(P0));
    let transfer = world.clients.workload.probe_transfer(P1);
    commit(world, A1, transfer, P1);
    world.wait(20..=30);
    world.kill(A | W);
    world.require("b1 alone has the entry", world.p0_replica(B1).last > world.p0_replica(B2).last);
    world.hold(|packet| append(packet, B1, ALL) && packet.partition() == Some(P0));
    recover(world, A | W);
    world.require("the transfer is before the cut", world.decision(transfer.id).is_some());
    world.reach("the second partition has a leader", |world| world.leader(P1).is_some());
    for _ in 0..50 {
        let gateway = world.rng.pick(&[B1, B2]);
        send(world, gateway, transfer);
        world.wait(0..=40);
    }
    world.resume();
}

/// b1 and b2 are lost before they have passed on the first recovery's entries. The second ledger's
/// own entries therefore get indexes that the first recovery had cut. The third recovery cuts the
/// logs much later, and they are then replayed from before the first cut.
fn later_recoveries_keep_the_first_cut(world: &mut World) {
    let lost = leave_site_b_with_a_credit_and_without_its_debit(world);
    recover(world, A);
    world.kill(B1 | B2);
    world.swap_disk(B1.id(), BadDisk::Empty);
    let plan = recover(world, A | B2);
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    check!(world.decision(lost.id).is_none(), "the transfer whose debit was lost is decided");
    world.expect_service();
    let plan = recover(world, A | B2);
    check!(plan.risk.is_none(), "the plan sees {:?}", plan.risk);
    world.expect_service();
}

/// Site A settles a transfer alone, and is lost. Site B has the credit's receipt in partition 0, and
/// none of the later entries of partition 1.
fn leave_site_b_with_a_credit_and_without_its_debit(world: &mut World) -> Transfer {
    stop_checkpoints(world);
    world.evict(Site::B);
    world.expect_voters(A);
    world.wait_about_a_second();
    world.hold(|packet| append(packet, A, B) && packet.partition() == Some(P1));
    let transfer = world.clients.workload.probe_transfer_between(P1, P0);
    let call = send(world, A1, transfer);
    world.reach("the transfer is acknowledged", |world| world.is_answered(call));
    let (epoch, _) = world.decision(transfer.id).expect("it has been answered");
    world.reach("b3 has its receipt", |world| receipted(world, B3, P0) >= Some(epoch));
    world.hold(|it| append(it, A, B) && it.partition() == Some(P1) || append(it, A, B3));
    (0..5).for_each(|_| world.pay_until_settled(A1));
    world.wait(20..=30);
    world.require("b3's log is shorter", world.p0_replica(B3).last < world.p0_replica(B1).last);
    world.kill(A);
    world.hold(|_| false);
    world.clear_maintenance();
    transfer
}

/// The receipts lie before the cut, but they hold credits from site A's entries of partition 1, and
/// the kept log has site B's entries in those epochs.
fn recovery_drops_the_receipts_of_entries_that_another_log_has_lost(world: &mut World) {
    stop_checkpoints(world);
    fork_the_log_of_p1(world);
    let transfer = world.clients.workload.probe_transfer_between(P1, P0);
    settle(world, transfer);
    let (epoch, _) = world.decision(transfer.id).expect("it has been answered");
    reconnect_all_but_p1(world, B);
    lose_site_a(world);
    world.require("b2 has the credit's receipt", receipted(world, B2, P0) >= Some(epoch));
    let cut = cut_of(&recover(world, A));
    world.require("its epoch is before the cut", epoch.0 <= cut.last_epoch);
    check!(world.decision(transfer.id).is_none(), "the transfer whose debit was lost is decided");
    world.expect_service();
}

/// Site A logs a rival for the ID of site B's first transfer, with a lookup that searched far into its
/// own archive. In the new ledger site B's transfer comes first, and has left the dedup window by the
/// time that the rival is executed.
fn recovery_does_not_trust_a_lookup_in_an_archive_that_it_gave_up(world: &mut World) {
    let (first, _, epoch) = lose_site_a_with_a_rival(world);
    // An answer would keep the first transfer from being decided.
    let plan =
        world.attempt_recovery(Attempt { lost: A, asks_no_senders: true, ..Attempt::default() });
    let cut =
        cut_of(&plan.unwrap_or_else(|failed| fail!(Stuck, "the recovery ends in {failed:?}")));
    world.require("the rival is before the cut", epoch.0 <= cut.last_epoch);
    let decided = world.decision(first.id).map(|(_, decision)| decision.transfer);
    check!(decided == Some(first), "the ID has been used for {decided:?}");
    world.expect_service();
}

/// The rival's log has its receipt, but that epoch is executed again beside the other log's fork.
fn recovery_asks_about_a_request_that_only_one_log_has_executed(world: &mut World) {
    let (first, rival, _) = lose_site_a_with_a_rival(world);
    let asked = recover(world, A).in_doubt;
    check!(asked.iter().any(|it| it.1 == Intent::Payment(rival.into())), "nobody was asked");
    let decided = world.decision(first.id).map(|(_, decision)| decision.transfer);
    check!(decided != Some(first), "the ID of a settled transfer has been used for another");
    world.expect_service();
}

/// Returns site B's transfer, the rival that site A has settled under its ID, and the rival's epoch.
fn lose_site_a_with_a_rival(world: &mut World) -> (Transfer, Transfer, Epoch) {
    stop_checkpoints(world);
    let first = fork_the_log_of_p1(world);
    for _ in 0..3 * world.setup.tuning.dedup_window {
        let transfer = world.clients.workload.probe_transfer(P1);
        settle(world, transfer);
    }
    world.wait(50..=60);
    let mut rival = world.clients.workload.probe_transfer(P0);
    rival.id = first.id;
    settle(world, rival);
    let (epoch, _) = world.decision(first.id).expect("it has been answered");
    reconnect_all_but_p1(world, B);
    lose_site_a(world);
    (first, rival, epoch)
}

/// Only b2 catches up in partition 0, and its checkpoint holds credits whose debits are lost. The
/// command may be killed while it gives that checkpoint up.
fn recovery_gives_up_a_checkpoint_between_the_stable_epoch_and_the_cut(world: &mut World) {
    world.quiesce();
    fork_the_log_of_p1(world);
    let forked = world.invariants.reference(P0).logged();
    reconnect_all_but_p1(world, B2);
    let earlier = world.disk(B2).checkpoint_index(group(P0));
    for sent in 0..250 {
        if sent >= 100 && world.disk(B2).checkpoint_index(group(P0)) > earlier {
            break;
        }
        let transfer = world.clients.workload.probe_transfer_between(P1, P0);
        // An answer would also wait for the witness, and site A would log too many epochs meanwhile.
        send(world, A1, transfer);
        world.reach("the transfer is decided", |world| world.decision(transfer.id).is_some());
    }
    lose_site_a(world);
    let epochs_of = |node: Nodes, it| world.inspect_directory(node.id()).epochs[&group(it)].clone();
    let (checkpoint, last) = (epochs_of(B2, P0).checkpoint, epochs_of(B1, P1).last);
    world
        .require("b2 has a checkpoint of a forked epoch", forked < checkpoint && checkpoint < last);

    let killed_at = Some((Stage::WriteLog, world.rng.within(1..=4)));
    let first = world.attempt_recovery(Attempt { lost: A, killed_at, ..Attempt::default() });
    world.require("the command is killed", first.is_err());
    let plan = recover(world, A);
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    world.expect_service_at(B2);
}

/// Like the three scripts above, but the witness keeps its disk, and knows where the logs fork.
fn recovery_with_the_witness_drops_a_fork_whole(world: &mut World) {
    if world.rng.percent(50) {
        stop_checkpoints(world);
    }
    let first = fork_the_log_of_p1(world);
    let to = world.rng.pick(&[B, B2]);
    reconnect_all_but_p1(world, to);
    let credits = [(); 100].map(|()| world.clients.workload.probe_transfer_between(P1, P0));
    credits.into_iter().for_each(|transfer| settle(world, transfer));
    lose_site_a_alone(world);
    let plan = recover(world, A);
    check!(plan.risk.is_some(), "the plan says that nothing can be lost");
    let is_decided = |transfer: &Transfer| world.decision(transfer.id).is_some();
    check!(!is_decided(&first), "a transfer of the fork is decided");
    check!(!credits.iter().any(is_decided), "a transfer whose debit was lost is decided");
    world.expect_service_at(B2);
}

/// Cuts site B off while it leads partition 1. It logs hundreds of epochs that never commit, and
/// site A goes on from where they began. Returns the first of site B's transfers.
fn fork_the_log_of_p1(world: &mut World) -> Transfer {
    // A leader that cannot commit keeps doubling its interval, and would log too few epochs.
    let interval = std::mem::take(&mut world.setup.tuning.epoch_interval);
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
    let leader = world.leader(P1).filter(|&it| B.has(it)).unwrap_or(B3.id());
    if world.leader(P1) != Some(leader) {
        world.campaign(leader.into(), P1);
    }
    world.reach("site B leads", |world| world.replicator(leader).takes_proposals(group(P1)));
    world.cut(B, A | W);
    let transfers: Vec<_> = (0..400).map(|_| world.clients.workload.probe_transfer(P1)).collect();
    // The lookup of an ID may be slow, and the first transfer must come before the others in the log.
    let last = |world: &World| world.replica(leader, P1).map(|it| it.last);
    let before = last(world);
    send(world, leader.into(), transfers[0]);
    world.reach("the first transfer is logged", |world| last(world) > before);
    // The leader stops logging once it has noticed the cut.
    for &transfer in &transfers[1..] {
        send(world, leader.into(), transfer);
        world.run(interval / 2);
    }
    cut_off_site_b(world);
    world.reconnect(B, W);
    world.run(world.setup.tuning.call_deadline);
    transfers[0]
}

/// Site A does not hear of site B's epochs meanwhile, so it stays below them.
fn reconnect_all_but_p1(world: &mut World, to: Nodes) {
    world.hold(|packet| {
        let is_of_p1 = packet.partition() == Some(P1) || packet.kind().is_none();
        is_of_p1 && (packet.goes(A, B) || packet.goes(B, A))
    });
    world.reconnect(A, to);
}

/// The witness loses its disk too. Otherwise the recovery would cut the logs where they fork.
fn lose_site_a(world: &mut World) {
    lose_site_a_alone(world);
    world.swap_disk(W.id(), BadDisk::Empty);
}

fn lose_site_a_alone(world: &mut World) {
    world.wait(500..=600);
    world.kill(A);
    world.hold(|_| false);
    world.reconnect(A, B);
}

pub(super) fn stop_checkpoints(world: &mut World) {
    world.setup.tuning.checkpoint_after_bytes = node::Tuning::default().checkpoint_after_bytes;
    world.restart(ALL);
    world.reach("the cluster is back to normal", World::is_normal);
    world.quiesce();
}

fn stall(world: &mut World, partitions: &'static [PartitionId]) {
    let is_stalled = |partition| partitions.contains(&partition);
    world.hold(move |it| append(it, ALL, ALL) && it.partition().is_some_and(is_stalled));
}

fn send(world: &mut World, gateway: Nodes, transfer: Transfer) -> CallId {
    world.call(gateway.id(), Caller::Operator, Call::Transfer(transfer))
}

/// Sends a transfer, and waits until the log of its debit has committed it.
fn commit(world: &mut World, gateway: Nodes, transfer: Transfer, log: PartitionId) -> CallId {
    let logged = |world: &World| world.invariants.reference(log).logged_transfers;
    let (before, call) = (logged(world), send(world, gateway, transfer));
    world.reach("the transfer is committed", |world| logged(world) > before);
    call
}

fn settle(world: &mut World, transfer: Transfer) {
    let call = send(world, A1, transfer);
    world.reach("the transfer is acknowledged", |world| world.is_answered(call));
}

fn probe_balance(world: &World, partition: PartitionId) -> i64 {
    let account = world.clients.workload.probe_account(partition);
    world.invariants.reference(partition).ledger().account(account).expect("it is open").balance.0
}

/// The epoch of the last receipt on a node's disk.
fn receipted(world: &World, node: Nodes, partition: PartitionId) -> Option<Epoch> {
    world.inspect_directory(node.id()).epochs[&group(partition)].receipted
}

fn cut_of(plan: &Plan) -> LogCut {
    plan.start.topology.log_cuts().last().expect("a recovery cuts the logs").clone()
}

/// The leader allows a replica to lag by some hundreds of milliseconds on its own clock, which here
/// are many seconds. The time that a recovery states must allow for that lag.
fn replica_that_lags_behind_a_leader_with_a_slow_clock_states_a_true_time(world: &mut World) {
    world.quiesce();
    // The other nodes would otherwise replace a1, because its heartbeats become too rare.
    world.setup.tuning.replication.heartbeat_interval = ms(5);
    world.restart(ALL);
    world.reach("a1 leads again", |world| world.is_normal() && world.p0_replica(A1).leads);
    world.set_clock_rate(A1.id(), 5);
    world.hold(|packet| append(packet, ALL, B3) && packet.partition() == Some(P0));
    for _ in 0..45 {
        world.pay_until_settled(B2);
        world.run(ms(100));
        // Only b3 survives, beside empty machines.
        let mut folders: Folders =
            (B | W).iter().map(|it| (name(it).into(), Default::default())).collect();
        folders.insert("b3".into(), world.inspect_directory(B3.id()));
        if let Ok(plan) = Plan::new(&world.cluster_file(), &folders, Uuid::max()) {
            world.check_dry_run(&plan, B3);
        }
    }
    world.require("a dry run loses a commit", world.trace.coverage.of(Seen::DryRunStatedATime) > 0);
    world.set_clock_rate(A1.id(), 100);
    world.resume();
}
