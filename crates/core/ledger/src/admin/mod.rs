//! How an admin operation, which is a change or a cut-off, travels through the partitions.
//!
//! ```text
//!  epoch e        the admin partition logs it, and sends it with its votes if its ID is new
//!  end of e       every partition that it concerns carries it out
//!  epoch e + 1    they report with their votes, and the admin partition writes the audit log
//! ```
//!
//! All partitions act at the end of the same epoch, when no transfer is half done. A change
//! therefore never contradicts a vote, and a cut-off never holds one leg of a transfer alone. A
//! verification, a backup and a switch of the rules begin in the same way.
//!
//! | Module | Subject |
//! |---|---|
//! | `change`, `opening_batch`, `images` | What an operator can ask for |
//! | `audit_log`, `archived_log` | The record of it |
//! | `oversight`, `proposals` | The two-person rule, and what two operators have agreed on |
//! | `after_loss` | What a ledger withdraws when it may have lost some of these acts |

pub(crate) mod after_loss;
pub(crate) mod archived_log;
pub(crate) mod audit_log;
pub(crate) mod change;
pub(crate) mod images;
pub(crate) mod opening_batch;
pub(crate) mod oversight;
pub(crate) mod proposals;

use std::collections::BTreeMap;
use std::mem;

use model::{
    AdminAction, AdminOp, AdminOpId, AdminOutcome, Approval, ArchiveOffset, AuditAction, Change,
    CutoffTotals, Note, OpenedRange, OpenedSums, Opening, OpeningBatch, OpeningResult, OwnAct,
    Placement, Rules, StepKey,
};

use crate::admin::images::{LatestCut, Round};
use crate::admin::opening_batch::RecentBatches;
use crate::admin::oversight::Oversight;
use crate::admin::proposals::VotingKeys;
use crate::books::account_table::LOOKUPS_TOGETHER;
use crate::messages::admin::{Directive, Report};
use crate::messages::receipt::Stability;
use crate::messages::{Requests, Votes};
use crate::positions::Positions;
use crate::{
    AuditLog, Books, CallRef, Command, Divergence, Entry, Epoch, Event, Intent, OwnBlock,
    OwnChange, Told,
};

/// What a partition keeps for the operators. All of it is replicated.
#[derive(Clone, Debug)]
pub struct Admin {
    /// What came of the last finished epoch.
    pub(crate) reports: Vec<Report>,
    /// Only in the admin partition: the operations that it logged in that epoch. Before
    /// [`Rules::OVERSIGHT`] that includes repeats.
    pub(crate) submitted: Vec<(CallRef, AdminOp)>,
    pub(crate) audit_log: AuditLog,
    pub(crate) recent_batches: RecentBatches,
    /// Only the admin partition uses this.
    pub(crate) stability: Stability,
    pub(crate) verify: Round,
    pub(crate) cut: LatestCut,
    pub(crate) oversight: Oversight,
    /// It is `None` before rules 5.
    pub(crate) voting_keys: Option<VotingKeys>,
    /// A loss has taken back the rules that the two-person rule needs. It returns with them.
    pub(crate) awaits_two_person: bool,
    /// The requests for a standby's cut in the running epoch. It is empty between epochs, and is not stored.
    pub(crate) standby_cuts: Vec<model::CutTag>,
}

impl Admin {
    pub(crate) fn new(placement: &Placement) -> Self {
        Self {
            reports: Vec::new(),
            submitted: Vec::new(),
            audit_log: AuditLog::default(),
            recent_batches: RecentBatches::default(),
            stability: Stability::at(Epoch::default(), placement),
            verify: Round::default(),
            cut: LatestCut::default(),
            standby_cuts: Vec::new(),
            oversight: Oversight::default(),
            voting_keys: None,
            awaits_two_person: false,
        }
    }
}

impl Admin {
    /// Whether another epoch must be executed before the audit log is complete.
    pub fn has_unfinished_admin_work(&self) -> bool {
        !self.reports.is_empty() || !self.submitted.is_empty()
    }

