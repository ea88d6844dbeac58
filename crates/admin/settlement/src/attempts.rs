//! The IDs of the attempts to book a member's net, and what the audit log says of them.
//!
//! Invariant: an ID's derivation never changes. A later release would book every old cut-off again.

use std::collections::BTreeMap;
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
    first_id: u128,
    refused: BTreeMap<u32, Refusal>,
    done: Vec<(AdminOpId, Change)>,
}

impl Attempts {
    /// No member is shown the ID under which a cut-off was taken, so none can use these IDs up.
    pub fn new(cutoff_id: AdminOpId, member: MemberId) -> Self {
        let text = format!("meridian settlement:{:032x}:{member}", cutoff_id.0);
        let hash =
            u128::from_be_bytes(*Sha256::digest(text).first_chunk().expect("it has 32 bytes"));
        Self { first_id: first_id_of(TransferId(hash)), refused: BTreeMap::new(), done: Vec::new() }
    }

    pub fn note(&mut self, id: AdminOpId, change: Change, refusal: Option<Refusal>) {
        match refusal {
            Some(refusal) => _ = self.refused.insert(id.0 as u32, refusal),
            None => self.done.push((id, change)),
        }
    }

    pub fn done(&self) -> &[(AdminOpId, Change)] {
        &self.done
    }

    /// The first ID that has not been refused. It may be in flight from another host.
    pub fn next(&self) -> (AdminOpId, State) {
        let number = (0..).find(|it| !self.refused.contains_key(it)).expect("some number is free");
        let state =
            self.refused.last_key_value().map_or(State::Unbooked, |it| State::Refused(*it.1));
        (TransferId(self.first_id | u128::from(number)), state)
    }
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
        AuditAction::Changed { id, change, refusal } => {
            if let Some((_, of)) = by_first_id.as_mut().and_then(|it| it.get_mut(&first_id_of(id)))
            {
                of.note(id, change, refusal);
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
