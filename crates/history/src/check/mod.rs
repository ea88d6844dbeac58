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
mod shards;
mod timeline;

use ledger::{AccountId, MemberId};

use self::accounts::Books;
use self::cuts::{Cuts, LinkChange};
use self::ids::Submission;
use self::reads::Read;
use self::shards::Shards;
use crate::{Answer, Attempt, Event, Promise, Request, Time, Verdict};

/// Takes a history's events in any order, cheaply, and judges them at the end.
#[derive(Debug, Default)]
pub struct Checker {
    by_debit: Shards<Vec<Submission>>,
    books: Books,
    link_changes: Vec<LinkChange>,
    verdict: Verdict,
}

impl Checker {
    pub fn record(&mut self, event: &Event) {
        match event {
            Event::Opening(opening) => self.books.open(*opening),
            Event::Attempt(attempt) => self.record_attempt(attempt),
            Event::Fault(at, fault) => self.link_changes.extend(LinkChange::of(*at, fault)),
        }
    }

    pub fn verdict(self) -> Verdict {
        let Self { by_debit, mut books, link_changes, mut verdict } = self;
        let mut by_credit = Shards::<Vec<Submission>>::default();
        look_up_owners(
            by_debit,
            &books,
            |submission| submission.transfer.debit,
            |submission, debit_owner| {
                by_credit.of(submission.transfer.credit.get()).push(Submission { debit_owner, ..submission });
            },
        );
        let mut by_id = Shards::<Vec<Submission>>::default();
        look_up_owners(
            by_credit,
            &books,
            |submission| submission.transfer.credit,
            |submission, owner| {
                by_id
                    .of(submission.transfer.id.0)
                    .push(Submission { has_credit: owner.is_some(), ..submission });
            },
        );

        let mut cuts = Cuts::new(link_changes);
        for mut shard in by_id {
            shard.sort_unstable_by_key(|submission| (submission.transfer.id, submission.sent));
            for same_id in shard.chunk_by(|one, next| one.transfer.id == next.transfer.id) {
                ids::judge(same_id, &mut books, &mut verdict);
                cuts.observe(same_id);
            }
        }
        cuts.judge(&mut verdict);
        books.judge(&mut verdict);
        verdict
    }

    fn record_attempt(&mut self, attempt: &Attempt) {
        let Attempt { caller, site, request, sent, answer } = *attempt;
        let answer = answer.filter(|&(answered, answer)| self.is_conclusive(attempt, answered, answer));
        self.verdict.checked.attempts += 1;
        self.verdict.checked.inconclusive += u64::from(answer.is_none());
        match request {
            Request::Transfer(transfer) => {
                self.by_debit
                    .of(transfer.debit.get())
                    .push(Submission::new(caller, site, transfer, sent, answer));
            }
            Request::Balance(account) => {
                if let Some(answer) = answer {
                    self.books.enter_read(Read::new(caller, account, sent, answer));
                }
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

/// Hands on each submission with the owner of its `account`, by which it must be sharded.
fn look_up_owners(
    submissions: Shards<Vec<Submission>>,
    books: &Books,
    account: impl Fn(&Submission) -> AccountId,
    mut found: impl FnMut(Submission, Option<MemberId>),
) {
    let mut owners = foldhash::HashMap::default();
    for (shard, openings) in submissions.into_iter().zip(books.openings_by_shard()) {
        owners.clear();
        owners.extend(openings.iter().map(|opening| (opening.account, opening.member)));
        for submission in shard {
            found(submission, owners.get(&account(&submission)).copied());
        }
    }
}
