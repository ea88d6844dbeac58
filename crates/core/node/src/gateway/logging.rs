//! What has become of one call's commands. Every command of every task passes here on its way to a log.
//!
//! Invariant: a call is told that it had no effect only if no copy of its commands can have had any, or
//! can still have any. The ledger does not store a refusal whose cause can pass, so it may refuse one copy
//! and carry out another.

use std::mem;

use ledger::{CallRef, Command};
use serde::Serialize;
use service::{Finality, MemberReply, Reply, RetryReason};

use super::rationing::{Probe, Ration, Verdict};
use crate::gateway::Outbox;
use crate::message::Response;
use crate::outbox::Staged;

#[derive(Default, Serialize)]
pub(super) struct Logging {
    /// Whether its commands have gone to a leader, and nothing says that they are lost or executed. Further
    /// commands are dropped meanwhile, which to the task is a lost message.
    pub is_logged: bool,
    /// Whether it has ever had commands, which can take effect after the call has ended.
    pub has_logged: bool,
    /// Whether it has been started again since, and whether it has then logged again.
    is_restarted: bool,
    has_copies: bool,
    /// How many partitions have yet to execute their share of its openings.
    open_shares: u16,
    /// Each command has its own check value.
    #[serde(skip)]
    held: Option<Box<Held>>,
}

/// Commands that are logged only if these reads allow it.
struct Held {
    commands: Vec<Staged>,
    probes: Vec<Probe>,
}

/// The commands are not logged, and the call must end with this reason.
#[must_use]
pub(super) struct Refused(pub RetryReason);

impl Logging {
    pub fn note_start(&mut self) {
        self.is_restarted |= self.has_logged;
    }

    /// An offer counts as logged until it is declined.
    pub fn note_offer(&mut self) {
        (self.is_logged, self.has_logged) = (true, true);
    }

    pub fn note_response(&mut self, response: &Response) {
        // The call has logged nothing else, since that takes responses, and those come after this one.
        if matches!(response, Response::OfferDeclined | Response::OfferRefused) && !self.has_copies
        {
            *self = Self::default();
        }
        self.is_logged &= !response.is_of_execution();
        if matches!(response, Response::Opened(..) | Response::NeedsApproval(_)) {
            self.open_shares = self.open_shares.saturating_sub(1);
        }
    }

    /// Takes the commands that a step of the task has staged. Returns whether it has logged any.
    pub fn take_staged(
        &mut self,
        origin: CallRef,
        ration: &mut Ration,
        outbox: &mut Outbox,
    ) -> Result<bool, Refused> {
        if self.is_logged || outbox.staged.is_empty() {
            outbox.staged.clear();
            return Ok(false);
        }
        let mut probes = Vec::new();
        if outbox.view.is_out_of_space {
            match ration.admit(&outbox.staged, outbox.now) {
                Verdict::Log => {}
                Verdict::Refuse => {
                    outbox.staged.clear();
                    return Err(Refused(RetryReason::DiskFull));
                }
                Verdict::LogIfReplays(of_replays) => probes = of_replays,
            }
        }
        if let Some(late) = &outbox.view.late_feeds {
            let at_risk = outbox.staged.iter().filter_map(|it| late.at_risk(&it.command));
            probes.extend(at_risk.map(Probe::PayeeKeepsUp));
        }
        if !probes.is_empty() {
            probes.iter().for_each(|probe| probe.ask(origin, outbox));
            self.held = Some(Held { commands: mem::take(&mut outbox.staged), probes }.into());
            return Ok(false);
        }
        self.log(outbox);
        Ok(true)
    }

    /// Returns `None` unless the response is to a read for the commands that are held. Otherwise it
    /// returns whether those have now been logged.
    pub fn take_probed(
        &mut self,
        response: &Response,
        outbox: &mut Outbox,
    ) -> Option<Result<bool, Refused>> {
        let Held { commands, probes } = self.held.as_deref_mut()?;
        let answered = |(place, it): (_, &Probe)| Some((place, it.allows(response, &outbox.view)?));
        let (place, allows) = probes.iter().enumerate().find_map(answered)?;
        if !allows {
            return Some(Err(Refused(probes[place].reason_to_refuse())));
        }
        probes.swap_remove(place);
        let is_last = probes.is_empty();
        if is_last {
            outbox.staged.append(commands);
            self.log(outbox);
        }
        Some(Ok(is_last))
    }

    fn log(&mut self, outbox: &mut Outbox) {
        let shares = outbox.staged.iter().filter(|it| matches!(it.command, Command::Open(..)));
        self.open_shares = self.open_shares.saturating_add(shares.count() as u16);
        self.has_copies |= self.is_restarted;
        (self.is_logged, self.has_logged, self.held) = (true, true, None);
        outbox.batch_staged();
    }

    /// Takes from a reply whatever the call's commands could still make untrue.
    pub fn qualify(&self, reply: Reply) -> Reply {
        let is_in_doubt = self.has_copies || self.open_shares > 0;
        if let Reply::Batch(replies) = reply {
            return Reply::Batch(replies.into_iter().map(|it| self.qualify(it)).collect());
        }
        // One copy finds the account as another has made it, whose answer may have been lost.
        let was_so_already = matches!(&reply, Reply::Member(it) if matches!(**it, MemberReply::Changed { replayed: true, .. }));
        match reply.finality() {
            _ if was_so_already && self.has_copies => Reply::Retry(RetryReason::OutcomeUnknown),
            Finality::NotTaken if self.has_logged => Reply::Retry(RetryReason::OutcomeUnknown),
            Finality::MayChange if is_in_doubt => Reply::Retry(RetryReason::OutcomeUnknown),
            _ => reply,
        }
    }
}