    /// Adds its reports and directives to the votes of the first pass.
    pub(crate) fn add_to_votes(
        &mut self,
        books: &mut Books,
        entry: &Entry,
        requests: &[&Requests],
        votes: &mut [Votes],
    ) -> Result<(), Divergence> {
        if !self.oversight.is_off() {
            books.read_mandates(entry, self.is_two_person(), votes);
        }
        votes[AuditLog::ADMIN_PARTITION.index()].reports = self.reports.clone();
        if books.id() == AuditLog::ADMIN_PARTITION {
            let directives = self.directives(books, entry);
            votes.iter_mut().for_each(|votes| votes.directives.extend(&directives));
            let stable = self.stability.count(requests)?;
            votes.iter_mut().for_each(|votes| votes.stable = stable);
        }
        Ok(())
    }

    /// Passes each operation on only the first time that its ID is seen. Otherwise a retried funding
    /// would credit the account twice.
    fn directives(&mut self, books: &mut Books, entry: &Entry) -> Vec<Directive> {
        let mut seen: Vec<_> = self.submitted.iter().map(|(_, op)| op.id).collect();
        let directive = |(place, command): (usize, &Command)| match *command {
            Command::Verify(id) => Some(Directive::Verify(id)),
            Command::Cut(tag) => Some(Directive::Cut(tag)),
            Command::StandbyCut(tag) => Some(Directive::StandbyCut(tag)),
            Command::ListMembers(origin) => Some(Directive::ListMembers(origin)),
            Command::Upgrade(ref upgrade) => Some(Directive::Upgrade(upgrade.rules)),
            Command::BeginWithTwoPerson => Some(Directive::BeginWithTwoPerson),
            Command::ConfirmBlocks(_, confirmation) => Some(Directive::ConfirmBlocks(confirmation)),
            _ => {
                let (origin, op, absent_below) = command.admin_op()?;
                // A retry that came after the switch may have been told that a transfer has its ID.
                let lacks_reservation = matches!(command, Command::AdminOp(..))
                    && op.action.is_funding()
                    && books.rules() >= Rules::OVERSIGHT;
                let is_new = !seen.contains(&op.id)
                    && !lacks_reservation
                    && self.is_unaudited(StepKey::of_admin_op(op.id), absent_below);
                let directive = books.directive_of(origin, op).filter(|_| is_new)?;
                seen.push(op.id);
                books.mandates.passed_on.push(place);
                Some(directive)
            }
        };
        entry.commands.iter().enumerate().filter_map(directive).collect()
    }
}

impl Books {
    fn directive_of(&self, origin: CallRef, op: &AdminOp) -> Option<Directive> {
        match op.action {
            action if !self.mandates.bars(origin) => Some(Directive::Op(op.id, action)),
            AdminAction::Change(Change::SetLimit(account, limit)) => {
                Some(Directive::LowerLimit(op.id, account, limit, self.mandates.of(origin)?.round))
            }
            AdminAction::Change(Change::SetCap(member, cap)) => {
                Some(Directive::LowerCap(op.id, member, cap, self.mandates.of(origin)?.round))
            }
            _ => None,
        }
    }
}

