//! Random faults, some milliseconds to half a second apart.
//!
//! Each run draws its own mix, leaving many kinds out, since a run with a little of everything
//! never goes deep into anything. Some faults wait for a delicate moment, such as a change of
//! voters.

use std::time::Duration;

use ledger::PartitionId;
use replication::simulation::PacketKind;
use replication::{NodeId, Site};
use service::Reply;
use strum::{EnumIter, IntoEnumIterator};

use crate::clients::Sent;
use crate::dice::{ms, us};
use crate::disk::Task;
use crate::network::Link;
use crate::nodes::{A, ALL, B, DATA, Nodes, W};
use crate::trace::say;
use crate::world::World;

#[derive(Clone, Copy, Debug, EnumIter)]
enum Move {
    KillNode,
    KillLeader,
    KillSite,
    KillAll,
    Restart,
    Stop,
    Drain,
    Evict,
    UndoOrders,
    ChangeMachines,
    BeginBackup,
    Inspect,
    BadDisk,
    BadWitnessDisk,
    BadDisks,
    FailToMount,
    BackUp,
    SlowDisk,
    HungDisk,
    DamagedDisk,
    Pause,
    ClockJump,
    ClockRate,
    CutSites,
    CutSitesOneWay,
    CutNodeFromAll,
    CutNodeFromSite,
    CutNodeFromNode,
    CutSiteFromWitness,
    CutSiteFromAll,
    Flap,
    Lag,
    Loss,
    Echo,
    Hold,
    Release,
    Campaign,
    RetryStorm,
    AwaitDelicateMoment,
    StrikeAfterEvents,
    StartAll,
    Mend,
    Heal,
}

/// Whom a move strikes.
struct Aim {
    node: NodeId,
    other: NodeId,
    site: Nodes,
    partition: PartitionId,
    span: Duration,
}

/// What an operator does between the faults, on top of the moves that the run has drawn.
#[derive(Clone, Copy, Default)]
pub struct Chores {
    /// Runs `meridian recover`.
    pub recoveries: bool,
    /// Begins backups and inspections.
    pub cuts: bool,
    /// Replaces, adds and removes machines.
    pub changes: bool,
}

pub fn random_faults(world: &mut World, Chores { recoveries, cuts, changes }: Chores) {
    let variety = world.dice.pick(&[15, 30, 60]);
    let weigh = |kind| match kind {
        Move::StartAll | Move::Mend | Move::Heal => (world.dice.within(1..=3), kind),
        Move::BackUp | Move::AwaitDelicateMoment => (world.dice.within(1..=2), kind),
        Move::StrikeAfterEvents => (world.dice.pick(&[0, 0, 4, 30]), kind),
        // These take several steps to get anywhere, so a run that has them has many.
        Move::ChangeMachines | Move::BeginBackup | Move::Inspect => {
            (world.dice.pick(&[0, 0, 2, 10]), kind)
        }
        _ if world.dice.percent(variety) => (world.dice.pick(&[1, 2, 6]), kind),
        _ => (0, kind),
    };
    let mix: Vec<_> = Move::iter().map(weigh).collect();
    let gaps: &[u64] = world.dice.pick(&[&[1, 10, 60][..], &[2, 20, 100, 500], &[5, 200, 600]]);
    // A recovery can state a time only once the nodes have been up to date for a while.
    if recoveries && world.dice.percent(40) {
        world.wait(2000..=3000);
    }
    // A run with few recoveries has the time to get a site far behind.
    let eagerness = if recoveries { world.dice.pick(&[3, 25, 25]) } else { 0 };
    let mut end = world.now + world.dice.millis(1500..=4000) * if eagerness == 3 { 2 } else { 1 };
    while world.now < end {
        let (kind, aim) = (world.dice.weighted(&mix), aim(world));
        let node = aim.other;
        if world.dice.percent(30) {
            world.snapshot_disk(node);
        }
        if cuts && world.dice.percent(30) {
            world.ask_for_cut();
            world.ask_for_inspection();
        }
        make(world, kind, aim);
        if changes && world.dice.percent(20) {
            let node = self::aim(world).other;
            world.change_at_random(node);
        }
        if world.ghost.is_some() && world.dice.percent(15) {
            let friends = Nodes(world.dice.nonce());
            if world.dice.percent(30) {
                world.swap_ghosts_disk();
            }
            world.haunt(friends);
        }
        if recoveries {
            world.audit_dry_runs();
        }
        if recoveries && world.dice.percent(eagerness) {
            let began = world.now;
            world.recover_at_random(&mut |world| {
                let (kind, aim) = (world.dice.weighted(&mix), self::aim(world));
                make(world, kind, aim);
            });
            end += (world.now - began) / 2;
        }
        if !matches!(kind, Move::AwaitDelicateMoment) {
            let longest = world.dice.pick(gaps);
            world.wait(0..=longest);
        }
    }
    if world.dice.percent(25) {
        lose_a_site_after_healing(world);
    }
}

