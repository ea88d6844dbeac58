//! The checker's result: the violations that it found, and how much it was able to check.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Promise {
    /// The history is consistent with itself. If it is not, the recorder has a bug, and the rest of
    /// the verdict means little.
    Recording,
    P2,
    P3,
    P4,
    P5,
    P6,
    P8,
    P9,
    P10,
    P11,
    P12,
    P13,
    P14,
    P15,
    /// A refusal's reason is true, and only an account's owner may debit or read it.
    Answers,
    /// A change takes effect once, in order with the transfers around it, or is refused for a true
    /// reason.
    Changes,
    /// A cut-off is of one instant, adds up to zero, and is the same whenever it is fetched.
    Cutoffs,
    Lookups,
    Feeds,
    /// A transfer has one settlement time, which is not before that of any acknowledged earlier.
    Times,
}

impl Promise {
    const ALL: [Self; 20] = [
        Self::P2,
        Self::P3,
        Self::P4,
        Self::P5,
        Self::P6,
        Self::P8,
        Self::P9,
        Self::P10,
        Self::P11,
        Self::P12,
        Self::P13,
        Self::P14,
        Self::P15,
        Self::Answers,
        Self::Changes,
        Self::Cutoffs,
        Self::Lookups,
        Self::Feeds,
        Self::Times,
        Self::Recording,
    ];

    fn is_of_payments(self) -> bool {
        (Self::P8..=Self::P13).contains(&self)
    }

    fn wording(self) -> &'static str {
        match self {
            Self::P2 => "P2 each ID has one outcome",
            Self::P3 => "P3 money is conserved and no limit is passed",
            Self::P4 => "P4 a read reflects every acknowledged transfer, once",
            Self::P5 => "P5 only one site accepts transfers during a cut",
            Self::P6 => "P6 no false decline",
            Self::P8 => "P8 a step has one time, after the step before it",
            Self::P9 => "P9 both parties see the reference as it was sent",
            Self::P10 => "P10 a hold ends once, within its amount and its time",
            Self::P11 => "P11 returns apply once, and within what was settled",
            Self::P12 => "P12 linked legs settle together or not at all",
            Self::P13 => "P13 nothing succeeds at or after its deadline",
            Self::P14 => "P14 a cap is not passed, and declines only if it must",
            Self::P15 => "P15 a stop declines its member's debits, and no other",
            Self::Answers => "refusals are true, and only owners debit or read",
            Self::Changes => "an operator's change applies once, and in order",
            Self::Cutoffs => "a cut-off is one instant, and adds up to zero",
            Self::Lookups => "lookups are true, and only the parties see them",
            Self::Feeds => "a feed has its member's postings, each once",
            Self::Times => "each ID has one time, and time never goes back",
            Self::Recording => "the history is self-consistent",
        }
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Violations {
    pub count: u64,
    /// Descriptions of the first few violations.
    pub examples: Vec<String>,
}

/// Counts of what was checked, so that a reader can tell when a check passed because it had nothing
/// to check.
#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Coverage {
    pub attempts: u64,
    /// Attempts that got `retry` or no answer.
    pub inconclusive: u64,
    /// Counts IDs, not attempts.
    pub settled: u64,
    /// Counts IDs, not attempts.
    pub declined: u64,
    pub declined_for_funds: u64,
    /// IDs that may have taken effect, but whose outcome no client was given.
    pub unresolved: u64,
    /// Outcomes that were given again, each of which was compared with the first.
    pub repeats: u64,
    pub conflicts: u64,
    pub forbidden: u64,
    /// Reads that returned a balance.
    pub reads: u64,
    /// Reads with so few transfers in flight that they were checked exactly, and not only against
    /// bounds.
    pub reads_exact: u64,
    /// Accounts in which money moved, or may have.
    pub accounts_moved: u64,
    /// Those of the accounts that were read after all their transfers had been acknowledged.
    pub accounts_reconciled: u64,
    pub lookups: u64,
    pub lookups_of_nothing: u64,
    /// Postings that were seen in feeds.
    pub postings: u64,
    /// Feeds that were read to their end, and could therefore be checked for missing postings.
    pub feeds_ended: u64,
    /// Settlement times that were shown again, each of which was compared with the first.
    pub times_compared: u64,
    /// The different settlement times whose order was checked.
    pub times_ordered: u64,
    pub cuts: u64,
    /// Final answers to transfers that were first sent, and answered, within one cut.
    pub answers_in_cuts: u64,
    /// Counts IDs, not attempts.
    pub changes: u64,
    pub changes_refused: u64,
    /// Transfers that were declined for a block, a suspension or a closed account.
    pub declined_for_status: u64,
    pub cutoffs: u64,
    pub cutoffs_fetched: u64,
    /// Members' positions that were compared with their transfers.
    pub positions: u64,
    /// Those of the positions that were checked exactly, because the feed was complete or no
    /// transfer was in flight.
    pub positions_exact: u64,
    /// Steps of payments whose outcome was shown.
    pub steps: u64,
    /// How often such a step was shown again, and compared with its first sighting.
    pub step_times_compared: u64,
    /// Postings and notices that had to show a reference.
    pub references: u64,
    /// Holds that were granted.
    pub holds: u64,
    pub holds_posted: u64,
    pub holds_voided: u64,
    pub holds_expired: u64,
    /// Returns that settled.
    pub returns: u64,
    /// Payments with several legs that settled.
    pub linked: u64,
    /// Payments that had a deadline.
    pub deadlines: u64,
    /// Payments to other members, and holds, whose payers certainly had a cap.
    pub debits_under_caps: u64,
    pub declined_for_cap: u64,
    pub declined_for_stop: u64,
}