impl Admin {
    /// Does everything in an epoch that is not a transfer, once its transfers are complete.
    pub(crate) fn run_admin_work(
        &mut self,
        books: &mut Books,
        entry: Entry,
        votes: &[&Votes],
        events: &mut Vec<Event>,
    ) {
        self.reports.clear();
        self.write_audit_log(books, votes, events);
        books.list_members(votes, events);
        let (mut upgrades, is_admin) = (Vec::new(), books.id() == AuditLog::ADMIN_PARTITION);
        let oversees = is_admin && !self.oversight.is_off();
        for (place, command) in entry.commands.into_iter().enumerate() {
            match command {
                Command::Open(origin, openings, batch) => {
                    events.push(self.open_for_operator(books, origin, &openings, batch));
                }
                Command::AdminOp(origin, op) | Command::LookedUpOp(origin, op, _) if is_admin => {
                    events.extend(self.submit(books, place, origin, *op));
                }
                Command::Upgrade(upgrade) => upgrades.push(*upgrade),
                Command::Uploaded(uploaded) => books.note_upload(*uploaded),
                Command::BlockOwn(origin, request) => events.push(books.block_own(origin, request)),
                Command::RenewOwn(origin, request) => events.push(books.renew_own(origin, request)),
                Command::ConfirmBlocks(origin, confirmation) if is_admin => {
                    events.push(self.take_confirmation(books, origin, confirmation));
                }
                Command::Note(origin, note, absent_below) if oversees => {
                    events.push(self.write_note(books, origin, *note, absent_below));
                }
                Command::Proposal(origin, asked) if oversees => {
                    let answer = self.take_proposal_step(books, asked.0, asked.1);
                    events.push(Event::Proposal(origin, Box::new(answer.into())));
                }
                Command::KeyedProposal(origin, asked) if oversees => {
                    let answer = self.take_keyed_step(books, *asked);
                    events.push(Event::Proposal(origin, Box::new(answer.into())));
                }
                _ => {}
            }
        }
        self.reports.append(&mut books.mandates.reports);
        self.audit_upgrades(books, upgrades);
        // The whole epoch runs by one version of the rules, so the switch comes last.
        let (mut next_rules, mut listings) = (books.rules(), Vec::new());
        for directive in &votes[AuditLog::ADMIN_PARTITION.index()].directives {
            let report = match *directive {
                Directive::Op(id, AdminAction::Change(ref change)) => {
                    self.decide_change(books, id, change)
                }
                Directive::Op(id, AdminAction::CutOff) => {
                    let totals = books.take_totals().map(|share| Report::Totals(id, share));
                    self.reports.extend(totals);
                    Some(Report::CutOff(id, books.state.positions.cut_off()))
                }
                Directive::Verify(id) => {
                    self.verify.begin(id, entry.epoch);
                    None
                }
                Directive::Cut(tag) => {
                    self.cut.begin(tag, entry.epoch);
                    None
                }
                Directive::StandbyCut(tag) => {
                    self.standby_cuts.push(tag);
                    None
                }
                Directive::Upgrade(rules) => {
                    next_rules = next_rules.max(rules);
                    None
                }
                Directive::ListMembers(origin) => {
                    listings.push(origin);
                    None
                }
                Directive::ByOperator(..) => None,
                Directive::ConfirmBlocks(confirmation) => {
                    books.confirm(confirmation);
                    None
                }
                Directive::LowerLimit(id, account, limit, round) => {
                    if books.accounts.get(account).is_some_and(|row| row.limit < limit) {
                        Some(Report::NeedsApproval(id, round))
                    } else {
                        self.decide_change(books, id, &Change::SetLimit(account, limit))
                    }
                }
                Directive::LowerCap(id, member, cap, round) => {
                    if books.state.caps.of(member).is_some_and(|it| it.limit < cap.limit) {
                        Some(Report::NeedsApproval(id, round))
                    } else {
                        self.decide_change(books, id, &Change::SetCap(member, cap))
                    }
                }
                Directive::BeginWithTwoPerson => {
                    self.oversight.is_two_person |= next_rules >= Rules::OVERSIGHT;
                    None
                }
            };
            self.reports.extend(report);
        }
        if !listings.is_empty() {
            self.reports.push(books.report_shares(listings));
        }
        books.state.rules = next_rules;
    }

    /// Makes or refuses the change, unless it is to an account of another partition.
    fn decide_change(
        &mut self,
        books: &mut Books,
        id: AdminOpId,
        source: &Change,
    ) -> Option<Report> {
        let change = *source;
        if change.account().is_some_and(|it| books.placement().of_account(it) != books.id()) {
            return None;
        }
        if let Change::Fund(account, _) | Change::Withdraw(account, _) = change
            && books.is_paused(account)
        {
            return Some(Report::Undecided(id));
        }
        let checked = self.check_change(books, change);
        let outcome = if checked.is_ok() { Told::Succeeded } else { Told::Declined };
        if !books.answers.allow(|| Intent::Change(id, change), outcome) {
            return Some(Report::Undecided(id));
        }
        books.state.caps.watch_all();
        let made = checked.and_then(|()| self.make_change(books, id, change));
        made.map(|()| books.explain_change(source)).err().map(|it| Report::Refused(id, it))
    }

