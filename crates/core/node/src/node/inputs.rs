//! Passes each call, message and word from the disk to the part that it is for.

use replication::{Location, NodeId};
use service::{Call, Caller, Reply, RetryReason};

use super::{CallId, Effect, Node, held};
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
            call => return self.gateway.call(id, caller, call, &self.config, &mut self.mail),
        };
        self.mail.effects.push(Effect::Reply(id, reply));
    }

    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let Self { replicator, replicas, config, mail, .. } = self;
        match message {
            Message::Replication(packet) => replicator.receive(mail.now, from, packet),
            _ if replicator.is_retired() => {}
            // The witness is in less trusted hands, and has no business with the ledger.
            _ if replicator.topology().location(from) == Location::Witness => {}
            Message::ReplicaRequest(partition, origin, question) => {
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.ask(origin, question, mail);
                }
            }
            Message::LeaderRequest(partition, work) => {
                if let Some(replica) = replicas.get_mut(&partition) {
                    replica.follow_role(replicator, config, mail);
                    replica.work(work, replicator, config, mail);
                }
            }
            Message::Response(origin, answer) => self.gateway.answer(origin, answer, mail),
            Message::Copying(progress) => self.copies.heard(from, progress, mail.now),
        }
    }

    pub(super) fn disk_done(&mut self, done: Done) {
        let Self { replicator, replicas, mail, .. } = self;
        match done {
            Done::LogWritten(took) => replicator.log_written(mail.now, took),
            Done::LogRead(read, entries) => replicator.log_read(read, entries),
            Done::Archived(partition, end) => {
                replicas.get_mut(&partition).into_iter().for_each(|replica| replica.archived(end));
            }
            Done::Held(partition) => self.take_on(partition),
            Done::Released(partition) => replicator.released(group(partition)),
            Done::LookedUp(findings) => {
                for (lookup, finding) in findings {
                    held(replicas, lookup.partition).looked_up(lookup.token, finding, mail);
                }
            }
            Done::ArchiveRead(excerpts) => {
                for (read, excerpt) in excerpts {
                    held(replicas, read.partition).desk.was_read(read, excerpt, mail);
                }
            }
            Done::Checkpointed { partition, index } => {
                self.checkpointing = None;
                replicator.checkpointed(group(partition), index);
            }
            Done::Fetching { partition, bytes_done, bytes_total } => {
                self.copies.progress(partition, bytes_done, bytes_total)
            }
            Done::Fetched(checkpoint) => {
                let Checkpoint { applied, ledger } = *checkpoint;
                self.copies.end(ledger.id());
                if replicator.checkpoint_fetched(mail.now, group(ledger.id()), applied) {
                    held(replicas, ledger.id()).install(ledger, mail);
                } else {
                    mail.effects.push(Effect::Discard(Box::new(ledger)));
                }
            }
            Done::FetchFailed(partition) => {
                self.copies.end(partition);
                replicator.fetch_failed(mail.now, group(partition));
            }
        }
    }
}
