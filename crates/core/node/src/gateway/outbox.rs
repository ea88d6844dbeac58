//! Collects what the gateway's tasks ask of the cluster, and their replies. Execution finds the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use ledger::{CallRef, Command, MemberId, PartitionId, Placement};
use replication::{NodeId, Proof};

use crate::gateway_handover::{GatewayView, ReaderPlace};
use crate::message::{Query, Request};
use crate::offer::Offer;
use crate::outbox::{Errand, Source, Staged};
use crate::{CheckValue, Effect, Sealed, Time};

pub(crate) struct Outbox {
    pub me: NodeId,
    pub placement: Placement,
    pub now: Time,
    pub view: GatewayView,
    /// A proof of a loss that has yet to be handed over.
    pub proof: Option<Proof>,
    /// Likewise the members whose cursors have been accepted while the ledger has not resumed.
    pub followers: Vec<MemberId>,
    /// Likewise the furthest place that each member's own readers have reached.
    pub readers: BTreeMap<MemberId, ReaderPlace>,
    /// The commands since the last [`Self::batch_staged`]. The gateway may take a task's out again.
    pub staged: Vec<Staged>,
    pub offers: Vec<Sealed<Offer>>,
    pub errands: Vec<Errand>,
    pub effects: Vec<Effect>,
}

impl Outbox {
    pub fn new(me: NodeId, placement: Placement, view: GatewayView, now: Time) -> Self {
        let (followers, readers, staged, offers, errands, effects) = Default::default();
        Self {
            me,
            placement,
            now,
            view,
            proof: None,
            followers,
            readers,
            staged,
            offers,
            errands,
            effects,
        }
    }

    pub fn log(&mut self, partition: PartitionId, command: Command) {
        self.staged.push(Staged::new(partition, command));
    }

    /// The same for a transfer, with the check value that has followed it since it arrived.
    pub fn log_checked(&mut self, partition: PartitionId, command: Command, check: CheckValue) {
        self.staged.push(Staged { partition, command, check });
    }

    /// Sends the staged commands on their way, together.
    pub fn batch_staged(&mut self) {
        if !self.staged.is_empty() {
            self.errands.push(Errand::Log(mem::take(&mut self.staged)));
        }
    }

    /// Runs a step of a task, and logs `companion` in each partition in which the step has logged.
    pub fn accompany<T>(&mut self, companion: Command, step: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.staged.len();
        let result = step(self);
        let partitions: BTreeSet<_> = self.staged[before..].iter().map(|it| it.partition).collect();
        partitions.into_iter().for_each(|it| self.log(it, companion.clone()));
        result
    }

    /// Asks the nearest replica at once, so the answer may be stale.
    pub fn ask(&mut self, partition: PartitionId, origin: CallRef, query: Query) {
        self.send_request(partition, Request { origin, after: None, query });
    }

    /// Asks the nearest replica after a barrier, so the answer is linearizable.
    pub fn read(&mut self, partition: PartitionId, origin: CallRef, query: Query) {
        self.read_from(Source::NEAREST, partition, origin, query);
    }

    pub fn read_from(
        &mut self,
        source: Source,
        partition: PartitionId,
        origin: CallRef,
        query: Query,
    ) {
        self.errands.push(Errand::Read(source, (partition, origin, query).into()));
    }

    pub fn send_request(&mut self, partition: PartitionId, request: Request) {
        self.send_request_to(Source::NEAREST, partition, request);
    }

    pub fn send_request_to(&mut self, source: Source, partition: PartitionId, request: Request) {
        let check = request.check_value(partition);
        self.errands.push(Errand::Ask(source, partition, request, check));
    }
}

#[cfg(test)]
impl Outbox {
    /// For a ledger with one partition, which has no leader.
    pub fn for_tests(me: NodeId) -> Self {
        let placement = Placement { key: [0; 16], partitions: std::num::NonZeroU16::MIN };
        let routes = smallvec::smallvec![replication::Route::Pending];
        let is_local = smallvec::smallvec![true];
        Self::new(
            me,
            placement,
            GatewayView { routes, is_local, ..GatewayView::default() },
            Time::ZERO,
        )
    }

    /// Has execution's outbox run the errands.
    pub fn hand_to(&mut self, execution: &mut crate::outbox::Outbox) {
        self.batch_staged();
        execution.routes = self.view.routes.to_vec();
        self.errands.drain(..).for_each(|errand| execution.run(errand));
    }
}