    /// Keeps an operation until the next epoch's reports, or answers it if it was not passed on.
    fn submit(
        &mut self,
        books: &mut Books,
        place: usize,
        origin: CallRef,
        op: AdminOp,
    ) -> Option<Event> {
        if self.oversight.is_off() || books.mandates.passed_on.contains(&place) {
            let approval = books.mandates.of(origin).and_then(|mandate| mandate.approval);
            self.oversight.approvals.extend(approval.map(|it| (op.id, it)));
            self.submitted.push((origin, op));
            None
        } else if books.directive_of(origin, &op).is_none() {
            Some(books.mandates.refusal(origin))
        } else {
            Some(self.answer_repeat(books, origin, StepKey::of_admin_op(op.id)))
        }
    }

    fn answer_repeat(&self, books: &Books, origin: CallRef, key: StepKey) -> Event {
        match self.recent_outcome(key) {
            Some(outcome) => Event::AdminOpFinished(origin, outcome.into()),
            None => Event::AdminOpUndecided(origin, books.epoch().next()),
        }
    }

    fn write_note(
        &mut self,
        books: &mut Books,
        origin: CallRef,
        note: Note,
        absent_below: ArchiveOffset,
    ) -> Event {
        let Note { id, attribution, kind, what } = note;
        if !self.is_unaudited(StepKey::of_note(id), absent_below) {
            return self.answer_repeat(books, origin, StepKey::of_note(id));
        }
        let outcome = self.write_outcome(books, AdminOutcome::Noted(id), origin);
        self.write_audit_entry(books, attribution, None, AuditAction::Noted { kind, what });
        Event::AdminOpFinished(origin, outcome.into())
    }
}

impl Books {
    fn block_own(&mut self, origin: CallRef, request: OwnBlock) -> Event {
        let change = self.set_own_block(request);
        if change == OwnChange::Made {
            self.report_own_block(origin, request);
        }
        Event::ChangedOwn(origin, change, Some(request.revision))
    }

    fn renew_own(&mut self, origin: CallRef, request: OwnBlock) -> Event {
        let before = self.block_revision(request.account);
        let change = self.renew_own_block(request);
        if self.rules() >= Rules::V7 && self.block_revision(request.account) != before {
            self.report_own_block(origin, request);
        }
        Event::ChangedOwn(origin, change, Some(request.revision))
    }

    fn report_own_block(&mut self, origin: CallRef, request: OwnBlock) {
        let act = if request.revision % 2 == 1 { OwnAct::Block } else { OwnAct::Unblock };
        self.mandates
            .report(origin, || Some(AuditAction::ChangedOwn(act, request.member, request.account)));
    }
}

impl Admin {
    /// A batch that would open nothing needs no approval, so a late retry still gets its answer.
    fn open_for_operator(
        &mut self,
        books: &mut Books,
        origin: CallRef,
        openings: &[Opening],
        batch: OpeningBatch,
    ) -> Event {
        let is_new = |opening: &Opening| books.accounts.get(opening.account).is_none();
        if books.mandates.bars(origin) && openings.iter().any(is_new) {
            return books.mandates.refusal(origin);
        }
        let approval = books.mandates.of(origin).and_then(|mandate| mandate.approval);
        Event::Opened(origin, self.open_all(books, openings, batch, approval))
    }

