//! One partition on this node: it applies the log to the ledger, feeds the archive, takes checkpoints,
//! answers the questions that any replica may, and passes work to its `leader` role when it has one.
//!
//! Invariant: while the ledger is lent out for a `replay` there is no leader, and no more is applied.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use ledger::{
    ArchivePosition, Command, Event, IdState, Origin, Partition, PartitionId, Prior, Request, Ruling,
};
use replication::Replicator;

use crate::confirmation::Query;
use crate::desk::{Desk, Search};
use crate::disk::{Finding, Job, Lookup};
use crate::latecomers::Latecomers;
use crate::leader::Leader;
use crate::mail::Mail;
use crate::message::{Answer, Question, Work};
use crate::replay::{self, Replay};
use crate::{Config, Effect, Map, Message, Time, group};

/// How much is applied at a time, so that a backlog or an import holds up nothing else for long.
const APPLY_BYTES_MAX: usize = 64 << 10;
/// A loan lasts a turn or two however short it is, and a follower must be able to outrun its leader.
const REPLAY_BYTES_MAX: usize = 4 * APPLY_BYTES_MAX;
const QUESTIONS_MAX: usize = 1 << 15;
/// Applying waits while the disk is this far behind.
const UNARCHIVED_BYTES_MAX: u64 = 32 << 20;
const LOOKUPS_MAX: usize = 1 << 15;
const EARLY_WORK_MAX: usize = 1 << 13;
/// What an entry costs the log beside its payload, and what opening an account costs a replay.
const ENTRY_OVERHEAD_BYTES: u64 = 48;
const ACCOUNT_BYTES: u64 = 32;
/// A checkpoint looks at every account, so a partition logs at least this much for each between two.
const LOG_BYTES_PER_ACCOUNT: u64 = 12;

#[derive(Debug)]
pub(crate) struct Replica {
    pub id: PartitionId,
    /// `None` while it is lent out.
    ledger: Option<Box<Partition>>,
    leader: Option<Leader>,
    pub desk: Desk,
    latecomers: Latecomers,
    loan: Loan,
    /// Work for a leader that others have heard of before it was ready, with when it came.
    early: VecDeque<(Time, Work)>,
    lookups: Map<u64, Asker>,
    next_lookup: u64,
    archived: ArchivePosition,
    /// The log applied since the last checkpoint, and the accounts that were in that one.
    bytes_since_checkpoint: u64,
    accounts_checkpointed: u64,
}

/// What waits for the ledger to come back, and when it may go again.
#[derive(Debug, Default)]
struct Loan {
    questions: Vec<(Origin, Question)>,
    /// A peer's checkpoint that is to take its place.
    successor: Option<Box<Partition>>,
    missed_sweep: bool,
    next_at: Time,
}

#[derive(Debug)]
enum Asker {
    Gateway(Origin),
    /// This replica, as leader, before it logs the claim.
    Claim(Request),
    Desk(Search),
}

impl Replica {
    pub fn new(ledger: Partition) -> Self {
        Self {
            id: ledger.id(),
            leader: None,
            desk: Desk::default(),
            latecomers: Latecomers::default(),
            loan: Loan::default(),
            early: VecDeque::new(),
            lookups: Map::default(),
            next_lookup: 0,
            archived: ledger.archive_end(),
            bytes_since_checkpoint: 0,
            accounts_checkpointed: ledger.account_count() as u64,
            ledger: Some(Box::new(ledger)),
        }
    }

    pub fn ledger(&self) -> Option<&Partition> {
        self.ledger.as_deref()
    }

    /// The leader's role, if this replica has it, with the ledger.
    pub fn leading(&mut self) -> Option<(&mut Leader, &Partition)> {
        self.leader.as_mut().zip(self.ledger.as_deref())
    }

    /// Takes a peer's checkpoint in place of the present ledger.
    pub fn install(&mut self, ledger: Partition, mail: &mut Mail) {
        self.archived(ledger.archive_end());
        (self.bytes_since_checkpoint, self.accounts_checkpointed) = (0, ledger.account_count() as u64);
        (self.leader, self.latecomers) = (None, Latecomers::default());
        let place = if self.ledger.is_some() { &mut self.ledger } else { &mut self.loan.successor };
        mail.effects.extend(place.replace(Box::new(ledger)).map(Effect::Discard));
    }