/// Whatever it has been through, a cluster that calls itself normal must survive that.
fn lose_a_site_after_healing(world: &mut World) {
    world.heal();
    world.put_recoveries_right();
    world
        .await_that("the last late packet is in", |world| !world.network.has_stragglers(world.now));
    world.wait(200..=300);
    world.await_that("the cluster is back to normal", World::is_normal);
    let site = world.dice.pick(&[A, B]);
    world.kill(site);
    let serves_alone =
        |world: &World, node| world.view(node).grant.holder().is_some() && world.serves(node);
    world.await_that("the other site serves", |world| {
        world.running().iter().all(|it| serves_alone(world, it))
    });
    let first = world.clients.calls.len();
    world.await_that("it settles or declines a new transfer", |world| {
        let is_new =
            |sent: &Sent| matches!(sent.reply, Some((_, Reply::Decided { replayed: false, .. })));
        world.clients.calls[first..].iter().any(is_new)
    });
}

fn aim(world: &mut World) -> Aim {
    let nodes: Vec<_> = world.setup.nodes.iter().collect();
    let partition = PartitionId(world.dice.within(0..world.setup.placement.partitions.get()));
    let [node, other] =
        [(); 2].map(|()| nodes[usize::from(world.dice.within(1..=nodes.len() as u8)) - 1]);
    let node = world.leader(partition).filter(|_| world.dice.percent(25)).unwrap_or(node);
    Aim { node, other, site: world.dice.pick(&[A, B]), partition, span: world.dice.up_to(ms(300)) }
}