    fn open_all(
        &mut self,
        books: &mut Books,
        openings: &[Opening],
        batch: OpeningBatch,
        approval: Option<Approval>,
    ) -> Vec<OpeningResult> {
        let first_row = books.accounts.len();
        let mut results = Vec::with_capacity(openings.len());
        for step in openings.chunks(LOOKUPS_TOGETHER) {
            books.accounts.prefetch(step.iter().map(|opening| opening.account));
            results.extend(step.iter().map(|&terms| {
                let may_open = books.answers.allow(|| Intent::Opening(terms), Told::Succeeded);
                if may_open { books.open(terms) } else { OpeningResult::Conflict }
            }));
        }
        let opened = openings.iter().zip(&results).filter(|it| *it.1 == OpeningResult::Opened);
        let accounts = opened.clone().map(|(opening, _)| opening.account);
        if let Some((lowest, highest)) = accounts.clone().min().zip(accounts.clone().max()) {
            let range = OpenedRange { count: accounts.count() as u32, lowest, highest };
            self.reports.push(if self.oversight.is_off() {
                Report::Opened(batch.attribution, AuditAction::Opened(range))
            } else {
                let mut sums = BTreeMap::<_, OpenedSums>::new();
                opened.for_each(|(it, _)| sums.entry(it.member).or_default().add(it.into()));
                Report::Act(
                    (batch.attribution, approval, AuditAction::OpenedFor(range, sums)).into(),
                )
            });
        }
        // This comes after the report, or the audit log would count a resent batch's accounts twice.
        if let Some(id) = batch.id {
            self.replay_openings(books, id, openings, &mut results);
            self.recent_batches.note(id, first_row..books.accounts.len());
        }
        results
    }

    /// Records what came of the previous epoch. Only the admin partition is sent any reports.
    fn write_audit_log(&mut self, books: &mut Books, votes: &[&Votes], events: &mut Vec<Event>) {
        let reports = || votes.iter().flat_map(|votes| &votes.reports);
        for report in reports() {
            match report {
                Report::Opened(by, action) => {
                    self.write_audit_entry(books, *by, None, action.clone())
                }
                Report::Act(act) => self.write_audit_entry(books, act.0, act.1, act.2.clone()),
                _ => {}
            }
        }
        let approvals = mem::take(&mut self.oversight.approvals);
        // The window may be shorter than an entry, whose repeats the earlier rules have kept.
        let mut written = BTreeMap::new();
        for (origin, op) in mem::take(&mut self.submitted) {
            let left_out = reports().find_map(|report| match *report {
                Report::NeedsApproval(id, round) if id == op.id => Some(round),
                _ => None,
            });
            let earlier = self.recent_outcome(StepKey::of_admin_op(op.id));
            events.push(match (earlier.or(written.get(&op.id).copied()), left_out) {
                (Some(earlier), _) => Event::AdminOpFinished(origin, earlier.into()),
                (None, Some(round)) => Event::NeedsApproval(origin, round),
                (None, None) if reports().any(|it| *it == Report::Undecided(op.id)) => {
                    Event::AdminOpUndecided(origin, books.epoch().next())
                }
                (None, None) => {
                    let action = self.conclude(books, op, reports());
                    let outcome = action.outcome().expect("it is an admin operation's");
                    let outcome = self.write_outcome(books, outcome, origin);
                    written.insert(op.id, outcome);
                    let approval = approvals.iter().find(|it| it.0 == op.id).map(|it| it.1);
                    self.write_audit_entry(books, op.attribution, approval, action);
                    Event::AdminOpFinished(origin, outcome.into())
                }
            });
        }
    }

    /// Gathers the reports on one operation, and stores the cut-off if it took one.
    fn conclude<'a>(
        &mut self,
        books: &mut Books,
        AdminOp { id, action, attribution }: AdminOp,
        mut reports: impl Iterator<Item = &'a Report> + Clone,
    ) -> AuditAction {
        if let AdminAction::Change(change) = action {
            let refusal = reports.find_map(|report| match *report {
                Report::Refused(refused, refusal) if refused == id => Some(refusal),
                _ => None,
            });
            return AuditAction::Changed { id, change, refusal };
        }
        let shares = reports.clone().filter_map(|report| match report {
            Report::CutOff(of, share) if *of == id => Some(share),
            _ => None,
        });
        let cutoff = Positions::sum(shares, attribution.at_unix_ms);
        let totals = reports.filter_map(|report| match report {
            Report::Totals(of, share) if *of == id => Some(share.clone()),
            _ => None,
        });
        let action = AuditAction::CutOff { id, cutoff: cutoff.number };
        self.write_cutoff(books, cutoff, totals.reduce(CutoffTotals::plus));
        action
    }
}
