//! The notes that the audit log gets of operators' acts outside the ledger.
//!
//! A change of the policy is noted by every node that learns of it, under one ID. So its record lasts as
//! long as the change does, also if the node that took the call is lost before the ledger commits again.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::num::NonZeroU32;

use model::{Attribution, Note, TransferId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::{Eviction, Limit, Limited, Policy, Stamp, Versioned};

/// Every exchange of the policy carries them, also over a thin link.
const RECENT_ACTS_MAX: usize = 32;

// A node that had missed a setting would otherwise record its successor first.
/// The latest acts that the rest of the policy does not show, newest first: settings that have been replaced, and
/// changes of machines in an outage. Nodes pass them on for the audit log.
#[derive(Clone, Debug, Default, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[schemars(inline)]
pub struct RecentActs(Vec<RecentAct>);

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, Ord, PartialEq, PartialOrd, Serialize)]
#[schemars(inline)]
struct RecentAct {
    // The time would not do, because an operator can choose that.
    /// It is greater than those of the acts that its node knew of.
    number: u64,
    #[schemars(with = "String")]
    id: Uuid,
    set: Stamp,
    action: String,
    what: String,
}

impl RecentActs {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, note: &Note) -> bool {
        self.0.iter().any(|it| it.id.as_u128() == note.id.0)
    }

    pub fn add(&mut self, mut notes: Vec<Note>) {
        notes.retain(|it| !self.has(it));
        let last = self.0.first().map_or(0, |it| it.number);
        let act = |(place, Note { id, attribution, kind, what })| RecentAct {
            number: last.saturating_add(place),
            id: Uuid::from_u128(id.0),
            set: Stamp { at_ms: attribution.at_unix_ms, by: attribution.operator },
            action: kind.into(),
            what: what.into(),
        };
        self.merge(Self((1..).zip(notes).map(act).collect()));
    }

    pub(crate) fn merge(&mut self, other: Self) {
        let mut ids = BTreeSet::new();
        self.0.extend(other.0);
        self.0.sort_unstable_by(|one, other| other.cmp(one));
        self.0.retain(|it| ids.len() < RECENT_ACTS_MAX && ids.insert(it.id));
    }

    fn notes(&self) -> impl Iterator<Item = Note> {
        self.0.iter().rev().map(|RecentAct { number: _, id, set, action, what }| Note {
            id: TransferId(id.as_u128()),
            attribution: Attribution { operator: set.by, at_unix_ms: set.at_ms },
            kind: action[..].into(),
            what: what[..].into(),
        })
    }
}

/// `key` tells the act from every other of its kind. The ID is a secure hash, or an operator could hide
/// one act behind another that has its ID.
pub fn note(kind: &str, key: impl Display, Stamp { at_ms, by }: Stamp, what: String) -> Note {
    let digest = Sha256::digest(format!("{kind} {key}"));
    let id = TransferId(u128::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes")));
    let attribution = Attribution { operator: by, at_unix_ms: at_ms };
    Note { id, attribution, kind: kind.into(), what: what.into() }
}

fn of_setting(kind: &str, set: Stamp, what: String) -> Note {
    note(kind, format!("{} {} {what}", set.at_ms, set.by), set, what)
}

/// The note of the operator who `asked` for a limit that another has then `set`.
pub fn note_of_confirmed_limit(of: Limited, limit: Limit, asked: Stamp, set: Stamp) -> Note {
    let what = format!("ask to {}, which {} has confirmed", setting_of_limit(of, limit), set.by);
    note("set_rate_limit", format!("{} {} {what}", set.at_ms, asked.by), asked, what)
}

fn setting_of_limit(of: Limited, Limit { transfers_per_s, reads_per_s }: Limit) -> String {
    let rate = |it: Option<NonZeroU32>| it.map_or("unset".into(), |it| it.to_string());
    let whose = match of {
        Limited::Default => "the default rate limits".to_owned(),
        Limited::Member(member) => format!("the rate limits of member {member}"),
    };
    format!("set {whose}: transfers {}, reads {}", rate(transfers_per_s), rate(reads_per_s))
}

impl Policy {
    /// A note for each act that `earlier` lacks, oldest first.
    pub(crate) fn notes_since(&self, earlier: &Self) -> Vec<Note> {
        let mut notes =
            Vec::from_iter(self.recent_acts.notes().filter(|it| !earlier.recent_acts.has(it)));
        if !notes.is_empty() {
            let noted = earlier.notes_of_settings_since(self);
            notes.retain(|note| noted.iter().all(|it| it.id != note.id));
        }
        for (serial, &stamp) in self.revoked.iter().filter(|it| !earlier.revoked.contains_key(it.0))
        {
            let which = if serial.is_range() { "the range of certificates" } else { "certificate" };
            let holder = serial.holder().map(|it| format!(" of {it}")).unwrap_or_default();
            notes.push(note("revoke", serial, stamp, format!("revoke {which} {serial}{holder}")));
        }
        notes.extend(self.notes_of_settings_since(earlier));
        notes.sort_by_key(|note| note.attribution.at_unix_ms);
        notes
    }

    /// The same for the settings alone.
    pub(crate) fn notes_of_settings_since(&self, earlier: &Self) -> Vec<Note> {
        let Self {
            revoked: _,
            confirmed: _,
            limits,
            drained,
            evicted,
            evict_over_ms,
            standby,
            vouches,
            closure,
            two_person: _,
            machine_requests: _,
            recent_acts: _,
            last_backup: _,
        } = self;
        let mut notes = Vec::new();
        for (of, it) in limits.iter().filter(|&(of, it)| earlier.limits.get(of) != Some(it)) {
            notes.push(of_setting("set_rate_limit", it.set, setting_of_limit(*of, it.limit)));
        }
        for (node, it) in drained.iter().filter(|&(of, it)| earlier.drained.get(of) != Some(it)) {
            let kind = if it.value { "drain" } else { "undrain" };
            // An operator chooses the name, which must not control the terminal of whoever reads the log.
            let node = String::from_iter(node.escape_default().take(100));
            notes.push(of_setting(kind, it.set, format!("{kind} {node}")));
        }
        if let Some(Versioned { set, value }) = evicted.filter(|_| *evicted != earlier.evicted) {
            notes.push(match Eviction::site(value) {
                Some(site) => of_setting("evict", set, format!("evict site {site}")),
                None => of_setting("end_eviction", set, "end any eviction".into()),
            });
        }
        if let Some(it) = evict_over_ms.filter(|_| *evict_over_ms != earlier.evict_over_ms) {
            let time =
                it.value.time().map_or("never".into(), |it| format!("{} ms", it.as_millis()));
            let what = format!("set the threshold for evicting a slow site to {time}");
            notes.push(of_setting("set_eviction_threshold", it.set, what));
        }
        notes.extend(standby.filter(|_| *standby != earlier.standby).map(|it| it.note()));
        notes.extend(vouches.notes_since(&earlier.vouches));
        let closure = closure.filter(|new| Some(new.value) != earlier.closure.map(|old| old.value));
        notes.extend(closure.map(|Versioned { set, value }| value.note(set)));
        notes.sort_by_key(|note| note.attribution.at_unix_ms);
        notes
    }
}