    /// Takes up or lays down the leader's role. Call it before anything else touches that role.
    pub fn follow_role(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        let Some(ledger) = &self.ledger else { return };
        let term = replicator.leading(group(self.id));
        if term != self.leader.as_ref().map(|leader| leader.term) {
            let cause = replicator.cause(group(self.id));
            self.leader = term.map(|term| Leader::new(term, cause, ledger, config, mail.now));
            self.take_early_work(replicator, config, mail);
        }
    }

    fn take_early_work(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        for (_, work) in mem::take(&mut self.early) {
            self.work(work, replicator, config, mail);
        }
    }

    pub fn is_due_to_lead(&self, replicator: &Replicator) -> bool {
        self.ledger.is_some() && self.leader.is_none() && replicator.leading(group(self.id)).is_some()
    }

    pub fn work(&mut self, work: Work, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        let Some((leader, ledger)) = self.leading().filter(|(it, ledger)| it.is_ready_for(&work, ledger))
        else {
            if self.early.len() < EARLY_WORK_MAX {
                self.early.push_back((mail.now, work));
            }
            return;
        };
        match work {
            Work::Claim(..) | Work::Reserve(_) | Work::Expect(_) | Work::Open(..)
                if !leader.takes_new_work(ledger, config) => {}
            Work::Claim(request, prior) => leader.log(Command::Claim(request, prior)),
            Work::Reserve(request) if !leader.is_new_reserve(request.transfer) => {}
            Work::Reserve(request) | Work::ReserveAgain(request) => leader.log(Command::Reserve(request)),
            Work::Expect(account) => leader.expect(account, ledger),
            Work::ClaimAgain(request) => self.look_up(request.transfer.id, Asker::Claim(request), mail),
            Work::Deliver(delivery, cause) => {
                if replicator.rely_on(cause) {
                    leader.take(delivery, ledger, config, mail);
                }
            }
            Work::Open(origin, openings, signature) => leader.log(Command::Open(origin, openings, signature)),
            Work::Order(origin, order) => leader.log(Command::Order(origin, order)),
            Work::Read(origin, account) => {
                leader.read(origin, Query::Balance(account), ledger.id(), replicator)
            }
            Work::Inquire(origin, inquiry) => {
                leader.read(origin, Query::Office(inquiry), ledger.id(), replicator)
            }
            Work::Consult(origin, matter) => {
                leader.read(origin, Query::Desk(matter), ledger.id(), replicator)
            }
        }
    }

    pub fn reads_confirmed(&mut self, through: u64, mail: &mut Mail) {
        if let Some((leader, ledger)) = self.leading() {
            leader.reads_confirmed(through, ledger, mail);
        }
        self.consult(mail);
    }

    fn consult(&mut self, mail: &mut Mail) {
        let Some(matters) = self.leader.as_mut().map(|leader| mem::take(&mut leader.queries.matters)) else {
            return;
        };
        self.at_desk(mail, |desk, ledger, mail| {
            matters.into_iter().for_each(|(origin, matter)| desk.consult(origin, matter, ledger, mail));
        });
    }

    /// Lets the desk work, and gives the disk what that calls for. A reading needs the newest records there.
    fn at_desk(&mut self, mail: &mut Mail, work: impl FnOnce(&mut Desk, &Partition, &mut Mail)) {
        let (Some(ledger), readings) = (&self.ledger, mail.readings.len()) else { return };
        work(&mut self.desk, ledger, mail);
        if mail.readings.len() > readings {
            self.archive(mail);
        }
        while let Some(search) = self.desk.searches.pop() {
            self.look_up(search.id, Asker::Desk(search), mail);
        }
    }

    pub fn drop_early_work(&mut self) {
        self.early.clear();
    }

    /// Fetches together the accounts whose owners these messages will ask for.
    pub fn prefetch(&self, messages: &VecDeque<Message>) {
        let accounts = messages.iter().filter_map(|message| match *message {
            Message::Ask(partition, _, Question::Owner(account)) if partition == self.id => Some(account),
            _ => None,
        });
        self.ledger.iter().for_each(|ledger| ledger.prefetch_accounts(accounts.clone()));
    }

