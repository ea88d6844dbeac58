//! What each payment is meant to do, and all that the two hubs have been told about it.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use model::MemberId;
use sha2::{Digest, Sha256};
use tokio::time::Instant;
use uuid::Uuid;

use crate::Way;

pub const SETTLED: &str = "ACSC";

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Fate {
    Accept,
    Reject,
    Ignore,
    UnknownPayee,
    /// The payee accepts it, and then returns a part.
    Return,
    /// The payer recalls it once it has settled. The payee agrees, and returns a part.
    Recall,
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub id: Uuid,
    /// If it has one of these, it has no UETR.
    pub tx_id: Option<String>,
    /// 0 or 1.
    pub payer: usize,
    /// In minor units.
    pub amount: i64,
    pub fate: Fate,
    /// Whether each of its messages goes to both of its sender's gateways at once.
    pub is_doubled: bool,
    pub due: Instant,
}

impl Payment {
    pub fn draw(way: Way, members: [MemberId; 2], due: Instant) -> Self {
        let (id, amount) = (Uuid::new_v4(), rand::random_range(2..=9));
        let plain =
            Self { id, tx_id: None, payer: 0, amount, fate: Fate::Accept, is_doubled: false, due };
        if way != Way::Mixed {
            return plain;
        }
        let fate = match rand::random_range(0..100) {
            0..10 => Fate::Reject,
            10..15 => Fate::Ignore,
            15..20 => Fate::UnknownPayee,
            20..30 => Fate::Return,
            30..40 => Fate::Recall,
            _ => Fate::Accept,
        };
        let payer = usize::from(rand::random_bool(0.5));
        let tx_id = rand::random_bool(0.5).then(|| id.simple().to_string());
        let digest = |tx_id| Sha256::digest(format!("{}:{tx_id}", members[payer]));
        let id = tx_id
            .as_ref()
            .map_or(id, |it| Uuid::from_slice(&digest(it)[..16]).expect("it has 16 bytes"));
        Self { id, tx_id, payer, fate, is_doubled: rand::random_bool(0.2), ..plain }
    }

    pub fn payee(&self) -> usize {
        1 - self.payer
    }

    pub fn returned_amount(&self) -> i64 {
        self.amount / 2
    }
}

/// A final status, with its reason if it has one, such as `ACSC` or `RJCT AC04`.
pub type Outcome = String;

#[derive(Clone, Debug)]
pub struct Story {
    pub payment: Payment,
    /// How many of its messages have no answer yet.
    pub unanswered: u32,
    /// Whether an answer or an inbox has shown that it was held.
    pub was_held: bool,
    /// Every one that either hub was told.
    pub outcomes: BTreeSet<Outcome>,
    /// How many reports of the hold's end each hub's inbox has had.
    pub endings: [u32; 2],
    /// How many times the payee's inbox has had the payer's exact bytes.
    pub deliveries: u32,
    pub return_outcomes: BTreeSet<Outcome>,
    /// How many times the payer's inbox has had the return, and how many of those were stand-ins.
    pub returns_delivered: u32,
    pub stand_ins: u32,
    /// How many notifications of the return's debit the payee's inbox has had.
    pub notifications: u32,
    pub has_recall_arrived: bool,
    pub has_answer_arrived: bool,
    /// When each [`Moment`] came, after the payment was due.
    pub times: [Option<Duration>; 4],
}

#[derive(Clone, Copy)]
pub enum Moment {
    PayerToldHeld,
    PayeeHasIt,
    PayeeToldSettled,
    PayerToldSettled,
}

impl Story {
    pub fn new(payment: Payment) -> Self {
        Self {
            payment,
            unanswered: 0,
            was_held: false,
            outcomes: [].into(),
            endings: [0; 2],
            deliveries: 0,
            return_outcomes: [].into(),
            returns_delivered: 0,
            stand_ins: 0,
            notifications: 0,
            has_recall_arrived: false,
            has_answer_arrived: false,
            times: [None; 4],
        }
    }

    pub fn note(&mut self, moment: Moment) {
        self.times[moment as usize].get_or_insert(self.payment.due.elapsed());
    }

    pub fn has_settled(&self) -> bool {
        self.outcomes.contains(SETTLED)
    }

    pub fn is_returned(&self) -> bool {
        self.return_outcomes.contains(SETTLED)
    }

    /// What the hubs are still owed.
    pub fn awaits(&self) -> Option<&'static str> {
        let goes_on = |fates: &[Fate]| self.has_settled() && fates.contains(&self.payment.fate);
        [
            (self.unanswered > 0, "an answer"),
            (self.outcomes.is_empty(), "an outcome"),
            (self.was_held && self.endings.contains(&0), "the hold's end in both inboxes"),
            (goes_on(&[Fate::Recall]) && !self.has_recall_arrived, "its recall"),
            (goes_on(&[Fate::Recall]) && !self.has_answer_arrived, "the answer to its recall"),
            (
                goes_on(&[Fate::Return, Fate::Recall]) && self.return_outcomes.is_empty(),
                "its return's outcome",
            ),
            (
                self.is_returned() && self.returns_delivered.min(self.notifications) == 0,
                "its return in both inboxes",
            ),
        ]
        .into_iter()
        .find_map(|(is_owed, what)| is_owed.then_some(what))
    }
}

#[derive(Default)]
pub struct Record(Mutex<(HashMap<Uuid, Story>, Vec<String>)>);

impl Record {
    pub fn begin(&self, payment: Payment) {
        self.lock().0.insert(payment.id, Story::new(payment));
    }

    /// Returns `None` if no such payment was begun.
    pub fn update<T>(&self, id: Uuid, change: impl FnOnce(&mut Story) -> T) -> Option<T> {
        self.lock().0.get_mut(&id).map(change)
    }

    pub fn violation(&self, id: Uuid, what: impl std::fmt::Display) {
        self.lock().1.push(format!("{id}: {what}"));
    }

    pub fn unfinished(&self) -> usize {
        self.lock().0.values().filter(|story| story.awaits().is_some()).count()
    }

    pub fn finish(&self) -> (HashMap<Uuid, Story>, Vec<String>) {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, (HashMap<Uuid, Story>, Vec<String>)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
