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
//! | `admin_op`, `change`, `cutoff`, `totals`, `opening_batch` | What an operator can ask for |
//! | `audit_entry`, `audit_log`, `archived_log` | The record of it |
//! | `mandate` | Which commands are an operator's, and whether they may take effect |
//! | `proposals` | What two operators have agreed on |

pub(crate) mod admin_op;
pub(crate) mod archived_log;
pub(crate) mod audit_entry;
pub(crate) mod audit_log;
pub(crate) mod change;
pub(crate) mod cutoff;
pub(crate) mod mandate;
pub(crate) mod opening_batch;
pub(crate) mod operator;
pub(crate) mod oversight;
pub(crate) mod proposals;
pub(crate) mod totals;

use std::collections::BTreeMap;
use std::mem;

use serde::{Deserialize, Serialize};

use crate::admin::cutoff::Positions;
use crate::admin::opening_batch::RecentBatches;
use crate::commit::message::Votes;
use crate::model::account_table::LOOKUPS_TOGETHER;
use crate::{
    AccountId, AdminAction, AdminOp, AdminOpId, AdminOutcome, Approval, ArchiveOffset, Attribution,
    AuditAction, AuditLog, CallRef, Change, Command, CutTag, Cutoff, CutoffNumber, CutoffTotals,
    Entry, Event, Intent, Note, OpenedRange, OpenedSums, Opening, OpeningBatch, OpeningResult,
    OverdraftLimit, OwnAct, OwnBlock, OwnChange, Partition, PaymentKind, Refusal, Rules, StepKey,
    Told, Transfer, VerifyId,
};

/// What the admin partition tells every partition to do at the end of an epoch.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Directive {
    Op(AdminOpId, AdminAction),
    Verify(VerifyId),
    Cut(CutTag),
    Upgrade(Rules),
    /// Before rules 5, any partition sends this one, about its own entry: see `mandate`.
    ByOperator(PaymentKind, Transfer),
    /// A new limit that lacks an approval. Only the account's partition knows whether it needs one. It
    /// has the round of the mandate.
    LowerLimit(AdminOpId, AccountId, OverdraftLimit, u8),
    BeginWithTwoPerson,
}

/// What a partition tells the admin partition in the epoch after that. A change that was made needs
/// no report.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Report {
    Refused(AdminOpId, Refusal),
    CutOff(AdminOpId, Positions),
    /// Openings come by the million, so they are logged directly in their own partitions, and the
    /// audit log only hears of them.
    Opened(Attribution, AuditAction),
    Totals(AdminOpId, CutoffTotals),
    /// What came of a command that has a mandate.
    Act(Box<(Attribution, Option<Approval>, AuditAction)>),
    /// A [`Directive::LowerLimit`] would have raised the limit, and was left out.
    NeedsApproval(AdminOpId, u8),
    /// The change was left out, because its result would contradict [what the operator was told](Told).
    Undecided(AdminOpId),
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct AdminState {
    /// What came of the last finished epoch.
    pub reports: Vec<Report>,
    /// Only in the admin partition: the operations that it logged in that epoch. Before
    /// [`Rules::OVERSIGHT`] that includes repeats.
    submitted: Vec<(CallRef, AdminOp)>,
    pub audit_log: AuditLog,
    recent_batches: RecentBatches,
}

impl Partition {
    /// The latest cut-off that is complete here, or 0. All its postings, and those of earlier ones,
    /// lie below [`Self::archive_end`].
    pub fn closed_cutoff(&self) -> CutoffNumber {
        self.state.positions.closed
    }

    /// Whether another epoch must be executed before the audit log is complete.
    pub fn has_unfinished_admin_work(&self) -> bool {
        !self.state.admin.reports.is_empty() || !self.state.admin.submitted.is_empty()
    }

    /// The rules by which a funding under this key must reserve its ID. An operation that is under way
    /// needs no reservation, and may have been logged without one just before a switch.
    pub fn rules_for_reserving(&self, key: StepKey) -> Rules {
        let mut submitted = self.state.admin.submitted.iter();
        if submitted.any(|(_, op)| StepKey::of_admin_op(op.id) == key) {
            Rules::V1
        } else {
            self.rules()
        }
    }