    pub fn ask(&mut self, origin: Origin, question: Question, mail: &mut Mail) {
        let Some(ledger) = &self.ledger else {
            let has_room = self.loan.questions.len() < QUESTIONS_MAX;
            return self.loan.questions.extend(has_room.then_some((origin, question)));
        };
        match question {
            Question::Owner(account) => {
                mail.answer(origin, Answer::Owner(ledger.account(account).map(|account| account.member)));
            }
            Question::Decision(id) => match ledger.id_state(id) {
                IdState::Claimed(holder) => {
                    self.latecomers.add(id, origin);
                    mail.answer(origin, Answer::Claimed(holder));
                }
                IdState::Ruled(ruling) => mail.answer(origin, Answer::Ruled(ruling)),
                IdState::NotRecent => self.look_up(id, Asker::Gateway(origin), mail),
            },
            Question::Feed(request) => {
                self.at_desk(mail, |desk, ledger, mail| desk.feed(origin, request, ledger, mail));
            }
        }
    }

    fn look_up(&mut self, id: ledger::TransferId, asker: Asker, mail: &mut Mail) {
        if self.lookups.len() < LOOKUPS_MAX {
            self.next_lookup += 1;
            self.lookups.insert(self.next_lookup, asker);
            mail.lookups.push(Lookup { partition: self.id, id, token: self.next_lookup });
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
            (Asker::Desk(search), finding) => return search.end(finding, mail),
            (Asker::Claim(_), Finding::Unreadable) => return,
            (Asker::Claim(request), Finding::AbsentBelow(position)) => {
                (request, Prior::AbsentBelow(position))
            }
            (Asker::Claim(request), Finding::Decided(decision)) => {
                // A recent ruling is told when the claim is applied, and says which call brought it about.
                if self.ledger().is_some_and(|it| it.id_state(decision.transfer.id) == IdState::NotRecent) {
                    mail.answer(request.origin, Answer::Ruled(Ruling { decision, origin: None }));
                }
                (request, Prior::Decided)
            }
        };
        if let Some(leader) = &mut self.leader {
            leader.log(Command::Claim(request, prior));
        }
    }

    /// As leader, applies what has committed, and tells `ruled` of each ruling. Returns whether more may wait.
    pub fn apply(
        &mut self,
        replicator: &mut Replicator,
        config: &Config,
        mail: &mut Mail,
        mut ruled: impl FnMut(Ruling, &mut Mail),
    ) -> bool {
        if self.leader.is_none() {
            return false;
        }
        let (entries, more) = self.take_committed(replicator, APPLY_BYTES_MAX);
        if let Some((leader, ledger)) = self.leader.as_mut().zip(self.ledger.as_mut())
            && !entries.is_empty()
        {
            let mut events = Vec::new();
            replay::apply(ledger, &entries, &mut events);
            for event in &events {
                match *event {
                    Event::Late(request) => self.latecomers.add(request.transfer.id, request.origin),
                    Event::Ruled { ruling, .. } => {
                        self.latecomers.tell(ruling, mail);
                        ruled(ruling, mail);
                    }
                    _ => {}
                }
            }
            leader.applied(events, replicator.cause(group(self.id)), ledger, config, mail);
            if leader.has_caught_up(ledger) {
                self.take_early_work(replicator, config, mail);
            }
            self.consult(mail);
        }
        more
    }

    /// As follower, lends the ledger out with what has committed.
    pub fn lend(&mut self, replicator: &mut Replicator, config: &Config, mail: &mut Mail) {
        let is_led_elsewhere = mail.leader(self.id).is_some_and(|leader| leader != mail.me);
        if self.leader.is_some() || is_led_elsewhere && mail.now < self.loan.next_at {
            return;
        }
        let (entries, more) = self.take_committed(replicator, REPLAY_BYTES_MAX);
        if let Some(ledger) = self.ledger.take_if(|_| !entries.is_empty()) {
            self.loan.next_at = if more { mail.now } else { mail.now + config.tuning.replay_gap };
            mail.effects.push(Effect::Replay(Replay { ledger, entries, events: Vec::new() }));
        }
    }

