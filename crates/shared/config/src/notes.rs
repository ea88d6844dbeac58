//! The notes that the audit log gets of operators' acts outside the ledger.
//!
//! A change of the policy is noted by every node that learns of it, under one ID. So its record lasts as
//! long as the change does, also if the node that took the call is lost before the ledger commits again.

use std::fmt::Display;
use std::num::NonZeroU32;

use ledger::{Attribution, Note, TransferId};
use sha2::{Digest, Sha256};

use crate::{Eviction, Limit, Limited, Policy, Stamp, Versioned};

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

impl Policy {
    /// A note for each revocation and each setting that `earlier` lacks, oldest first.
    pub(crate) fn notes_since(&self, earlier: &Self) -> Vec<Note> {
        let (Self { revoked, confirmed: _, limits, drained, evicted, evict_over_ms }, mut notes) =
            (self, Vec::new());
        for (serial, &stamp) in revoked.iter().filter(|it| !earlier.revoked.contains_key(it.0)) {
            let which = if serial.is_range() { "the range of certificates" } else { "certificate" };
            let holder = serial.holder().map(|it| format!(" of {it}")).unwrap_or_default();
            notes.push(note("revoke", serial, stamp, format!("revoke {which} {serial}{holder}")));
        }
        for (of, it) in limits.iter().filter(|&(of, it)| earlier.limits.get(of) != Some(it)) {
            let Limit { transfers_per_s, reads_per_s } = it.limit;
            let rate = |it: Option<NonZeroU32>| it.map_or("unset".into(), |it| it.to_string());
            let whose = match of {
                Limited::Default => "the default rate limits".to_owned(),
                Limited::Member(member) => format!("the rate limits of member {member}"),
            };
            let (transfers, reads) = (rate(transfers_per_s), rate(reads_per_s));
            let what = format!("set {whose}: transfers {transfers}, reads {reads}");
            notes.push(of_setting("set_rate_limit", it.set, what));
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
        notes.sort_by_key(|note| note.attribution.at_unix_ms);
        notes
    }
}