    pub(crate) fn add_admin_messages(&mut self, entry: &Entry, votes: &mut [Votes]) {
        self.read_mandates(entry, votes);
        votes[AuditLog::ADMIN_PARTITION.index()].reports = self.state.admin.reports.clone();
        if self.id() == AuditLog::ADMIN_PARTITION {
            let directives = self.directives(entry);
            votes.iter_mut().for_each(|votes| votes.directives.extend(&directives));
        }
    }

    /// Passes each operation on only the first time that its ID is seen. Otherwise a retried funding
    /// would credit the account twice.
    fn directives(&mut self, entry: &Entry) -> Vec<Directive> {
        let mut seen: Vec<_> = self.state.admin.submitted.iter().map(|(_, op)| op.id).collect();
        let directive = |(place, command): (usize, &Command)| match *command {
            Command::Verify(id) => Some(Directive::Verify(id)),
            Command::Cut(tag) => Some(Directive::Cut(tag)),
            Command::Upgrade(ref upgrade) => Some(Directive::Upgrade(upgrade.rules)),
            Command::BeginWithTwoPerson => Some(Directive::BeginWithTwoPerson),
            _ => {
                let (origin, op, absent_below) = command.admin_op()?;
                // A retry that came after the switch may have been told that a transfer has its ID.
                let lacks_reservation = matches!(command, Command::AdminOp(..))
                    && op.action.is_funding()
                    && self.rules() >= Rules::OVERSIGHT;
                let is_new = !seen.contains(&op.id)
                    && !lacks_reservation
                    && self.is_unaudited(StepKey::of_admin_op(op.id), absent_below);
                let directive = self.directive_of(origin, op).filter(|_| is_new)?;
                seen.push(op.id);
                self.mandates.passed_on.push(place);
                Some(directive)
            }
        };
        entry.commands.iter().enumerate().filter_map(directive).collect()
    }

    fn directive_of(&self, origin: CallRef, op: &AdminOp) -> Option<Directive> {
        match op.action {
            action if !self.mandates.bars(origin) => Some(Directive::Op(op.id, action)),
            AdminAction::Change(Change::SetLimit(account, limit)) => {
                Some(Directive::LowerLimit(op.id, account, limit, self.mandates.of(origin)?.round))
            }
            _ => None,
        }
    }

