//! The IDs of the attempts to book a member's net, and what the audit log says of them.
//!
//! Invariant: an ID's derivation never changes. A later release would book every old cut-off again.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures_util::TryStreamExt;
use model::{AdminOpId, AuditAction, Change, Cutoff, CutoffNumber, MemberId, Refusal, TransferId};
use sha2::{Digest, Sha256};

use crate::audit_log::{AuditLog, entries_before};
use crate::{Error, State};

/// How far the clock of the node that was asked for a cut-off may be ahead of the ledger's time.
const CLOCK_SLACK_MS: u64 = 2_000;

/// The attempts for one member and one cut-off. An ID is 96 bits of a hash and then the attempt's number, so
/// one pass over the audit log finds them all, even if a loss has left a gap between them.
pub struct Attempts {
    /// The text that is hashed for the IDs.
    seed: String,
    first_id: u128,
    refused: BTreeMap<u32, Refusal>,
    /// The numbers whose IDs something other than a funding or a withdrawal has used, so that they can never book anything.
    used_up: BTreeSet<u32>,
    done: Vec<(AdminOpId, Change)>,
}

impl Attempts {
    /// No member is shown the ID under which a cut-off was taken, so none can derive these IDs.
    pub fn new(cutoff_id: AdminOpId, member: MemberId) -> Self {
        let seed = format!("meridian settlement:{:032x}:{member}", cutoff_id.0);
        let (first_id, (refused, used_up, done)) = (first_id_of(hash(&seed)), Default::default());
        Self { seed, first_id, refused, used_up, done }
    }

    pub fn note(&mut self, id: AdminOpId, change: Change, refusal: Option<Refusal>) {
        match (change, refusal) {
            (Change::Fund(..) | Change::Withdraw(..), None) => self.done.push((id, change)),
            // Release 9 goes on to the next number after any refusal, and may be booking at this moment.
            (_, Some(refusal)) => _ = self.refused.insert(id.0 as u32, refusal),
            _ => self.note_used_up(id),
        }
    }

    pub fn note_used_up(&mut self, id: AdminOpId) {
        self.used_up.insert(id.0 as u32);
    }

    pub fn done(&self) -> &[(AdminOpId, Change)] {
        &self.done
    }

    /// The first ID that is neither refused nor used up. It may be in flight from another host.
    ///
    /// A refusal leads to the next number. But an ID that was used up shows that someone knows the first 96 bits, as a
    /// member does who saw a booking before a loss took it back. So that leads to a number which no member can guess.
    pub fn next(&self) -> (AdminOpId, State) {
        let (mut number, mut jumps) = (0_u32, 0);
        loop {
            if self.used_up.contains(&number) {
                jumps += 1;
                number = hash(&format!("{}:{jumps}", self.seed)).0 as u32;
            } else if self.refused.contains_key(&number) {
                number = number.wrapping_add(1);
            } else {
                break;
            }
        }
        let last_refusal = self.refused.get(&number.wrapping_sub(1));
        let last_refusal = last_refusal.or(self.refused.values().next_back());
        let state = last_refusal.map_or(State::Unbooked, |&it| State::Refused(it));
        (TransferId(self.first_id | u128::from(number)), state)
    }
}

fn hash(text: &str) -> AdminOpId {
    TransferId(u128::from_be_bytes(*Sha256::digest(text).first_chunk().expect("it has 32 bytes")))
}

fn first_id_of(id: AdminOpId) -> u128 {
    id.0 & !u128::from(u32::MAX)
}

/// Reads the audit log from the cut-off's entry, which every attempt follows, to its end. The result has each
/// of the members.
pub async fn read(
    log: &impl AuditLog,
    cutoff: &Cutoff,
    members: impl Iterator<Item = MemberId> + Clone,
) -> Result<BTreeMap<MemberId, Attempts>, Error> {
    let asked_at = cutoff.asked_at_unix_ms.saturating_sub(CLOCK_SLACK_MS);
    // A wrong clock can put the first of these beyond the cut-off's entry, which costs only time.
    for after in [entries_before(log, asked_at).await?, 0] {
        if let Some(attempts) = read_after(log, after, cutoff.number, members.clone()).await? {
            return Ok(attempts);
        }
    }
    Err(Error::UnknownCutoff(cutoff.number))
}

/// Returns `None` unless it meets the cut-off's entry.
async fn read_after(
    log: &impl AuditLog,
    after: u64,
    cutoff: CutoffNumber,
    members: impl Iterator<Item = MemberId> + Clone,
) -> Result<Option<BTreeMap<MemberId, Attempts>>, Error> {
    let mut by_first_id = None::<BTreeMap<u128, (MemberId, Attempts)>>;
    let mut take = |entry: model::AuditEntry| match entry.action {
        AuditAction::CutOff { id, cutoff: taken } if taken == cutoff => {
            let all = members.clone().map(|member| (member, Attempts::new(id, member)));
            by_first_id = Some(all.map(|it| (it.1.first_id, it)).collect());
        }
        action @ (AuditAction::Changed { id, .. } | AuditAction::CutOff { id, .. }) => {
            let owner = by_first_id.as_mut().and_then(|it| it.get_mut(&first_id_of(id)));
            match (owner, action) {
                (Some((_, of)), AuditAction::Changed { change, refusal, .. }) => {
                    of.note(id, change, refusal)
                }
                (Some((_, of)), _) => of.note_used_up(id),
                (None, _) => {}
            }
        }
        _ => {}
    };
    let mut pages = pin!(log.pages_after(after));
    while let Some(page) = pages.try_next().await? {
        page.into_iter().for_each(&mut take);
    }
    Ok(by_first_id.map(|it| it.into_values().collect()))
}