fn make(world: &mut World, kind: Move, Aim { node, other, site, partition, span }: Aim) {
    let (one, healthy) = (Nodes::from(node), Link::default());
    let some = world.dice.pick(&[one, site, ALL]);
    match kind {
        Move::KillNode => world.kill(one),
        Move::KillLeader => world.kill(world.leader(partition).into_iter().collect()),
        Move::KillSite => world.kill(site),
        Move::KillAll => world.kill(ALL),
        Move::Restart => world.restart(some),
        Move::Stop => {
            let nodes = world.dice.pick(&[one, some]);
            world.stop(nodes);
        }
        Move::Drain => order(world, some, None),
        Move::Evict => order(world, other.into(), Some(if site == A { Site::A } else { Site::B })),
        Move::UndoOrders => order(world, Nodes::default(), None),
        Move::ChangeMachines => world.change_at_random(other),
        Move::BeginBackup => world.ask_for_cut(),
        Move::Inspect => world.ask_for_inspection(),
        Move::BadDisk => world.restart_on_any_disk(one),
        Move::BadWitnessDisk => world.restart_on_any_disk(W),
        Move::BadDisks => {
            let nodes = world.dice.pick(&[one | other.into(), one | W, site]);
            world.restart_on_any_disk(nodes);
        }
        Move::FailToMount => {
            let nodes = world.dice.pick(&[one, one, W, one | other.into(), site]);
            world.fail_to_mount(nodes, 3 * span.as_millis() as u64);
        }
        Move::BackUp => world.back_up(),
        Move::SlowDisk => world.slow_disk(node, us(500) + span / 4),
        Move::HungDisk => world.hang_disk(node, 4 * span),
        Move::DamagedDisk => world.damage_disk(node, span.subsec_millis() / 3),
        Move::Pause => world.pause(some, 2 * span),
        Move::ClockJump => world.jump_clock(node, 20 * span),
        Move::ClockRate => {
            let percent = world.dice.pick(&[5, 50, 90, 150, 400]);
            world.set_clock_rate(node, percent);
        }
        Move::CutSites => world.cut(A, B),
        Move::CutSitesOneWay => world.cut_one_way(site, DATA - site),
        Move::CutNodeFromAll => world.cut(one, ALL),
        Move::CutNodeFromSite => world.cut(one, site),
        Move::CutNodeFromNode => world.cut(one, other.into()),
        Move::CutSiteFromWitness => world.cut(site, W),
        Move::CutSiteFromAll => world.cut(site, ALL - site),
        Move::Flap => flap(world, site, span),
        Move::Lag => world.disturb(some, ALL, Link { lag: span / 2, ..healthy }),
        Move::Loss => world.disturb(
            some,
            ALL,
            Link { loss_percent: 1 + span.subsec_millis() / 10, ..healthy },
        ),
        Move::Echo => world.disturb(some, ALL, Link { echo_percent: 10, ..healthy }),
        Move::Hold => hold(world, some),
        Move::Release => _ = world.release(|packet| packet.goes(ALL, some)),
        Move::Campaign => world.campaign(one, partition),
        Move::RetryStorm => world.retry_storm(40),
        Move::AwaitDelicateMoment => _ = world.run_until(span, is_delicate),
        Move::StrikeAfterEvents => world.strike_after_events(),
        Move::StartAll if world.dice.percent(50) => world.start_one_by_one(ALL),
        Move::StartAll => world.start(ALL),
        Move::Mend => world.mend(),
        Move::Heal => world.heal(),
    }
}

/// Often only some nodes hear of it.
fn order(world: &mut World, drained: Nodes, evicted: Option<Site>) {
    let some = Nodes(world.dice.nonce());
    let hearers = world.dice.pick(&[ALL, some]);
    world.order(hearers, drained, evicted);
}

/// Holds back some of what these nodes send to some others, until it is released or the links are
/// mended.
fn hold(world: &mut World, from: Nodes) {
    use PacketKind::*;
    let to = Nodes(world.dice.nonce() | world.dice.nonce()) & world.setup.nodes;
    let kinds = [
        Some(Append),
        Some(Acknowledgement),
        Some(ReadIndex),
        Some(RequestVote),
        Some(Vote),
        Some(TimeoutNow),
        None,
    ];
    let mut kinds: Vec<_> = kinds.into_iter().filter(|_| world.dice.percent(60)).collect();
    kinds.extend(world.dice.percent(25).then_some(Some(Heartbeat)));
    say!(world, Story, "HOLD {kinds:?} from {} to {to}", from & world.setup.nodes);
    world.hold(move |packet| packet.goes(from, to) && kinds.contains(&packet.kind()));
}

fn flap(world: &mut World, site: Nodes, span: Duration) {
    for _ in 0..3 {
        world.cut(site, DATA - site);
        world.wait(0..=span.as_millis() as u64);
        world.join(site, DATA - site);
        world.wait(0..=span.as_millis() as u64);
    }
}

fn is_delicate(world: &World) -> bool {
    world.machines.iter().any(|machine| {
        world.view(machine.id).is_in_transition()
            || machine.disk.any(|task| matches!(task, Task::Fetch { .. }))
    })
}
