//! Derives the ledger's IDs and references, and the relays' keys, from messages.
//!
//! Invariant: these never change. Two banks' gateways must derive the same ones, and so must a later
//! release when a message is sent again.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use model::{Amount, MemberId, ReasonCode, Reference, ReturnId, TransferId};
use sha2::{Digest, Sha256};

/// The part of a reference by which a payment's `EndToEndId` can be searched for.
const END_TO_END_LEN: usize = 8;
/// The rest, which has 162 bits. Finding two messages with one key takes 2^81 hashes.
const KEY_LEN: usize = 27;

fn short_digest(bytes: &[u8], len: usize) -> String {
    let mut text = URL_SAFE_NO_PAD.encode(Sha256::digest(bytes));
    text.truncate(len);
    text
}

fn first_128_bits(text: &str) -> [u8; 16] {
    *Sha256::digest(text).first_chunk().expect("it has 32 bytes")
}

/// The ID of a payment that has no UETR.
pub fn payment_id(payer: MemberId, tx_id: &str) -> TransferId {
    TransferId(u128::from_be_bytes(first_128_bits(&format!("{payer}:{tx_id}"))))
}

pub fn return_id(name: &str) -> ReturnId {
    ReturnId(first_128_bits(name))
}

/// The key of a payment's or a recall's message at the relays.
pub fn key_of(message: &[u8]) -> String {
    short_digest(message, KEY_LEN)
}

/// A return's posting has no room for a digest, so its message is kept under all that the posting does
/// have. A return that was refused, and is then corrected, therefore gets another key.
pub fn key_of_return(
    id: TransferId,
    return_id: ReturnId,
    amount: Amount,
    code: ReasonCode,
) -> String {
    let (id, return_id) = (wire::text::of_id(id), wire::text::of_return_id(return_id));
    let terms = format!("{id}:{return_id}:{}:{}", amount.get(), code.get().unwrap_or_default());
    format!("return.{}", key_of(terms.as_bytes()))
}

/// What the reference of a payment with this `EndToEndId` begins with.
pub fn reference_prefix(end_to_end_id: &str) -> String {
    short_digest(end_to_end_id.as_bytes(), END_TO_END_LEN)
}

pub fn reference(end_to_end_id: &str, message: &[u8]) -> Reference {
    let text = reference_prefix(end_to_end_id) + &key_of(message);
    text.parse().expect("it is 35 ASCII characters")
}

/// The key of the message to which a reference commits, unless no gateway can have made it.
pub fn key_in(reference: &Reference) -> Option<&str> {
    let key = reference.get()?.get(END_TO_END_LEN..)?;
    let is_base64 = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    (key.len() == KEY_LEN && is_base64).then_some(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values come from Python's `hashlib`.
    #[test]
    fn the_derivations_never_change() {
        let id = payment_id(7.try_into().unwrap(), "TX-1");
        assert_eq!(wire::text::of_id(id), "565ce38a-693f-e4d7-7112-5a90c35744ea");
        let reference = reference("E2E-1", b"<a/>");
        assert_eq!(reference.get(), Some("vtKlPkw_KRFDY_dJoCJraYjdo8okkqlUEXq"));
        assert_eq!(key_in(&reference), Some(&*key_of(b"<a/>")));
        let (amount, code) = (30.try_into().unwrap(), "AC04".parse().unwrap());
        let key = key_of_return(id, return_id("R-1"), amount, code);
        assert_eq!(key, "return.f2iMUmbIalndXEZu_toUx-eNUuG");
    }

    #[test]
    fn a_members_own_reference_cannot_become_a_path_at_the_relay() {
        assert_eq!(key_in(&"INVOICE ../../recalls?after=0&x=123".parse().unwrap()), None);
    }
}
