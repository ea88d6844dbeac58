//! Encrypts the entries that a lone site leaves with the witness, which must read no account, amount or ID.
//!
//! The cipher is AES-256-GCM-SIV. Its key is derived from the data nodes' secret and the ledger's ID, so no
//! cluster needs a new file. Each entry is sealed for its *place*: its group, term, index and running hash. It
//! opens only there, and only in its own ledger. So the witness can withhold an entry, but cannot alter one,
//! move one, or make one up.
//!
//! The nonce is a hash of the place. It needs neither a counter nor randomness, which a reverted or cloned
//! leader would both repeat. Two different texts may be sealed for one place. With plain GCM that would reveal
//! both and allow forgeries. GCM-SIV reveals only whether they are equal.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce};
use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};

use crate::sites_key::Signer;

/// The cipher of one ledger. Making one takes longer than sealing an entry, so keep it.
pub struct Sealer(LessSafeKey);

impl Sealer {
    pub fn new(Signer { key, ledger }: Signer) -> Self {
        let secret = Salt::new(HKDF_SHA256, b"meridian entries at the witness").extract(&key.0);
        let info = [&ledger.to_be_bytes()[..]];
        let key = secret.expand(&info, &AES_256_GCM_SIV).expect("the length is the hash's");
        Self(LessSafeKey::new(key.into()))
    }

    /// The result is 16 bytes longer than `plain`. It does not hold the place.
    pub fn seal(&self, place: &[u8], plain: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plain.len() + AES_256_GCM_SIV.tag_len());
        sealed.extend_from_slice(plain);
        self.0
            .seal_in_place_append_tag(nonce(place), Aad::from(place), &mut sealed)
            .expect("an entry is far shorter than the cipher's limit");
        sealed
    }

    /// Returns what was sealed, unless these bytes are damaged, forged, or from another place or ledger.
    pub fn open(&self, place: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let mut plain = sealed.to_vec();
        let len = self.0.open_in_place(nonce(place), Aad::from(place), &mut plain).ok()?.len();
        plain.truncate(len);
        Some(plain)
    }
}

fn nonce(place: &[u8]) -> Nonce {
    let hash = digest(&SHA256, place);
    Nonce::assume_unique_for_key(*hash.as_ref().first_chunk().expect("a hash is longer"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sites_key::SitesKey;

    fn sealer(key: u8, ledger: u128) -> Sealer {
        Sealer::new(Signer { key: SitesKey([key; 16]), ledger })
    }

    #[test]
    fn an_entry_is_hidden_and_comes_back_whole() {
        for plain in [&b"account 12"[..], b""] {
            let sealed = sealer(1, 9).seal(b"here", plain);
            assert!(!String::from_utf8_lossy(&sealed).contains("account"));
            assert_eq!(sealer(1, 9).open(b"here", &sealed).as_deref(), Some(plain));
        }
    }

    #[test]
    fn an_entry_opens_only_unchanged_in_its_own_place_and_ledger() {
        let own = sealer(1, 9);
        let sealed = own.seal(b"here", b"a transfer");
        assert_eq!(sealer(2, 9).open(b"here", &sealed), None);
        assert_eq!(sealer(1, 10).open(b"here", &sealed), None);
        assert_eq!(own.open(b"there", &sealed), None);
        for at in 0..sealed.len() {
            let mut flipped = sealed.clone();
            flipped[at] ^= 1;
            assert_eq!(
                [&flipped, &sealed[..at]].map(|bytes| own.open(b"here", bytes)),
                [None, None]
            );
        }
    }

    /// With a stream cipher and a repeated nonce, the two would differ only where their texts do.
    #[test]
    fn two_entries_that_a_reverted_leader_logs_in_one_place_share_no_key_stream() {
        let mut plain = [0; 256];
        let first = sealer(1, 9).seal(b"here", &plain);
        plain[255] = 1;
        let second = sealer(1, 9).seal(b"here", &plain);
        assert!(first.chunks(16).zip(second.chunks(16)).all(|(first, second)| first != second));
    }
}
