//! One partition on this node: it applies the log to the ledger, feeds the archive, takes checkpoints,
//! answers the questions that any replica may, and passes work to its `leader` role when it has one.

use std::collections::VecDeque;
use std::mem;

use ledger::{
    ArchivePosition, Command, Event, IdState, Origin, Partition, PartitionId, Prior, Request, Ruling,
};
use replication::Replicator;

use crate::disk::{Finding, Job, Lookup};
use crate::leader::Leader;
use crate::mail::Mail;
use crate::message::{Answer, Question, Work};
use crate::{Config, Map, Time, entry, group};

/// How much is applied in one turn, so that a replay or an import does not starve the rest of the node.
const APPLY_BYTES_A_TURN: usize = 32 << 10;
/// Applying waits while the disk is this far behind.
const UNARCHIVED_BYTES_MAX: u64 = 32 << 20;
const LOOKUPS_MAX: usize = 1 << 15;
const EARLY_WORK_MAX: usize = 1 << 13;
/// What an entry costs the log beside its payload, and what an account costs a checkpoint or a replay.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
const ACCOUNT_BYTES: u64 = 32;

#[derive(Debug)]
pub(crate) struct Replica {
    pub ledger: Partition,
    pub leader: Option<Leader>,
    /// Work for a leader that others have heard of before it was ready, with when it came.
    early: VecDeque<(Time, Work)>,
    lookups: Map<u64, Asker>,
    next_lookup: u64,
    archived: ArchivePosition,
    /// The log applied since the last checkpoint, and the accounts that were in that one.
    bytes_since_checkpoint: u64,
    accounts_checkpointed: u64,
    /// Both are empty between turns, and kept for their room.
    commands: Vec<Command>,
    events: Vec<Event>,
}

#[derive(Debug)]
enum Asker {
    Gateway(Origin),
    /// This replica, as leader, before it logs the claim.
    Claim(Request),
}

impl Replica {
    pub fn new(ledger: Partition) -> Self {
        Self {
            leader: None,
            early: VecDeque::new(),
            lookups: Map::default(),
            next_lookup: 0,
            archived: ledger.archive_end(),
            bytes_since_checkpoint: 0,
            accounts_checkpointed: ledger.account_count() as u64,
            commands: Vec::new(),
            events: Vec::new(),
            ledger,
        }
    }

    /// Takes a peer's checkpoint in place of the present ledger, and returns that.
    pub fn install(&mut self, ledger: Partition) -> Partition {
        let (lookups, next_lookup) = (mem::take(&mut self.lookups), self.next_lookup);
        mem::replace(self, Self { lookups, next_lookup, ..Self::new(ledger) }).ledger
    }

    pub fn id(&self) -> PartitionId {
        self.ledger.id()
    }

    /// Takes up or lays down the leader's role. Call it before anything else touches that role.
    pub fn follow_role(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        let term = replicator.leading(group(self.id()));
        if term != self.leader.as_ref().map(|leader| leader.term) {
            let cause = replicator.cause(group(self.id()));
            self.leader = term.map(|term| Leader::new(term, cause, &self.ledger, config, mail.now));
            for (_, work) in mem::take(&mut self.early) {
                self.work(work, replicator, config, mail);
            }
        }
    }

    pub fn work(&mut self, work: Work, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        let Some(leader) = &mut self.leader else {
            if self.early.len() < EARLY_WORK_MAX {
                self.early.push_back((mail.now, work));
            }
            return;
        };
        match work {
            Work::Claim(..) | Work::Reserve(_) | Work::Open(..)
                if !leader.takes_new_work(&self.ledger, config) => {}
            Work::Claim(request, prior) => leader.log(Command::Claim(request, prior)),
            Work::Reserve(request) if !leader.is_new_reserve(request.transfer) => {}
            Work::Reserve(request) | Work::ReserveAgain(request) => leader.log(Command::Reserve(request)),
            Work::ClaimAgain(request) => self.look_up(request.transfer.id, Asker::Claim(request), mail),
            Work::Deliver(delivery, cause) => {
                if replicator.rely_on(cause) {
                    leader.log(Command::Deliver(delivery));
                }
            }
            Work::Open(origin, openings) => leader.log(Command::Open(origin, openings)),
            Work::Read(origin, account) => leader.read(origin, account, self.ledger.id(), replicator),
        }
    }

    pub fn drop_early_work(&mut self) {
        self.early.clear();
    }

    pub fn ask(&mut self, origin: Origin, question: Question, mail: &mut Mail) {
        match question {
            Question::Owner(account) => {
                mail.answer(
                    origin,
                    Answer::Owner(self.ledger.account(account).map(|account| account.member)),
                );
            }
            Question::Decision(id) => match self.ledger.id_state(id) {
                IdState::Claimed(holder) => mail.answer(origin, Answer::Claimed(holder)),
                IdState::Ruled(ruling) => mail.answer(origin, Answer::Ruled(ruling)),
                IdState::NotRecent => self.look_up(id, Asker::Gateway(origin), mail),
            },
        }
    }