impl Coverage {
    fn evidence(&self, promise: Promise) -> String {
        match promise {
            Promise::P2 => format!(
                "{} settled, {} declined, {} unresolved; {} repeats, {} conflicts",
                self.settled, self.declined, self.unresolved, self.repeats, self.conflicts
            ),
            Promise::Times => {
                format!("{} compared, {} in order", self.times_compared, self.times_ordered)
            }
            Promise::P3 => {
                format!(
                    "{} accounts moved, {} read at the end",
                    self.accounts_moved, self.accounts_reconciled
                )
            }
            Promise::P4 => {
                format!("{} reads, {} of them checked exactly", self.reads, self.reads_exact)
            }
            Promise::P5 => {
                format!("{} cuts, {} final answers within them", self.cuts, self.answers_in_cuts)
            }
            Promise::P6 => format!("{} declines for funds", self.declined_for_funds),
            Promise::P8 => {
                format!("{} steps, {} times compared", self.steps, self.step_times_compared)
            }
            Promise::P9 => format!("{} postings and notices", self.references),
            Promise::P10 => format!(
                "{} holds: {} posted, {} voided, {} expired",
                self.holds, self.holds_posted, self.holds_voided, self.holds_expired
            ),
            Promise::P11 => format!("{} returns settled", self.returns),
            Promise::P12 => format!("{} linked payments settled", self.linked),
            Promise::P13 => format!("{} payments with a deadline", self.deadlines),
            Promise::P14 => format!(
                "{} debits under a cap, {} declined for it",
                self.debits_under_caps, self.declined_for_cap
            ),
            Promise::P15 => format!("{} declines for a stop", self.declined_for_stop),
            Promise::Answers => {
                format!(
                    "{} other declines, {} forbidden",
                    self.declined - self.declined_for_funds,
                    self.forbidden
                )
            }
            Promise::Changes => format!(
                "{} changes, {} refused; {} transfers declined for status",
                self.changes, self.changes_refused, self.declined_for_status
            ),
            Promise::Cutoffs => format!(
                "{} taken, {} fetched; {} positions, {} checked exactly",
                self.cutoffs, self.cutoffs_fetched, self.positions, self.positions_exact
            ),
            Promise::Lookups => {
                format!(
                    "{} lookups, {} of them found nothing",
                    self.lookups, self.lookups_of_nothing
                )
            }
            Promise::Feeds => {
                format!("{} postings, {} feeds read to the end", self.postings, self.feeds_ended)
            }
            Promise::Recording => {
                format!("{} attempts, {} inconclusive", self.attempts, self.inconclusive)
            }
        }
    }

    fn exercises(&self, promise: Promise) -> bool {
        0 < match promise {
            Promise::P2 => self.settled + self.declined,
            Promise::P3 => self.accounts_moved,
            Promise::P4 => self.reads,
            Promise::P5 => self.cuts,
            Promise::P6 => self.declined_for_funds,
            Promise::P8 => self.step_times_compared,
            Promise::P9 => self.references,
            Promise::P10 => self.holds,
            Promise::P11 => self.returns,
            Promise::P12 => self.linked,
            Promise::P13 => self.deadlines,
            Promise::P14 => self.debits_under_caps,
            Promise::P15 => self.declined_for_stop,
            Promise::Answers => self.attempts - self.inconclusive,
            Promise::Changes => self.changes,
            Promise::Cutoffs => self.cutoffs,
            Promise::Lookups => self.lookups,
            Promise::Feeds => self.postings,
            // A history without settlement times has the same one everywhere.
            Promise::Times => self.times_ordered.saturating_sub(1),
            Promise::Recording => self.attempts,
        }
    }
}

#[derive(Clone, Debug, Default, Eq, PartialEq, Serialize)]
pub struct Verdict {
    /// Only the promises that were broken.
    pub broken: BTreeMap<Promise, Violations>,
    pub checked: Coverage,
}

impl Verdict {
    pub fn violations(&self) -> u64 {
        self.broken.values().map(|violations| violations.count).sum()
    }

    pub(crate) fn report(&mut self, promise: Promise, explanation: fmt::Arguments<'_>) {
        let violations = self.broken.entry(promise).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLES_MAX {
            violations.examples.push(explanation.to_string());
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for promise in Promise::ALL {
            let violations = self.broken.get(&promise);
            let mark = match violations {
                Some(_) => "BROKEN",
                None if self.checked.exercises(promise) => "kept",
                None if promise.is_of_payments() && self.checked.steps == 0 => continue,
                None if promise == Promise::P14 && self.checked.declined_for_cap == 0 => continue,
                None if promise == Promise::P15 => continue,
                None => "untested",
            };
            writeln!(
                formatter,
                "{mark:<9}{:<54}{}",
                promise.wording(),
                self.checked.evidence(promise)
            )?;
            let Some(Violations { count, examples }) = violations else { continue };
            for example in examples {
                writeln!(formatter, "         - {example}")?;
            }
            if let more @ 1.. = count - examples.len() as u64 {
                writeln!(formatter, "         - and {more} more")?;
            }
        }
        match self.violations() {
            0 => write!(formatter, "No violation."),
            1 => write!(formatter, "1 violation."),
            count => write!(formatter, "{count} violations."),
        }
    }
}
