//! The ways in which traffic may differ from the contract workload, so that nothing is tuned to one
//! workload. Each field is independent of the others. `named_shapes` combines them into days.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Shape {
    /// Who pays and who is paid, apart from the hot accounts.
    pub payers: Accounts,
    pub payees: Accounts,
    pub hot_debit_percent: u8,
    pub hot_credit_percent: u8,
    /// The share of credits that go to the first bank, which then has the hot creditor.
    pub largest_bank_credit_percent: Option<u8>,
    pub funds: Funds,
    /// The share of transfers whose amount is more than any account holds.
    pub unaffordable_percent: u8,
    /// IDs are a prefix and a counter, and account numbers are multiples of a round number.
    pub structured: bool,
    /// IDs are UUIDv7s, which carry the time at which they were drawn.
    pub ordered_ids: bool,
    /// Every transfer is held first, and then posted by its payee.
    pub confirmed: bool,

    pub group: Group,
    pub arrivals: Arrivals,
    /// Sends transfers in bursts of this many at the same instant, together with the reads and
    /// resubmissions among them.
    pub burst: Option<NonZeroU32>,

    /// Balance reads for every 100 new transfers.
    pub reads_percent: u16,
    /// Lookups of a recent transfer, for every 100 new transfers.
    pub lookups_percent: u16,
    /// Resubmissions of a recent transfer, for every 100 new transfers.
    pub resubmissions_percent: u16,
    /// The share of transfers that are also sent to the other site, before they can have an answer.
    pub hedged_percent: u8,

    /// The share of requests that enter at site A.
    pub site_a_percent: u8,
    /// How many banks hold the accounts, and therefore send the requests.
    pub banks: u8,
    /// How many clients each bank has at each site. A client sends on one connection.
    pub clients_per_site: u16,
}

/// How an account is drawn.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Accounts {
    /// The nth account is drawn about 1/n as often as the first.
    Zipf,
    Uniform,
    /// Uniformly, from this many accounts only.
    Few(u32),
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Funds {
    /// Nearly every payer has plenty. The hot creditor spends what it receives.
    Ample,
    /// The hot debtor opens nearly empty, and is topped up by a little less than it tries to pay.
    JustInTime,
    /// Every account is thin, none is hot, and amounts are as large as the balances, so that any
    /// debit's outcome may depend on the transfers in flight.
    NearLimits,
}

/// New transfers are drawn in groups, each of which enters at one site.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Group {
    pub len: u16,
    pub relation: Relation,
    pub sending: Sending,
}

/// What the transfers of a group have to do with each other.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Relation {
    Unrelated,
    SamePayer,
    SamePayee,
    /// Each passes on the money that the one before it brought to a nearly empty account.
    PassedOn,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Sending {
    /// Each transfer is its own call, sent this long after the one before it.
    Singly(Duration),
    /// The group is one call. Its payers are therefore all at one bank.
    Batch { ordered: bool },
}

/// How requests are spread over time. The mean rate is the same for all, over whole periods.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Arrivals {
    Poisson,
    /// All gaps are equal.
    Paced,
    /// Poisson, but this share of each period's requests is sent in the first `len` of the period.
    Peaks {
        period: Duration,
        len: Duration,
        percent: u8,
    },
    /// Poisson, at a rate that rises in each period from this share of the mean to as far above it.
    Ramp {
        period: Duration,
        from_percent: u8,
    },
}

impl Shape {
    pub const CONTRACT: Self = Self {
        payers: Accounts::Zipf,
        payees: Accounts::Zipf,
        hot_debit_percent: 15,
        hot_credit_percent: 25,
        largest_bank_credit_percent: None,
        funds: Funds::Ample,
        unaffordable_percent: 5,
        structured: false,
        ordered_ids: false,
        confirmed: false,
        group: Group::ALONE,
        arrivals: Arrivals::Poisson,
        burst: None,
        reads_percent: 25,
        lookups_percent: 0,
        resubmissions_percent: 1,
        hedged_percent: 0,
        site_a_percent: 50,
        banks: 140,
        clients_per_site: 1,
    };

    /// Returns the same shape with every account equally busy and close to its limit.
    pub const fn near_limits(self) -> Self {
        let [payers, payees] = [Accounts::Uniform; 2];
        Self { payers, payees, funds: Funds::NearLimits, unaffordable_percent: 0, ..self }
            .without_hot_accounts()
    }

    /// Returns the same shape as a scheme for instant payments has it. One second in ten has half as many
    /// payments again as the mean.
    pub const fn confirmed(self) -> Self {
        let (period, len) = (Duration::from_secs(10), Duration::from_secs(1));
        let arrivals = Arrivals::Peaks { period, len, percent: 15 };
        Self {
            confirmed: true,
            largest_bank_credit_percent: Some(40),
            lookups_percent: 5,
            arrivals,
            ..self
        }
    }

    pub(crate) const fn without_hot_accounts(self) -> Self {
        Self { hot_debit_percent: 0, hot_credit_percent: 0, ..self }
    }
}

impl Group {
    pub const ALONE: Self =
        Self { len: 1, relation: Relation::Unrelated, sending: Sending::Singly(Duration::ZERO) };

    /// Returns a group that is sent as an independent batch.
    pub const fn batch(len: u16, relation: Relation) -> Self {
        Self { len, relation, sending: Sending::Batch { ordered: false } }
    }

    pub(crate) fn is_batch(self) -> bool {
        matches!(self.sending, Sending::Batch { .. })
    }
}

impl Arrivals {
    /// Returns when a request is due, given when it would be due if the rate were constant.
    pub(crate) fn due(self, steady: Duration) -> Duration {
        let (Self::Peaks { period, .. } | Self::Ramp { period, .. }) = self else { return steady };
        let into_period = Duration::from_nanos((steady.as_nanos() % period.as_nanos()) as u64);
        let sent = into_period.div_duration_f64(period);
        let elapsed = match self {
            Self::Peaks { len, percent, .. } => {
                let (len, peak) = (len.div_duration_f64(period), share(percent));
                len * (sent / peak).min(1.0) + (1.0 - len) * (sent - peak).max(0.0) / (1.0 - peak)
            }
            // The share that has been sent after `t` of the period is `from * t + (1 - from) * t²`.
            Self::Ramp { from_percent, .. } => {
                let from = share(from_percent);
                ((from * from + 4.0 * (1.0 - from) * sent).sqrt() - from) / (2.0 * (1.0 - from))
            }
            Self::Poisson | Self::Paced => sent,
        };
        steady - into_period + period.mul_f64(elapsed.clamp(0.0, 1.0))
    }
}

pub(crate) fn share(percent: impl Into<f64>) -> f64 {
    percent.into() / 100.0
}