    /// Returns the rulings that the replay came upon.
    pub fn take_back(
        &mut self,
        Replay { mut ledger, events, .. }: Replay,
        mail: &mut Mail,
    ) -> impl Iterator<Item = Ruling> + use<> {
        if let Some(successor) = self.loan.successor.take() {
            mail.effects.push(Effect::Discard(mem::replace(&mut ledger, successor)));
        }
        self.ledger = Some(ledger);
        if mem::take(&mut self.loan.missed_sweep) {
            self.archive(mail);
        }
        for (origin, question) in mem::take(&mut self.loan.questions) {
            self.ask(origin, question, mail);
        }
        let ruling =
            |event: &Event| if let Event::Ruled { ruling, .. } = *event { Some(ruling) } else { None };
        events.iter().filter_map(ruling).for_each(|ruling| self.latecomers.tell(ruling, mail));
        events.into_iter().filter_map(move |event| ruling(&event))
    }

    /// When the next entry or replay is due, if it waits for nothing but time.
    pub fn wake_at(&self, replicator: &Replicator, now: Time) -> Option<Time> {
        match &self.leader {
            Some(leader) => leader.entry_due(self.id, replicator),
            None => Some(self.loan.next_at).filter(|&due| due > now),
        }
    }

    /// Also returns whether there may be more.
    fn take_committed(&mut self, replicator: &mut Replicator, bytes_max: usize) -> (Vec<Bytes>, bool) {
        let has_room =
            self.ledger().is_some_and(|it| it.archive_end().0 < self.archived.0 + UNARCHIVED_BYTES_MAX);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while has_room
            && bytes < bytes_max
            && let Some((_, payload)) = replicator.next_committed(group(self.id))
        {
            bytes += payload.len();
            self.bytes_since_checkpoint += payload.len() as u64 + ENTRY_OVERHEAD_BYTES;
            entries.push(payload);
        }
        (entries, bytes >= bytes_max)
    }

    pub fn archived(&mut self, end: ArchivePosition) {
        self.archived = self.archived.max(end);
    }

    pub fn sweep(&mut self, config: &Config, mail: &mut Mail) {
        self.archive(mail);
        while self.early.pop_front_if(|(came, _)| *came + config.tuning.resend_after <= mail.now).is_some() {}
        let stale = mail.now.saturating_sub(config.tuning.resend_after);
        self.at_desk(mail, |desk, ledger, mail| desk.sweep(stale, ledger, mail));
        self.loan.missed_sweep = self.ledger.is_none();
        if let Some((leader, ledger)) = self.leading() {
            leader.sweep(ledger, config, mail);
        }
    }

    fn archive(&mut self, mail: &mut Mail) {
        if let Some(records) = self.ledger.as_mut().and_then(|ledger| ledger.take_records()) {
            mail.disk(Job::Archive(self.id, records));
        }
    }

    /// How much there would be to replay, in hundredths of what calls for a checkpoint.
    pub fn checkpoint_urgency(&self, replicator: &Replicator, config: &Config) -> u64 {
        let Some(ledger) = &self.ledger else { return 0 };
        if replicator.wants_checkpoint(group(self.id)) {
            return u64::MAX;
        }
        let opened = ledger.account_count() as u64 - self.accounts_checkpointed;
        let worth =
            config.tuning.checkpoint_after_bytes.max(self.accounts_checkpointed * LOG_BYTES_PER_ACCOUNT);
        // An image is taken on this thread, so one that comes cheap is worth taking early.
        let percent = if ledger.is_quick_to_image() { 125 } else { 100 };
        percent * (self.bytes_since_checkpoint + opened * ACCOUNT_BYTES) / worth
    }

    pub fn checkpoint(&mut self, replicator: &Replicator, mail: &mut Mail) {
        self.archive(mail);
        let (partition, Some(ledger)) = (self.id, &self.ledger) else { return };
        mail.disk(Job::Checkpoint {
            partition,
            applied: replicator.applied(group(partition)),
            image: ledger.image(),
        });
        (self.bytes_since_checkpoint, self.accounts_checkpointed) = (0, ledger.account_count() as u64);
    }
}
