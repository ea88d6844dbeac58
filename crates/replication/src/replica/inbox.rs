//! Handles the Raft messages that a replica receives, and discards the answers of a peer that has
//! restarted.

use raft::StateRole;
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::cluster::Cluster;
use crate::facts::Position;
use crate::packet::{Append, Message};
use crate::topology::NodeId;

impl Replica {
    /// Stops counting a peer's acknowledgements and its vote, because its disk may have lost them.
    /// Counting them could commit an entry that too few replicas hold, or elect two leaders in one
    /// term.
    pub fn forget(&mut self, node: NodeId) {
        if !self.members.all().has(node) {
            return;
        }
        self.promises.forget(node);
        self.raft.mut_prs().get_mut(node.0.into()).into_iter().for_each(|progress| progress.matched = 0);
        if let Some(leader) = &mut self.leader {
            leader.forget(node, self.raft.store());
        }
        if self.raft.state == StateRole::Candidate && self.raft.prs().votes().contains_key(&node.0.into()) {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    /// Handles one message. A replica in restart recovery ignores them all, and afterwards it
    /// ignores any candidate whose log ends below its vote floor.
    pub fn receive(&mut self, cluster: &mut Cluster, from: NodeId, term: u64, message: Message) {
        use MessageType::*;
        if !self.admission.is_admitted() || !self.members.all().has(from) {
            return;
        }
        let blank = |msg_type| eraftpb::Message { msg_type, from: from.0.into(), term, ..Default::default() };
        let voting = |msg_type, committed: Position| eraftpb::Message {
            commit: committed.index,
            commit_term: committed.term,
            ..blank(msg_type)
        };
        match message {
            Message::Append(append) => self.take_append(cluster, append, blank(MsgAppend)),
            Message::Canvass { last, .. } if last < self.admission.floor() => {}
            Message::Canvass { trial, last, committed } => {
                let request = voting(if trial { MsgRequestPreVote } else { MsgRequestVote }, committed);
                self.step(cluster, eraftpb::Message { index: last.index, log_term: last.term, ..request });
            }
            Message::Vote { trial, granted, committed } => {
                let answer =
                    voting(if trial { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse }, committed);
                self.step(cluster, eraftpb::Message { reject: !granted, ..answer });
            }
            Message::TakeOver if self.storage.durable >= self.admission.floor() => {
                self.step(cluster, blank(MsgTimeoutNow))
            }
            Message::Confirm { round } => {
                cluster.send(from, self.group, term.max(self.raft.term), Message::Confirmed { round })
            }
            _ if term > self.raft.term => {
                self.raft.become_follower(term, raft::INVALID_ID);
                self.absorb(cluster);
            }
            _ if term < self.raft.term => {}
            Message::Appended { index, committed } if index <= self.log().last().index => {
                self.note_appended(from, index, committed);
                self.step(cluster, eraftpb::Message { index, ..blank(MsgAppendResponse) });
            }
            Message::Refused { index, hint } => self.note_refused(from, index, hint),
            Message::Confirmed { round } => self.note_confirmed(from, round),
            Message::Appended { .. } | Message::Record { .. } | Message::TakeOver => {}
        }
    }

    fn take_append(&mut self, cluster: &mut Cluster, append: Append, blank: eraftpb::Message) {
        // Ignore the current leader during our pre-vote. A leader that can send but cannot commit
        // would otherwise cancel every campaign against it.
        if blank.term == self.raft.term
            && self.raft.state == StateRole::PreCandidate
            && self.election.has_cause()
        {
            return;
        }
        let Append { previous, oldest, entries, causes, committed } = append;
        cluster.causes.merge(&causes);
        if blank.term >= self.raft.term {
            let out_of_reach =
                oldest && previous.index >= self.raft.raft_log.committed && !self.log().holds(previous);
            self.catch_up.needs = out_of_reach.then_some(previous.index);
        }
        let entries = entries
            .into_iter()
            .zip(previous.index + 1..)
            .map(|(entry, index)| entry.into_entry(index))
            .collect();
        let message = eraftpb::Message {
            index: previous.index,
            log_term: previous.term,
            commit: committed,
            entries,
            ..blank
        };
        self.step(cluster, message);
    }
}
