//! The messages that partitions exchange in an epoch.
//!
//! Each partition sends three to every partition, including itself, even if they are empty. Votes
//! and verdicts name no transfer. They are lists in the order of the requests that they answer.
//!
//! The steps of payments travel in a second part of each message, and the debits of ordered batches in a
//! third. Verdicts may have a fourth, the [`Booking`], and caps add a last one. Each is left out if it is empty.
//!
//! | Module | Subject |
//! |---|---|
//! | `steps`, `caps`, `admin` | What the messages carry for payments, for caps, and for admin operations |
//! | `shared`, `lists` | How replicas on one node share a message, and how it gets by with few allocations |
//! | `checksums` | What shows that a message has changed |
//! | `receipt` | How a replica replays its log alone, and how a wrong result is caught |
//! | `consumed`, `codec`, `compression` | How a receipt packs its messages |

pub(crate) mod admin;
pub(crate) mod caps;
mod checksums;
pub(crate) mod codec;
mod compression;
pub(crate) mod consumed;
pub(crate) mod lists;
pub(crate) mod receipt;
pub(crate) mod shared;
pub(crate) mod steps;

use model::encoding::Checksum;
use model::{
    DeclineReason, MemberId, Outcome, PartitionId, PaymentKind, PaymentStep, Timestamp, Transfer,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::epoch::Phase;
use crate::messages::admin::{Directive, Report};
use crate::messages::caps::{CapVotes, Pool};
use crate::messages::receipt::ReceiptChecksums;
use crate::messages::shared::SharedBody;
use crate::messages::steps::{StepRequests, StepVerdicts, StepVotes};
use crate::{Epoch, Request, Step};

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct PassMessage {
    pub(crate) body: SharedBody,
    /// With requests, the time of the sender's entry, and otherwise zero. Every partition must get
    /// it, or the two legs of a transfer could have different times. It is kept out of the body, so
    /// that an empty body still costs nothing in a receipt.
    pub(crate) time: Timestamp,
}

impl PassMessage {
    /// What it had when it was sent, or has now if it has been decoded since.
    pub fn checksum(&self, from: PartitionId, to: PartitionId, step: Step) -> u64 {
        Checksum(self.body.checksum(from, to, step)).with(self.time.0).0
    }
}

#[derive(Clone, Debug, Eq, PartialEq)]
pub(crate) enum Body {
    Requests(Requests),
    Votes(Votes),
    Verdicts(Verdicts),
}

/// A [`Body`] as it is encoded. Its further parts are no fields, because even an absent one would take a
/// byte, and so change the checksums in every receipt that has been logged.
#[derive(Deserialize, Serialize)]
enum Encoded<
    Requests,
    Votes,
    Verdicts,
    StepRequests,
    StepVotes,
    StepVerdicts,
    Debits,
    Quotes,
    Outcomes,
    Booking,
    Terms,
    CapVotes,
    Pool,
> {
    Requests(Requests),
    Votes(Votes),
    Verdicts(Verdicts),
    WideRequests(Requests, StepRequests),
    WideVotes(Votes, StepVotes),
    WideVerdicts(Verdicts, StepVerdicts),
    OrderedRequests(Requests, Option<StepRequests>, Debits),
    OrderedVotes(Votes, Option<StepVotes>, Quotes),
    OrderedVerdicts(Verdicts, Option<StepVerdicts>, Outcomes),
    BookedVerdicts(Verdicts, Option<StepVerdicts>, Outcomes, Booking),
    RequestsWithTerms(Requests, Option<StepRequests>, Debits, Terms),
    VotesWithCaps(Votes, Option<StepVotes>, Quotes, CapVotes),
    PooledVerdicts(Verdicts, Option<StepVerdicts>, Outcomes, Option<Booking>, Pool),
}

impl Serialize for Body {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self {
            Self::Requests(it) if !it.terms.is_empty() => {
                Encoded::RequestsWithTerms(it, it.steps.as_ref(), &it.debits, &it.terms)
            }
            Self::Requests(it) if !it.debits.is_empty() => {
                Encoded::OrderedRequests(it, it.steps.as_ref(), &it.debits)
            }
            Self::Votes(it @ Votes { caps: Some(caps), .. }) => {
                Encoded::VotesWithCaps(it, it.steps.as_ref(), &it.quotes, caps)
            }
            Self::Verdicts(it @ Verdicts { steps, debits, booking, pool: Some(pool), .. }) => {
                Encoded::PooledVerdicts(it, steps.as_ref(), debits, booking.as_ref(), pool)
            }
            Self::Votes(it) if !it.quotes.is_empty() => {
                Encoded::OrderedVotes(it, it.steps.as_ref(), &it.quotes)
            }
            Self::Verdicts(it @ Verdicts { booking: Some(booking), .. }) => {
                Encoded::BookedVerdicts(it, it.steps.as_ref(), &it.debits, booking)
            }
            Self::Verdicts(it) if !it.debits.is_empty() => {
                Encoded::OrderedVerdicts(it, it.steps.as_ref(), &it.debits)
            }
            Self::Requests(it @ Requests { steps: Some(steps), .. }) => {
                Encoded::WideRequests(it, steps)
            }
            Self::Votes(it @ Votes { steps: Some(steps), .. }) => Encoded::WideVotes(it, steps),
            Self::Verdicts(it @ Verdicts { steps: Some(steps), .. }) => {
                Encoded::WideVerdicts(it, steps)
            }
            Self::Requests(it) => Encoded::Requests(it),
            Self::Votes(it) => Encoded::Votes(it),
            Self::Verdicts(it) => Encoded::Verdicts(it),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Body {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Encoded::deserialize(deserializer)? {
            Encoded::Requests(it) => Self::Requests(it),
            Encoded::Votes(it) => Self::Votes(it),
            Encoded::Verdicts(it) => Self::Verdicts(it),
            Encoded::WideRequests(it, steps) => {
                Self::Requests(Requests { steps: Some(steps), ..it })
            }
            Encoded::WideVotes(it, steps) => Self::Votes(Votes { steps: Some(steps), ..it }),
            Encoded::WideVerdicts(it, steps) => {
                Self::Verdicts(Verdicts { steps: Some(steps), ..it })
            }
            Encoded::OrderedRequests(it, steps, debits) => {
                Self::Requests(Requests { steps, debits, ..it })
            }
            Encoded::RequestsWithTerms(it, steps, debits, terms) => {
                Self::Requests(Requests { steps, debits, terms, ..it })
            }
            Encoded::OrderedVotes(it, steps, quotes) => Self::Votes(Votes { steps, quotes, ..it }),
            Encoded::OrderedVerdicts(it, steps, debits) => {
                Self::Verdicts(Verdicts { steps, debits, ..it })
            }
            Encoded::BookedVerdicts(it, steps, debits, booking) => {
                Self::Verdicts(Verdicts { steps, debits, booking: Some(booking), ..it })
            }
            Encoded::VotesWithCaps(it, steps, quotes, caps) => {
                Self::Votes(Votes { steps, quotes, caps: Some(caps), ..it })
            }
            Encoded::PooledVerdicts(it, steps, debits, booking, pool) => {
                Self::Verdicts(Verdicts { steps, debits, booking, pool: Some(pool), ..it })
            }
        })
    }
}

/// The part of a log entry that concerns the receiver. It depends on no state.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Requests {
    /// The transfers whose IDs belong to the receiver.
    pub ids: Vec<Request>,
    /// The transfers that credit the receiver's accounts.
    pub credits: Vec<Transfer>,
    /// For the admin partition: the receipts that the entry holds.
    pub receipts: Option<Box<ReceiptChecksums>>,
    #[serde(skip)]
    pub steps: Option<StepRequests>,
    /// The rows of ordered batches that debit the receiver's accounts.
    #[serde(skip)]
    pub debits: Vec<Debit>,
    /// One for each of those if the entry has an ordered step, and otherwise none.
    #[serde(skip)]
    pub terms: Vec<DebitTerms>,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Votes {
    /// Whether each ID is new.
    pub ids: Vec<bool>,
    pub credits: Vec<CreditVote>,
    /// From the admin partition: what every partition must do at the end of this epoch.
    pub directives: Vec<Directive>,
    /// From the admin partition: the stable epoch, if it has advanced.
    pub stable: Option<Epoch>,
    /// For the admin partition: what came of the previous epoch's directives and openings.
    pub reports: Vec<Report>,
    #[serde(skip)]
    pub steps: Option<StepVotes>,
    #[serde(skip)]
    pub quotes: Vec<Quote>,
    #[serde(skip)]
    pub caps: Option<Box<CapVotes>>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum CreditVote {
    Accept,
    Decline(DeclineReason),
    /// The amount fits alone, but might overflow together with the epoch's other credits.
    Postpone,
    /// From rules 5, for the first leg of a post that has several. It names the account's owner.
    AcceptForPayee(MemberId),
    /// Likewise for a later leg, whose account this member has blocked.
    AcceptUnlessPayeeIs(MemberId),
    /// The account's member is paused, so the request stays undecided whatever else holds.
    Paused,
}

/// What the votes on all the credits of a request come to.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Credits {
    Accept,
    Decline(DeclineReason),
    Postpone,
}

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Verdicts {
    /// The outcome to store under each ID, or `None` if the request stays undecided.
    pub ids: Vec<Option<Outcome>>,
    /// Whether each credit must be posted.
    pub credits: Vec<bool>,
    #[serde(skip)]
    pub steps: Option<StepVerdicts>,
    #[serde(skip)]
    pub debits: Vec<Option<Outcome>>,
    #[serde(skip)]
    pub booking: Option<Box<Booking>>,
    #[serde(skip)]
    pub pool: Option<Box<Pool>>,
}

impl Verdicts {
    /// Whether there is one for each of these votes on a key or a credit.
    pub fn answer_all_of(&self, votes: &Votes) -> bool {
        let decided = self.steps.as_ref().map(|it| (it.keys.len(), it.legs.len()));
        let voted = votes.steps.as_ref().map(|it| (it.keys.len(), it.legs.len()));
        (self.ids.len(), self.credits.len(), decided.unwrap_or_default())
            == (votes.ids.len(), votes.credits.len(), voted.unwrap_or_default())
    }
}

/// From rules 5, what the third pass needs to know about an entry and its requests do not say.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Booking {
    /// For each leg of a step, how many of the plain credits come before it in the entry. It is empty
    /// unless a plain transfer is chained, since no other must keep its place behind a step.
    pub credits_before: Vec<usize>,
    /// The legs of the operators' requests that have won their keys.
    pub operators_legs: Vec<(PaymentKind, Transfer)>,
}

