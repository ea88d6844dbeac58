//! Dispatches each call, message and disk result to the part of the node that handles it.

use replication::{Location, NodeId};
use service::{Call, Caller, Reply, RetryReason};

use super::{CallId, Effect, Node, hosted};
use crate::disk::{Checkpoint, Done};
use crate::{Message, group};

impl Node {
    pub(super) fn call(&mut self, id: CallId, caller: Caller, call: Call) {
        let reply = match call {
            Call::Status => Reply::Status(Box::new(self.status())),
            Call::ChangeMachines(_) if caller != Caller::Operator => Reply::Forbidden,
            _ if self.replicator.is_retired() => Reply::Retry(RetryReason::Draining),
            Call::ChangeMachines(change) => self.change_machines(*change),
            _ if self.replicator.topology().location(self.config.me) == Location::Witness => {
                Reply::Retry(RetryReason::Witness)
            }
            _ if self.replicator.is_draining() => Reply::Retry(RetryReason::Draining),
            call => return self.gateway.call(id, caller, call, &self.config, &mut self.outbox),
        };
        self.outbox.effects.push(Effect::Reply(id, reply));
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let Self { replicator, replicas, config, outbox, .. } = self;
        match message {
            Message::Replication(packet) => replicator.receive(outbox.now, from, packet),
            _ if replicator.is_retired() => {}
            // The witness runs at a less trusted location, so it may take part in replication but
            // must never read or change the ledger.
            _ if replicator.topology().location(from) == Location::Witness => {}
            Message::ReplicaRequest(partition, origin, request) => {
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.on_replica_request(origin, request, outbox);
                }
            }
            Message::LeaderRequest(partition, request) => {
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.reconcile_role(replicator, config, outbox);
                    replica.on_leader_request(request, replicator, config, outbox);
                }
            }
            Message::Response(origin, response) => {
                self.gateway.on_response(origin, response, outbox)
            }
            Message::Copying(progress) => self.state_transfers.heard(from, progress, outbox.now),
        }
    }

    pub(super) fn disk_done(&mut self, done: Done) {
        let Self { replicator, replicas, outbox, .. } = self;
        match done {
            Done::LogWritten(took) => replicator.log_written(outbox.now, took),
            Done::LogRead(read, entries) => replicator.log_read(read, entries),
            Done::Archived(partition, end) => {
                // A replica may be dropped while its last batches are still being written.
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.archived(end);
                }
            }
            Done::Held(partition) => self.start_replica(partition),
            Done::Released(partition) => replicator.released(group(partition)),
            Done::LookedUp(results) => {
                for (lookup, result) in results {
                    hosted(replicas, lookup.partition).looked_up(lookup.token, result, outbox);
                }
            }
            Done::ArchiveRead(results) => {
                for (read, scanned) in results {
                    hosted(replicas, read.partition)
                        .query_handler
                        .scan_finished(read, scanned, outbox);
                }
            }
            Done::Checkpointed { partition, index } => {
                assert_eq!(
                    self.checkpointing.take(),
                    Some(partition),
                    "the disk finished a checkpoint that the node had not started"
                );
                replicator.checkpointed(group(partition), index);
            }
            Done::Fetching { partition, bytes_done, bytes_total } => {
                self.state_transfers.progress(partition, bytes_done, bytes_total)
            }
            Done::Fetched(checkpoint) => {
                let Checkpoint { applied, ledger } = *checkpoint;
                self.state_transfers.end(ledger.id());
                if replicator.checkpoint_fetched(outbox.now, group(ledger.id()), applied) {
                    hosted(replicas, ledger.id()).install(ledger, outbox);
                } else {
                    outbox.effects.push(Effect::Discard(Box::new(ledger)));
                }
            }
            Done::FetchFailed(partition) => {
                self.state_transfers.end(partition);
                replicator.fetch_failed(outbox.now, group(partition));
            }
        }
    }
}