    /// Does everything in an epoch that is not a transfer, once its transfers are complete.
    pub(crate) fn run_admin_work(
        &mut self,
        entry: Entry,
        votes: &[&Votes],
        events: &mut Vec<Event>,
    ) {
        self.state.admin.reports.clear();
        self.write_audit_log(votes, events);
        let (mut upgrades, is_admin) = (Vec::new(), self.id() == AuditLog::ADMIN_PARTITION);
        let oversees = is_admin && !self.state.oversight.is_off();
        for (place, command) in entry.commands.into_iter().enumerate() {
            match command {
                Command::Open(origin, openings, batch) => {
                    events.push(self.open_for_operator(origin, &openings, batch));
                }
                Command::AdminOp(origin, op) | Command::LookedUpOp(origin, op, _) if is_admin => {
                    events.extend(self.submit(place, origin, *op));
                }
                Command::Upgrade(upgrade) => upgrades.push(*upgrade),
                Command::Uploaded(uploaded) => self.note_upload(*uploaded),
                Command::BlockOwn(origin, request) => events.push(self.block_own(origin, request)),
                Command::RenewOwn(origin, request) => events.push(self.renew_own(origin, request)),
                Command::Note(origin, note, absent_below) if oversees => {
                    events.push(self.write_note(origin, *note, absent_below));
                }
                Command::Proposal(origin, asked) if oversees => {
                    let answer = self.take_proposal_step(asked.0, asked.1);
                    events.push(Event::Proposal(origin, Box::new(answer.into())));
                }
                Command::KeyedProposal(origin, asked) if oversees => {
                    let answer = self.take_keyed_step(*asked);
                    events.push(Event::Proposal(origin, Box::new(answer.into())));
                }
                _ => {}
            }
        }
        self.state.admin.reports.append(&mut self.mandates.reports);
        self.audit_upgrades(upgrades);
        // The whole epoch runs by one version of the rules, so the switch comes last.
        let mut next_rules = self.rules();
        for directive in &votes[AuditLog::ADMIN_PARTITION.index()].directives {
            let report = match *directive {
                Directive::Op(id, AdminAction::Change(ref change)) => {
                    self.decide_change(id, change)
                }
                Directive::Op(id, AdminAction::CutOff) => {
                    let totals = self.take_totals().map(|share| Report::Totals(id, share));
                    self.state.admin.reports.extend(totals);
                    Some(Report::CutOff(id, self.state.positions.cut_off()))
                }
                Directive::Verify(id) => {
                    self.state.verify.begin(id, entry.epoch);
                    None
                }
                Directive::Cut(tag) => {
                    self.state.cut.begin(tag, entry.epoch);
                    None
                }
                Directive::Upgrade(rules) => {
                    next_rules = next_rules.max(rules);
                    None
                }
                Directive::ByOperator(..) => None,
                Directive::LowerLimit(id, account, limit, round) => {
                    if self.accounts.get(account).is_some_and(|row| row.limit < limit) {
                        Some(Report::NeedsApproval(id, round))
                    } else {
                        self.decide_change(id, &Change::SetLimit(account, limit))
                    }
                }
                Directive::BeginWithTwoPerson => {
                    self.state.oversight.is_two_person |= next_rules >= Rules::OVERSIGHT;
                    None
                }
            };
            self.state.admin.reports.extend(report);
        }
        self.state.rules = next_rules;
    }

    /// Makes or refuses the change, unless it is to an account of another partition.
    fn decide_change(&mut self, id: AdminOpId, source: &Change) -> Option<Report> {
        let change = *source;
        if change.account().is_some_and(|it| self.placement().of_account(it) != self.id()) {
            return None;
        }
        let checked = self.check_change(change);
        let outcome = if checked.is_ok() { Told::Succeeded } else { Told::Declined };
        if !self.answers.allow(|| Intent::Change(id, change), outcome) {
            return Some(Report::Undecided(id));
        }
        let made = checked.and_then(|()| self.make_change(id, change));
        made.map(|()| self.explain_change(source)).err().map(|it| Report::Refused(id, it))
    }

    /// Keeps an operation until the next epoch's reports, or answers it if it was not passed on.
    fn submit(&mut self, place: usize, origin: CallRef, op: AdminOp) -> Option<Event> {
        if self.state.oversight.is_off() || self.mandates.passed_on.contains(&place) {
            let approval = self.mandates.of(origin).and_then(|mandate| mandate.approval);
            self.state.oversight.approvals.extend(approval.map(|it| (op.id, it)));
            self.state.admin.submitted.push((origin, op));
            None
        } else if self.directive_of(origin, &op).is_none() {
            Some(self.mandates.refusal(origin))
        } else {
            Some(self.answer_repeat(origin, StepKey::of_admin_op(op.id)))
        }
    }

    fn answer_repeat(&self, origin: CallRef, key: StepKey) -> Event {
        match self.recent_outcome(key) {
            Some(outcome) => Event::AdminOpFinished(origin, outcome.into()),
            None => Event::AdminOpUndecided(origin, self.epoch().next()),
        }
    }

    fn write_note(&mut self, origin: CallRef, note: Note, absent_below: ArchiveOffset) -> Event {
        let Note { id, attribution, kind, what } = note;
        if !self.is_unaudited(StepKey::of_note(id), absent_below) {
            return self.answer_repeat(origin, StepKey::of_note(id));
        }
        let outcome = self.write_outcome(AdminOutcome::Noted(id), origin);
        self.write_audit_entry(attribution, None, AuditAction::Noted { kind, what });
        Event::AdminOpFinished(origin, outcome.into())
    }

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