impl Body {
    pub const fn empty(phase: Phase) -> Self {
        match phase {
            Phase::Requests => Self::Requests(Requests {
                ids: Vec::new(),
                credits: Vec::new(),
                receipts: None,
                steps: None,
                debits: Vec::new(),
                terms: Vec::new(),
            }),
            Phase::Votes => Self::Votes(Votes {
                ids: Vec::new(),
                credits: Vec::new(),
                directives: Vec::new(),
                stable: None,
                reports: Vec::new(),
                steps: None,
                quotes: Vec::new(),
                caps: None,
            }),
            Phase::Verdicts => Self::Verdicts(Verdicts {
                ids: Vec::new(),
                credits: Vec::new(),
                steps: None,
                debits: Vec::new(),
                booking: None,
                pool: None,
            }),
        }
    }

    pub fn phase(&self) -> Phase {
        match self {
            Self::Requests(_) => Phase::Requests,
            Self::Votes(_) => Phase::Votes,
            Self::Verdicts(_) => Phase::Verdicts,
        }
    }

    pub fn has_steps(&self) -> bool {
        match self {
            Self::Requests(it) => it.steps.is_some(),
            Self::Votes(it) => it.steps.is_some(),
            Self::Verdicts(it) => it.steps.is_some(),
        }
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Requests(it) => it.is_empty(),
            Self::Votes(it) => it.is_empty(),
            Self::Verdicts(it) => it.is_empty(),
        }
    }

    /// The first byte of an `Encoded::WideRequests`.
    pub const WIDE_REQUESTS: u8 = 3;

    /// Its two parts, if it is encoded so. The steps have a faster codec than the derived one.
    pub fn as_wide_requests(&self) -> Option<(&Requests, &StepRequests)> {
        match self {
            Self::Requests(it) if it.debits.is_empty() => Some((it, it.steps.as_ref()?)),
            _ => None,
        }
    }
}

