//! The beginning and the end that every run shares. At the end all faults are healed, the cluster
//! must return to normal without help, and the final checks are made.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use ledger::{PartitionId, Transfer};
use service::{Call, Caller, Mode, OPENINGS_MAX, Reply};

use crate::clock::ms;
use crate::coverage::Seen;
use crate::disk::bytes_of;
use crate::failure::{check, fail};
use crate::invariants::group;
use crate::machine::Machine;
use crate::nodes::{ALL, name};
use crate::trace::say;
use crate::workload::open_new_accounts;
use crate::world::World;

/// Longer than any return to normal takes, including the longest hold-down. Only a run that is
/// stuck waits this long.
const TIMEOUT: Duration = Duration::from_secs(100);
/// How long the logs of an idle cluster must stay as they are, and how long they may take to stop.
const IDLE_FOR: Duration = ms(300);
const IDLE_WITHIN: Duration = ms(3000);
/// The entries after a log's last command call for no checkpoint until there is this much of them.
pub const IDLE_BYTES_MAX: u64 = 64 << 10;
const STORM_CALLS: usize = 30;

impl World<'_> {
    /// Bootstraps the cluster, opens the accounts, and starts the load.
    pub fn begin(&mut self) {
        self.start_one_by_one(ALL);
        for openings in self.clients.workload.openings().chunks(OPENINGS_MAX) {
            self.clients.send_until_answered(
                self.now,
                Caller::Operator,
                open_new_accounts(openings.to_vec()),
            );
        }
        self.await_that("the accounts are open", |world| world.clients.are_done());
        self.back_up();
        self.start_load();
    }

    /// Heals every fault, waits for the cluster to return to normal, and makes the final checks.
    pub fn end(&mut self) {
        self.heal();
        self.finish_recoveries();
        self.await_that("the cluster is back to normal", Self::is_normal);
        self.await_that("the usual leaders lead", Self::has_the_usual_leaders);
        self.upgrade_until_normal();
        self.settle_doubts_about_the_time();
        self.finish_live_feed();
        self.stop_load();
        // Wait before anything is sent again, because a transfer must finish even if its client has
        // given up.
        self.await_quiet();
        self.resolve_transfers();
        self.await_expiries();
        self.repeat_admin_operations();
        self.retries_write_nothing();
        self.read_accounts();
        self.finish_feeds();
        self.take_last_backup_cut();
        self.await_quiet();
        self.await_offloading();
        self.await_that("the logs are short", Self::logs_are_short);
        self.await_that("no disk keeps what has moved away", Self::disks_are_tidy);
        self.idle_cluster_writes_nothing();
        self.compare_replicas();
        self.invariants.check_double_entry();
        self.check_admin_operations();
        self.check_rules();
        self.check_backups();
        let references = self.invariants.references();
        let any_undecided = references.iter().any(|it| it.undecided_transfers > 0);
        self.trace.coverage.note_if(any_undecided, Seen::TransferLeftUndecided);
        let any_cut_off = references.iter().any(|it| it.has_cut_off_a_busy_epoch);
        self.trace.coverage.note_if(any_cut_off, Seen::CutoffAmidTransfers);
        self.check_order();
        let verdict = self.verdict();
        check!(verdict.violations() == 0, "the history breaks a promise\n{verdict}");
        self.check_earlier_histories();
    }

    /// Runs until `done` is true, and fails the run as stuck if that takes longer than `TIMEOUT`. An operator
    /// acts only if the status asks for the witness's own disk, or for room at a witness that has been given little.
    pub fn await_that(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        let (end, mut asked_since, mut has_tried) = (self.now + TIMEOUT, None, false);
        let mut full_since = None;
        while !done(self) {
            full_since = self.is_small_witness_full().then(|| full_since.unwrap_or(self.now));
            if full_since.take_if(|since| self.now > *since + ms(1500)).is_some() {
                self.enlarge_the_witness_or_waive();
            }
            asked_since =
                self.asks_for_the_witnesss_disk().then(|| asked_since.unwrap_or(self.now));
            if asked_since.take_if(|since| self.now > *since + ms(1500)).is_some() {
                self.end_the_wait_for_the_witnesss_disk(std::mem::replace(&mut has_tried, true));
            }
            if self.now > end {
                self.describe();
                fail!(Stuck, "timed out waiting until {what}");
            }
            self.run(ms(10));
        }
        say!(self, Events, "{what}");
    }

    /// Whether the cluster is healthy, both by the nodes' own status and by their internal state.
    pub fn is_normal(&self) -> bool {
        let says_so = |node: &node::Node| {
            let status = node.status();
            let is_still = !status.moving && status.topology_version == self.topology.version();
            is_still && status.mode == Mode::Normal && status.nodes.iter().all(|node| node.ready)
        };
        self.bad_disks().is_empty()
            && !self.any_grant_is_held()
            && self.every_replica_knows_the_voters()
            && self
                .partitions()
                .all(|partition| self.voters(partition).is_some_and(|it| it.count() == 5))
            && self.setup.nodes.iter().all(|node| self.view(node).has_caught_up())
            && self.setup.nodes.iter().all(|node| self.node(node).is_some_and(says_so))
    }

    fn has_the_usual_leaders(&self) -> bool {
        self.partitions().all(|partition| {
            self.leader(partition)
                == self.topology.group_config(group(partition)).succession().next()
        })
    }

    /// Runs until every call has its reply, nothing is in flight, and every replica has executed and
    /// archived every entry.
    pub fn await_quiet(&mut self) {
        // A leader may buffer a command for a few milliseconds, where the simulator cannot see it.
        // The cluster must therefore be quiet at two checks in a row.
        let was_quiet = Cell::new(false);
        self.await_that("nothing is in flight", |world| {
            let quiet = world.clients.are_done()
                && !world.network.has_stragglers(world.now)
                && world.machines.iter().all(Machine::is_idle)
                && world.partitions().all(|partition| world.is_at_rest(partition));
            was_quiet.replace(quiet) && quiet
        });
    }

    fn is_at_rest(&self, partition: PartitionId) -> bool {
        let reference = self.invariants.reference(partition);
        let epoch = reference.logged();
        let is_caught_up = |node| {
            let archived = self
                .machine(node)
                .disk
                .contents
                .partitions
                .get(&partition)
                .map(|it| it.archive.searchable());
            let applied = self.replicator(node).applied_position(group(partition)).index;
            self.replica(node, partition)
                .is_some_and(|it| [applied, it.last.index] == [reference.last_index(); 2])
                && archived == Some(reference.ledger().archive_end())
                && self.executor(node, partition).map(|it| it.partition().epoch()) == Some(epoch)
        };
        !reference.ledger().admin().has_unfinished_admin_work()
            && self.replicas_of(partition).iter().all(is_caught_up)
    }

    /// Whether every log has been compacted. A log keeps the entries since its checkpoint, and a
    /// bounded number of earlier ones for peers that are behind.
    pub fn logs_are_short(&self) -> bool {
        let tuning = &self.setup.tuning;
        self.partitions().all(|partition| {
            let image =
                bytes_of(self.invariants.reference(partition).ledger().image()).len() as u64;
            let uncheckpointed = 2 * (tuning.checkpoint_after_bytes + image);
            let bound = uncheckpointed + tuning.replication.retain_bytes_max;
            // Each upload of one partition puts an empty entry into every other's log.
            let idle_max = IDLE_BYTES_MAX + tuning.offloading.map_or(0, |_| uncheckpointed);
            self.replicas_of(partition).iter().all(|node| {
                let (used, idle) = self.machine(node).disk.contents.log_bytes(group(partition));
                used <= bound
                    && (idle <= IDLE_BYTES_MAX || idle <= idle_max && used + idle <= bound)
            })
        })
    }

    fn disks_are_tidy(&self) -> bool {
        self.partitions().all(|partition| {
            let mut disks = (self.setup.nodes - self.replicas_of(partition))
                .iter()
                .map(|it| &self.machine(it).disk.contents);
            disks.all(|disk| {
                !disk.partitions.contains_key(&partition) && disk.last_index(group(partition)) == 0
            })
        })
    }

    /// Sends again each transfer that has no final answer, until it has one.
    fn resolve_transfers(&mut self) {
        let mut open: BTreeSet<Transfer> = self.clients.workload.transfers().collect();
        for (transfer, reply) in self.clients.transfers() {
            if reply.is_some_and(|reply| !matches!(reply, Reply::Forbidden | Reply::DebitNotOpen)) {
                open.remove(&transfer);
            }
        }
        open.into_iter().for_each(|it| {
            self.clients.send_until_answered(self.now, Caller::Operator, Call::Transfer(it))
        });
        self.await_quiet();
    }

    /// Sends every admin operation again. This comes as late as possible, but before the final
    /// reads, which would show it if an operation took effect twice.
    fn repeat_admin_operations(&mut self) {
        for call in self.clients.workload.admin.operations().collect::<Vec<_>>() {
            self.clients.send_until_answered(self.now, Caller::Operator, call);
            self.await_that("an admin operation is answered", |world| world.clients.are_done());
        }
    }

    /// Checks that retrying decided transfers adds no transfer to any log. Every ID has
    /// been decided by now.
    fn retries_write_nothing(&mut self) {
        // A follower buffers a misdirected request for this long, and logs it if it becomes the
        // leader.
        self.run(self.setup.tuning.resend_after + self.setup.tuning.tick);
        let logged = |world: &Self| {
            world
                .invariants
                .references()
                .iter()
                .map(|reference| reference.logged_transfers)
                .sum::<u64>()
        };
        let (before, first) = (logged(self), self.clients.calls.len());
        self.retry_storm(STORM_CALLS);
        self.await_that("the storm is answered", |world| {
            world.clients.calls[first..].iter().all(|sent| sent.reply.is_some())
        });
        self.await_quiet();
        check!(
            logged(self) == before,
            "retries of stored outcomes logged {} transfers",
            logged(self) - before
        );
    }

    /// Checks that the logs stop growing once no client calls. Checkpoints that are due may still
    /// need a few epochs.
    fn idle_cluster_writes_nothing(&mut self) {
        let lengths = |world: &Self| -> u64 {
            world.invariants.references().iter().map(|reference| reference.last_index()).sum()
        };
        let end = self.now + IDLE_WITHIN;
        while let before = lengths(self)
            && self.run_until(IDLE_FOR, |world| lengths(world) > before)
        {
            if self.now > end {
                self.describe();
                fail!(Stuck, "the logs of an idle cluster are still growing after {IDLE_WITHIN:?}");
            }
        }
        self.await_quiet();
    }

    fn read_accounts(&mut self) {
        for opening in self.openings() {
            self.clients.send_until_answered(
                self.now,
                Caller::Operator,
                Call::Balance(opening.account),
            );
        }
    }

    fn compare_replicas(&self) {
        for partition in self.partitions() {
            let reference = bytes_of(self.invariants.reference(partition).ledger().image());
            for node in self.replicas_of(partition).iter() {
                let ledger = self.executor(node, partition).expect("it holds it").partition();
                check!(
                    bytes_of(ledger.image()) == reference,
                    "p{}: {}'s ledger differs",
                    partition.0,
                    name(node)
                );
            }
        }
    }
}