    fn look_up(&mut self, id: ledger::TransferId, asker: Asker, mail: &mut Mail) {
        if self.lookups.len() < LOOKUPS_MAX {
            self.next_lookup += 1;
            self.lookups.insert(self.next_lookup, asker);
            mail.lookups.push(Lookup { partition: self.id(), id, token: self.next_lookup });
        }
    }

    pub fn looked_up(&mut self, token: u64, finding: Finding, mail: &mut Mail) {
        let asker = self.lookups.swap_remove(&token).expect("a lookup is answered once");
        let (request, prior) = match (asker, finding) {
            (Asker::Gateway(origin), Finding::Decided(decision)) => {
                return mail.answer(origin, Answer::Ruled(Ruling { decision, origin: None }));
            }
            (Asker::Gateway(origin), Finding::AbsentBelow(position)) => {
                return mail.answer(origin, Answer::Undecided(Some(position)));
            }
            (Asker::Gateway(origin), Finding::Unreadable) => {
                return mail.answer(origin, Answer::Undecided(None));
            }
            (Asker::Claim(_), Finding::Unreadable) => return,
            (Asker::Claim(request), Finding::AbsentBelow(position)) => {
                (request, Prior::AbsentBelow(position))
            }
            (Asker::Claim(request), Finding::Decided(decision)) => {
                if !matches!(self.ledger.id_state(decision.transfer.id), IdState::Ruled(_)) {
                    mail.answer(request.origin, Answer::Ruled(Ruling { decision, origin: None }));
                }
                (request, Prior::Decided)
            }
        };
        if let Some(leader) = &mut self.leader {
            leader.log(Command::Claim(request, prior));
        }
    }

    /// Applies what has committed, and tells `ruled` of each ruling. Returns whether more may be waiting.
    pub fn apply(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        mail: &mut Mail,
        mut ruled: impl FnMut(Ruling, &mut Mail),
    ) -> bool {
        let (id, mut bytes) = (self.id(), 0);
        while bytes < APPLY_BYTES_A_TURN
            && self.ledger.archive_end().0 < self.archived.0 + UNARCHIVED_BYTES_MAX
            && let Some((_, payload)) = replicator.next_committed(group(id))
        {
            bytes += payload.len();
            self.bytes_since_checkpoint += payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
            self.commands.extend(entry::commands(&payload));
        }
        self.ledger.prefetch(&self.commands);
        self.commands.drain(..).for_each(|command| self.ledger.apply(command, &mut self.events));
        for event in self.events.drain(..) {
            if let Event::Ruled { ruling, .. } = event {
                ruled(ruling, mail);
            }
            if let Some(leader) = &mut self.leader {
                leader.act_on(event, id, config, mail);
            }
        }
        if bytes > 0
            && let Some(leader) = &mut self.leader
        {
            leader.applied(replicator.cause(group(id)), &self.ledger, mail);
        }
        bytes >= APPLY_BYTES_A_TURN
    }

    pub fn archived(&mut self, end: ArchivePosition) {
        self.archived = self.archived.max(end);
    }

    pub fn sweep(&mut self, config: &Config, mail: &mut Mail) {
        self.archive(mail);
        while self.early.pop_front_if(|(came, _)| *came + config.tuning.resend_after <= mail.now).is_some() {}
        if let Some(leader) = &mut self.leader {
            leader.sweep(&self.ledger, config, mail);
        }
    }

    fn archive(&mut self, mail: &mut Mail) {
        if let Some(records) = self.ledger.take_records() {
            mail.disk(Job::Archive(self.id(), records));
        }
    }

    /// How much there would be to replay, in hundredths of what calls for a checkpoint. That is about the
    /// checkpoint's own size, so checkpoints write no more than the log does.
    pub fn checkpoint_urgency(&self, replicator: &Replicator, config: &Config) -> u64 {
        if replicator.wants_checkpoint(group(self.id())) {
            return u64::MAX;
        }
        let opened = self.ledger.account_count() as u64 - self.accounts_checkpointed;
        let worth = config.tuning.checkpoint_after_bytes.max(self.accounts_checkpointed * ACCOUNT_BYTES);
        100 * (self.bytes_since_checkpoint + opened * ACCOUNT_BYTES) / worth
    }

    pub fn checkpoint(&mut self, replicator: &Replicator, mail: &mut Mail) {
        self.archive(mail);
        let partition = self.id();
        mail.disk(Job::Checkpoint {
            partition,
            applied: replicator.applied(group(partition)),
            image: self.ledger.image(),
        });
        (self.bytes_since_checkpoint, self.accounts_checkpointed) = (0, self.ledger.account_count() as u64);
    }
}