/// What a [`Body`] holds in one phase.
pub(crate) trait Part {
    const PHASE: Phase;

    fn is_empty(&self) -> bool;

    fn into_body(self) -> Body;
}

impl Part for Requests {
    const PHASE: Phase = Phase::Requests;

    fn is_empty(&self) -> bool {
        let Self { ids, credits, receipts: None, steps: None, debits, terms } = self else {
            return false;
        };
        ids.is_empty() && credits.is_empty() && debits.is_empty() && terms.is_empty()
    }

    fn into_body(self) -> Body {
        Body::Requests(self)
    }
}

impl Part for Votes {
    const PHASE: Phase = Phase::Votes;

    fn is_empty(&self) -> bool {
        let Self {
            ids,
            credits,
            directives,
            stable: None,
            reports,
            steps: None,
            quotes,
            caps: None,
        } = self
        else {
            return false;
        };
        ids.len() + credits.len() + directives.len() + reports.len() + quotes.len() == 0
    }

    fn into_body(self) -> Body {
        Body::Votes(self)
    }
}

impl Part for Verdicts {
    const PHASE: Phase = Phase::Verdicts;

    fn is_empty(&self) -> bool {
        let Self { ids, credits, steps: None, debits, booking: None, pool: None } = self else {
            return false;
        };
        ids.is_empty() && credits.is_empty() && debits.is_empty()
    }

