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

pub(crate) mod admin_op;
pub(crate) mod audit_log;
pub(crate) mod change;
pub(crate) mod cutoff;
pub(crate) mod opening_batch;
pub(crate) mod operator;
pub(crate) mod totals;

use std::mem;

use serde::{Deserialize, Serialize};

use crate::admin::cutoff::Positions;
use crate::admin::opening_batch::RecentBatches;
use crate::commit::message::Votes;
use crate::model::account_table::LOOKUPS_TOGETHER;
use crate::{
    AdminAction, AdminOp, AdminOpId, Attribution, AuditAction, AuditLog, CallRef, Command, CutTag,
    Cutoff, CutoffNumber, CutoffTotals, Entry, Event, Opening, OpeningBatch, OpeningResult,
    Partition, Refusal, Rules, VerifyId,
};

/// What the admin partition tells every partition to do at the end of an epoch.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Directive {
    Op(AdminOpId, AdminAction),
    Verify(VerifyId),
    Cut(CutTag),
    Upgrade(Rules),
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
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct AdminState {
    /// What came of the last finished epoch.
    pub reports: Vec<Report>,
    /// Only in the admin partition: the operations that it logged in that epoch, with any repeats.
    submitted: Vec<(CallRef, AdminOp)>,
    pub audit_log: AuditLog,
    recent_batches: RecentBatches,
}

impl Partition {
    /// The audit log. It is empty except in the admin partition.
    pub fn audit_log(&self) -> &AuditLog {
        &self.state.admin.audit_log
    }

    /// The latest cut-off that is complete here, or 0. All its postings, and those of earlier ones,
    /// lie below [`Self::archive_end`].
    pub fn closed_cutoff(&self) -> CutoffNumber {
        self.state.positions.closed
    }

    /// Whether another epoch must be executed before the audit log is complete.
    pub fn has_unfinished_admin_work(&self) -> bool {
        !self.state.admin.reports.is_empty() || !self.state.admin.submitted.is_empty()
    }

    pub(crate) fn add_admin_messages(&self, entry: &Entry, votes: &mut [Votes]) {
        votes[AuditLog::ADMIN_PARTITION.index()].reports = self.state.admin.reports.clone();
        if self.id() == AuditLog::ADMIN_PARTITION {
            let directives = self.directives(entry);
            votes.iter_mut().for_each(|votes| votes.directives = directives.clone());
        }
    }

    /// Passes each operation on only the first time that its ID is seen. Otherwise a retried funding
    /// would credit the account twice.
    fn directives(&self, entry: &Entry) -> Vec<Directive> {
        let AdminState { submitted, audit_log, .. } = &self.state.admin;
        let mut seen: Vec<_> = submitted.iter().map(|(_, op)| op.id).collect();
        let directive = |command: &Command| match *command {
            Command::AdminOp(_, ref op) => {
                let is_new = !seen.contains(&op.id) && audit_log.outcome(op.id).is_none();
                seen.push(op.id);
                is_new.then_some(Directive::Op(op.id, op.action))
            }
            Command::Verify(id) => Some(Directive::Verify(id)),
            Command::Cut(tag) => Some(Directive::Cut(tag)),
            Command::Upgrade(ref upgrade) => Some(Directive::Upgrade(upgrade.rules)),
            _ => None,
        };
        entry.commands.iter().filter_map(directive).collect()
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
        let mut upgrades = Vec::new();
        for command in entry.commands {
            match command {
                Command::Open(origin, openings, batch) => {
                    events.push(Event::Opened(origin, self.open_all(&openings, batch)));
                }
                Command::AdminOp(origin, op) if self.id() == AuditLog::ADMIN_PARTITION => {
                    self.state.admin.submitted.push((origin, *op));
                }
                Command::Upgrade(upgrade) => upgrades.push(*upgrade),
                Command::Uploaded(uploaded) => self.note_upload(*uploaded),
                Command::BlockOwn(origin, request) => {
                    events.push(Event::ChangedOwn(origin, self.set_own_block(request)));
                }
                _ => {}
            }
        }
        self.audit_upgrades(upgrades);
        // The whole epoch runs by one version of the rules, so the switch comes last.
        let mut next_rules = self.rules();
        for &directive in &votes[AuditLog::ADMIN_PARTITION.index()].directives {
            let report = match directive {
                Directive::Op(id, AdminAction::Change(change)) => {
                    self.make_change(id, change).err().map(|refusal| Report::Refused(id, refusal))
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
            };
            self.state.admin.reports.extend(report);
        }
        self.state.rules = next_rules;
    }

    fn open_all(&mut self, openings: &[Opening], batch: OpeningBatch) -> Vec<OpeningResult> {
        let first_row = self.accounts.len();
        let mut results = Vec::with_capacity(openings.len());
        for step in openings.chunks(LOOKUPS_TOGETHER) {
            self.accounts.prefetch(step.iter().map(|opening| opening.account));
            results.extend(step.iter().map(|&terms| self.open(terms)));
        }
        let opened = openings.iter().zip(&results).filter(|it| *it.1 == OpeningResult::Opened);
        let opened = opened.map(|(opening, _)| opening.account);
        if let Some((lowest, highest)) = opened.clone().min().zip(opened.clone().max()) {
            let action = AuditAction::Opened { count: opened.count() as u32, lowest, highest };
            self.state.admin.reports.push(Report::Opened(batch.attribution, action));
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
        let AdminState { submitted, audit_log, .. } = &mut self.state.admin;
        let reports = || votes.iter().flat_map(|votes| &votes.reports);
        for report in reports() {
            if let Report::Opened(attribution, action) = *report {
                audit_log.write(attribution, action);
            }
        }
        for (origin, AdminOp { id, action, attribution }) in mem::take(submitted) {
            match action {
                _ if audit_log.outcome(id).is_some() => {}
                AdminAction::Change(change) => {
                    let refusal = reports().find_map(|report| match *report {
                        Report::Refused(refused, refusal) if refused == id => Some(refusal),
                        _ => None,
                    });
                    let action = AuditAction::Changed { id, change, refusal };
                    audit_log.write_outcome(id, origin, attribution, action);
                }
                AdminAction::CutOff => {
                    let shares = reports().filter_map(|report| match report {
                        Report::CutOff(of, share) if *of == id => Some(share),
                        _ => None,
                    });
                    let cutoff = Cutoff::sum(shares, attribution.at_unix_ms);
                    let totals = reports().filter_map(|report| match report {
                        Report::Totals(of, share) if *of == id => Some(share.clone()),
                        _ => None,
                    });
                    if let Some(totals) = totals.reduce(CutoffTotals::plus) {
                        self.state.payments.cutoff_totals.insert_mut(cutoff.number, totals);
                    }
                    audit_log.write_cutoff(id, origin, attribution, cutoff);
                }
            }
            events.push(Event::AdminOpFinished(origin, id));
        }
    }
}
