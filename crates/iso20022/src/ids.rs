//! Derives the ledger's IDs and references, and the relays' keys, from messages.
//!
//! Invariant: these never change. Two banks' gateways must derive the same ones, and so must a later
//! release when a message is sent again.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use model::{
    AccountId, Amount, HoldNews, Line, MemberId, PostingCause, ReasonCode, Reference, ReturnId,
    TransferId,
};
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

/// Where a bank keeps its own pacs.008 that was refused because a payment to that bank has the ID.
pub fn key_of_onward(id: TransferId) -> String {
    format!("onward.{:032x}", id.0)
}

/// Names a posting by what it says. It leaves out its time and the number of its step, because those change
/// if a restore loses the posting and it is made again.
pub fn event_of_posting(posting: &Line) -> String {
    let detail = posting.detail.as_deref();
    let cause = match detail.map_or(PostingCause::Pay { leg: 0 }, |it| it.cause) {
        PostingCause::Return(label) => wire::text::of_return_id(label.return_id),
        other => format!("{}.{}", other.step_number(), other.leg()),
    };
    let counterparty = posting.counterparty.map_or(0, AccountId::get);
    let what = format!("{cause}:{counterparty}:{}", posting.change);
    event(
        posting.transfer,
        posting.account,
        &what,
        detail.map(|it| it.reference).unwrap_or_default(),
    )
}

/// Names the beginning of a hold, or an end without a posting, as the owner of this account is told of it.
pub fn event_of_hold(hold: &HoldNews, account: AccountId, has_ended: bool) -> String {
    event(hold.transfer, account, if has_ended { "rejected" } else { "held" }, hold.reference)
}

fn event(id: TransferId, account: AccountId, what: &str, reference: Reference) -> String {
    let (id, reference) = (wire::text::of_id(id), reference.get().unwrap_or_default());
    key_of(format!("{id}:{account}:{what}:{reference}").as_bytes())
}

/// What the reference of a payment with this `EndToEndId` begins with.
pub fn reference_prefix(end_to_end_id: &str) -> String {
    short_digest(end_to_end_id.as_bytes(), END_TO_END_LEN)
}

pub fn has_end_to_end(reference: &Reference, end_to_end_id: &str) -> bool {
    reference.get().is_some_and(|it| it.starts_with(&reference_prefix(end_to_end_id)))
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