    fn into_body(self) -> Body {
        Body::Verdicts(self)
    }
}

/// All that a partition keeps of the times in one epoch's messages.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Times {
    pub greatest: Timestamp,
    /// Their wrapping sum, which serves as their checksum.
    pub sum: u64,
}

impl Times {
    pub fn add(&mut self, time: Timestamp) {
        *self = Self { greatest: self.greatest.max(time), sum: self.sum.wrapping_add(time.0) };
    }
}

/// Asks an account's partition for a quote, and later to post the debit.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Debit {
    /// For a step, its first leg with the sum of all.
    pub transfer: Transfer,
    /// How many of the same message's credits come before it in the entry.
    pub credits_before: usize,
}

/// What a [`Debit`] lacks if payments are among its batch.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct DebitTerms {
    /// `None` for a plain transfer. A hold's verdict is that it has settled.
    pub step: Option<PaymentStep>,
    /// How many of the same message's legs come before it in the entry.
    pub legs_before: usize,
}

impl Requests {
    /// The step that the debit at this place stands for.
    pub fn step_of_debit(&self, place: usize) -> Option<&PaymentStep> {
        self.terms.get(place)?.step.as_ref()
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Quote {
    /// The least and the most that the account has for all the receiver's ordered transfers together.
    Funds {
        least: i128,
        most: i128,
    },
    Decline(DeclineReason),
    /// As [`CreditVote::Paused`].
    Paused,
}