    /// A batch that would open nothing needs no approval, so a late retry still gets its answer.
    fn open_for_operator(
        &mut self,
        origin: CallRef,
        openings: &[Opening],
        batch: OpeningBatch,
    ) -> Event {
        let is_new = |opening: &Opening| self.accounts.get(opening.account).is_none();
        if self.mandates.bars(origin) && openings.iter().any(is_new) {
            return self.mandates.refusal(origin);
        }
        let approval = self.mandates.of(origin).and_then(|mandate| mandate.approval);
        Event::Opened(origin, self.open_all(openings, batch, approval))
    }

    fn open_all(
        &mut self,
        openings: &[Opening],
        batch: OpeningBatch,
        approval: Option<Approval>,
    ) -> Vec<OpeningResult> {
        let first_row = self.accounts.len();
        let mut results = Vec::with_capacity(openings.len());
        for step in openings.chunks(LOOKUPS_TOGETHER) {
            self.accounts.prefetch(step.iter().map(|opening| opening.account));
            results.extend(step.iter().map(|&terms| {
                let may_open = self.answers.allow(|| Intent::Opening(terms), Told::Succeeded);
                if may_open { self.open(terms) } else { OpeningResult::Conflict }
            }));
        }
        let opened = openings.iter().zip(&results).filter(|it| *it.1 == OpeningResult::Opened);
        let accounts = opened.clone().map(|(opening, _)| opening.account);
        if let Some((lowest, highest)) = accounts.clone().min().zip(accounts.clone().max()) {
            let range = OpenedRange { count: accounts.count() as u32, lowest, highest };
            self.state.admin.reports.push(if self.state.oversight.is_off() {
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
            self.replay_openings(id, openings, &mut results);
            self.state.admin.recent_batches.note(id, first_row..self.accounts.len());
        }
        results
    }

    /// Records what came of the previous epoch. Only the admin partition is sent any reports.
    fn write_audit_log(&mut self, votes: &[&Votes], events: &mut Vec<Event>) {
        let reports = || votes.iter().flat_map(|votes| &votes.reports);
        for report in reports() {
            match report {
                Report::Opened(by, action) => self.write_audit_entry(*by, None, action.clone()),
                Report::Act(act) => self.write_audit_entry(act.0, act.1, act.2.clone()),
                _ => {}
            }
        }
        let approvals = mem::take(&mut self.state.oversight.approvals);
        // The window may be shorter than an entry, whose repeats the earlier rules have kept.
        let mut written = BTreeMap::new();
        for (origin, op) in mem::take(&mut self.state.admin.submitted) {
            let left_out = reports().find_map(|report| match *report {
                Report::NeedsApproval(id, round) if id == op.id => Some(round),
                _ => None,
            });
            let earlier = self.recent_outcome(StepKey::of_admin_op(op.id));
            events.push(match (earlier.or(written.get(&op.id).copied()), left_out) {
                (Some(earlier), _) => Event::AdminOpFinished(origin, earlier.into()),
                (None, Some(round)) => Event::NeedsApproval(origin, round),
                (None, None) if reports().any(|it| *it == Report::Undecided(op.id)) => {
                    Event::AdminOpUndecided(origin, self.epoch().next())
                }
                (None, None) => {
                    let action = self.conclude(op, reports());
                    let outcome = action.outcome().expect("it is an admin operation's");
                    let outcome = self.write_outcome(outcome, origin);
                    written.insert(op.id, outcome);
                    let approval = approvals.iter().find(|it| it.0 == op.id).map(|it| it.1);
                    self.write_audit_entry(op.attribution, approval, action);
                    Event::AdminOpFinished(origin, outcome.into())
                }
            });
        }
    }

    /// Gathers the reports on one operation, and stores the cut-off if it took one.
    fn conclude<'a>(
        &mut self,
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
        let cutoff = Cutoff::sum(shares, attribution.at_unix_ms);
        let totals = reports.filter_map(|report| match report {
            Report::Totals(of, share) if *of == id => Some(share.clone()),
            _ => None,
        });
        let action = AuditAction::CutOff { id, cutoff: cutoff.number };
        self.write_cutoff(cutoff, totals.reduce(CutoffTotals::plus));
        action
    }
}
