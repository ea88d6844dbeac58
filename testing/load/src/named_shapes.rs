//! Unlike days at a clearing house, which `meridian bench --shape` sends.
//!
//! They were written down from the public documents alone, before their author had read the code.
//! If one is slow, fix the cause in the product. Do not change the day.

use std::time::Duration;

use crate::shape::Accounts::{Few, Uniform};
use crate::shape::{Arrivals, Funds, Group, Relation, Sending, Shape};

#[derive(Clone, Copy, Debug)]
pub struct NamedShape {
    pub name: &'static str,
    pub about: &'static str,
    pub shape: Shape,
}

/// With this many accounts, every bank has two thin ones between which money can be passed on.
pub const NAMED_SHAPE_ACCOUNTS_MIN: u64 = 20_000;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const CONTRACT: Shape = Shape::CONTRACT;
const RETAIL: Shape = Shape { payers: Uniform, payees: Uniform, ..CONTRACT.without_hot_accounts() };

pub const NAMED_SHAPES: [NamedShape; 15] = [
    NamedShape { name: "contract", about: "The contract workload", shape: CONTRACT },
    NamedShape {
        name: "friends",
        about: "Anybody pays anybody, with counters for IDs, over 2,240 connections",
        shape: Shape { structured: true, clients_per_site: 8, ..RETAIL },
    },
    NamedShape {
        name: "shopping",
        about: "Everybody pays 200 merchants, with a read for each payment, over 1,120 connections",
        shape: Shape { payees: Few(200), reads_percent: 100, clients_per_site: 4, ..RETAIL },
    },
    NamedShape {
        name: "payroll",
        about: "50 employers pay salaries in batches of 1,000, over 16 connections",
        shape: Shape {
            payers: Few(50),
            group: Group::batch(1_000, Relation::SamePayer),
            reads_percent: 50,
            banks: 8,
            ..RETAIL
        },
    },
    NamedShape {
        name: "direct-debits",
        about: "20 billers collect in batches of 500, of which 15% bounce, over 8 connections to one site",
        shape: Shape {
            payees: Few(20),
            group: Group::batch(500, Relation::SamePayee),
            unaffordable_percent: 15,
            reads_percent: 0,
            site_a_percent: 100,
            banks: 8,
            ..RETAIL
        },
    },
    NamedShape {
        name: "tax-deadline",
        about: "Everybody pays one account, and half look it up; every 20 s the rate climbs from 0.2 to 1.8 times the mean",
        shape: Shape {
            payees: Few(1),
            arrivals: Arrivals::Ramp { period: SECOND.saturating_mul(20), from_percent: 20 },
            lookups_percent: 50,
            ..RETAIL
        },
    },
    NamedShape {
        name: "benefits",
        about: "One account that is funded just in time pays everybody, at an even pace, over 4 connections to one site",
        shape: Shape {
            hot_debit_percent: 99,
            funds: Funds::JustInTime,
            arrivals: Arrivals::Paced,
            site_a_percent: 0,
            banks: 1,
            clients_per_site: 4,
            ..RETAIL
        },
    },
    NamedShape {
        name: "correspondents",
        about: "Money is passed on through six empty accounts, a hop each millisecond, without waiting for answers",
        shape: Shape {
            group: Group {
                len: 7,
                relation: Relation::PassedOn,
                sending: Sending::Singly(MILLISECOND),
            },
            ..RETAIL
        },
    },
    NamedShape {
        name: "sweeps",
        about: "Cash is pooled in ordered batches of 10, in which each transfer spends what the last brought in",
        shape: Shape {
            group: Group {
                len: 10,
                relation: Relation::PassedOn,
                sending: Sending::Batch { ordered: true },
            },
            ..RETAIL
        },
    },
    NamedShape {
        name: "gridlock",
        about: "140 settlement accounts with almost no liquidity pay each other",
        shape: Shape { payers: Few(140), payees: Few(140), ..CONTRACT.near_limits() },
    },
    NamedShape {
        name: "standing-orders",
        about: "Schedulers send batches of 20 on the second: half of each second's traffic is in its first 100 ms",
        shape: Shape {
            group: Group::batch(20, Relation::Unrelated),
            arrivals: Arrivals::Peaks {
                period: SECOND,
                len: MILLISECOND.saturating_mul(100),
                percent: 50,
            },
            ..RETAIL
        },
    },
    NamedShape {
        name: "ticket-sale",
        about: "One second in ten has 4 times the mean rate; 80% pay one seller and 10% resubmit, over 3,080 connections",
        shape: Shape {
            hot_credit_percent: 80,
            arrivals: Arrivals::Peaks {
                period: SECOND.saturating_mul(10),
                len: SECOND,
                percent: 40,
            },
            resubmissions_percent: 10,
            clients_per_site: 11,
            ..RETAIL
        },
    },
    NamedShape {
        name: "flaky-network",
        about: "80% enter at one site, 30% are sent to the other too within 5 ms, and 30% are looked up",
        shape: Shape { hedged_percent: 30, lookups_percent: 30, site_a_percent: 80, ..CONTRACT },
    },
    NamedShape {
        name: "payday-morning",
        about: "Banking apps read four balances for each transfer, over 5,040 connections",
        shape: Shape { reads_percent: 400, clients_per_site: 18, ..RETAIL },
    },
    NamedShape {
        name: "aggregator",
        about: "One processor sends the whole contract workload, over 2 connections to one site",
        shape: Shape { site_a_percent: 0, banks: 1, clients_per_site: 2, ..CONTRACT },
    },
];
