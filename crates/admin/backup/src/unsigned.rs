//! Reads the manifests of format 1, which have no signature, and checksums in place of hashes.
//!
//! The records' files have none at all. Each record has its own, and the cut has a digest of them all.

use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Manifest, Trust};

pub const UNSIGNED_FORMAT: u64 = 1;

pub(crate) fn checksum(bytes: impl AsRef<[u8]>) -> String {
    format!("{:016x}", xxh3_64(bytes.as_ref()))
}

/// A forger could choose this format to avoid the signature, so it needs [`Trust::Anyone`].
pub(crate) fn decode(mut file: Value, trust: &Trust) -> Result<Manifest, String> {
    if let Trust::Signer(_) = trust {
        return Err(
            "it is from a release that did not sign its backups. If nobody can have altered \
                    it, give --any-signer"
                .into(),
        );
    }
    let backup = file["backup"].take();
    let is_intact = file["checksum"] == checksum(backup.to_string());
    complete(backup).filter(|_| is_intact).ok_or("it does not match its checksum".into())
}

/// Fills in the fields that the format lacks.
#[expect(clippy::disallowed_methods, reason = "the caller refuses the manifest")]
fn complete(mut backup: Value) -> Option<Manifest> {
    for increment in backup.get_mut("pieces")?.as_array_mut()? {
        increment.as_object_mut()?.insert("hashes".into(), json!([]));
    }
    (backup["signer"], backup["is_of_rehearsal"], backup["addresses"]) =
        (Value::Null, false.into(), json!([]));
    serde_json::from_value(backup).ok().filter(Manifest::is_well_formed)
}
