//! Judges a history in two passes, each a sort and a scan.
//!
//! The first goes ID by ID (`ids`, `cuts`), and boils each one's attempts down to what it did to two
//! accounts, and between which times. The second goes account by account (`accounts`, `reads`).
//! Nothing searches for one order of everything: no promise asks for one, and there may be none.
//!
//! Invariant: every doubt favours the ledger. A transfer whose outcome nobody learnt may take effect
//! at any time after its sending, or never. So a violation is a proof, never a suspicion.

mod accounts;
mod cuts;
mod ids;
mod reads;
mod timeline;

use std::collections::hash_map::Entry;

use ledger::{AccountId, Opening};

use self::accounts::Books;
use self::cuts::Cuts;
use self::ids::Submission;
use self::reads::Read;
use crate::{Answer, Attempt, Event, Promise, Request, Time, Verdict};

/// Only ever looked up, so its order cannot reach a verdict.
type Openings = foldhash::HashMap<AccountId, Opening>;

/// Takes a history's events in any order, cheaply, and judges them at the end.
#[derive(Debug, Default)]
pub struct Checker {
    openings: Openings,
    submissions: Vec<Submission>,
    books: Books,
    link_changes: Vec<cuts::LinkChange>,
    verdict: Verdict,
}

impl Checker {
    pub fn record(&mut self, event: &Event) {
        match event {
            Event::Opening(opening) => self.record_opening(opening),
            Event::Attempt(attempt) => self.record_attempt(attempt),
            Event::Fault(at, fault) => self.link_changes.extend(cuts::LinkChange::of(*at, fault)),
        }
    }

    pub fn verdict(self) -> Verdict {
        let Self { openings, mut submissions, mut books, link_changes, mut verdict } = self;
        let mut cuts = Cuts::new(link_changes);
        // Backwards, so that the submissions' memory can be given back as the books grow.
        submissions.sort_unstable_by_key(|submission| std::cmp::Reverse(submission.order()));
        let mut same_id = Vec::new();
        while let Some(first) = submissions.pop() {
            same_id.clear();
            same_id.push(first);
            same_id.extend(std::iter::from_fn(|| submissions.pop_if(|next| next.id() == first.id())));
            ids::judge(&same_id, &openings, &mut books, &mut verdict);
            cuts.observe(&same_id);
            if submissions.capacity() - submissions.len() > 1 << 22 {
                submissions.shrink_to_fit();
            }
        }
        cuts.judge(&mut verdict);
        books.judge(&openings, &mut verdict);
        verdict
    }

    fn record_opening(&mut self, opening: &Opening) {
        match self.openings.entry(opening.account) {
            Entry::Vacant(entry) => drop(entry.insert(*opening)),
            Entry::Occupied(entry) if entry.get() == opening => {}
            Entry::Occupied(_) => self.verdict.report(
                Promise::Recording,
                format_args!("account {} opens on two sets of terms", opening.account),
            ),
        }
    }

    fn record_attempt(&mut self, attempt: &Attempt) {
        let Attempt { caller, site, request, sent, answer } = *attempt;
        let answer = answer.filter(|&(answered, answer)| self.is_conclusive(attempt, answered, answer));
        self.verdict.checked.attempts += 1;
        self.verdict.checked.inconclusive += u64::from(answer.is_none());
        match request {
            Request::Transfer(transfer) => {
                self.submissions.push(Submission::new(caller, site, transfer, sent, answer));
            }
            Request::Balance(account) => {
                self.books.reads.extend(answer.map(|answer| Read::new(caller, account, sent, answer)));
            }
        }
    }

    /// Whether an answer says anything about its request. One that makes no sense is reported here.
    fn is_conclusive(&mut self, attempt: &Attempt, answered: Time, answer: Answer) -> bool {
        let Attempt { request, sent, .. } = attempt;
        if answered < *sent {
            let explanation = format_args!("{request} was sent at {sent}, after its answer at {answered}");
            self.verdict.report(Promise::Recording, explanation);
            return false;
        }
        match (request, answer) {
            (_, Answer::Retry(_)) => false,
            (_, Answer::Forbidden)
            | (Request::Transfer(_), Answer::Decided { .. } | Answer::Conflict)
            | (Request::Balance(_), Answer::UnknownAccount) => true,
            (Request::Balance(asked), Answer::Account(told)) if told.id == *asked => true,
            _ => {
                let explanation =
                    format_args!("{request} got another call's answer at {answered}: {answer:?}");
                self.verdict.report(Promise::Answers, explanation);
                false
            }
        }
    }
}
