//! The body of a receipt: what a partition took from the others in an epoch.
//!
//! These bodies are most of a log, so they are packed. Transfers are [`Rows`], and a vote or a verdict
//! that has its usual value takes a bit or less. A body with many steps may be compressed too. Every message is read
//! back exactly as it was sent.

use model::encoding::{Decoder, encode};
use model::{Outcome, PartitionId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::epoch::Phase;
use crate::messages::shared::SharedBody;
use crate::messages::steps::StepRequests;
use crate::messages::{Body, CreditVote, Requests, Times, Verdicts, Votes, compression};
use crate::request::rows::Rows;

/// Begins a packed body. The bodies of data format 17 and earlier are plain postcard and begin with a
/// number, and postcard ends no number with a zero byte.
const PACKED: [u8; 2] = [0x80, 0];
/// The same, if all that follows the times is compressed.
const COMPRESSED: [u8; 2] = [0x81, 0];
/// A shorter list whose values are all usual is stored as its length.
const SHORT_LIST: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effort {
    Pack,
    /// It takes twice as long.
    Compress,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Consumed {
    pub times: Times,
    /// The messages that came from other partitions and were not empty.
    pub messages: Vec<(PartitionId, SharedBody)>,
}

impl Consumed {
    pub fn pack<'a>(
        times: Times,
        messages: impl Iterator<Item = (PartitionId, &'a SharedBody)>,
        effort: Effort,
    ) -> Vec<u8> {
        let (mut bytes, mut rows) = (Vec::with_capacity(256), Rows::default());
        encode(&(PACKED, times), &mut bytes);
        let (header_len, mut has_steps) = (bytes.len(), false);
        for (sender, body) in messages {
            has_steps |= body.has_steps();
            let header = u32::from(sender.0) << 3 | (body.phase() as u32) << 1;
            if let Some((Requests { receipts, .. }, steps)) = body.as_wide_requests() {
                let rest = Requests { receipts: receipts.clone(), ..Requests::default() };
                encode(&(header | 1, Body::WIDE_REQUESTS, rest), &mut bytes);
                steps.write(&mut bytes);
            } else {
                let rest = without_transfers(body);
                encode(&(header | u32::from(!rest.is_empty())), &mut bytes);
                if !rest.is_empty() {
                    encode(&rest, &mut bytes);
                }
            }
            pack_transfers(body, &mut rows, &mut bytes);
        }
        // Rows have little left that repeats.
        if effort == Effort::Compress
            && has_steps
            && let Some(compressed) = compression::compress(&bytes[header_len..])
        {
            bytes[..COMPRESSED.len()].copy_from_slice(&COMPRESSED);
            bytes.splice(header_len.., compressed);
        }
        bytes
    }

    pub fn unpack(bytes: &[u8]) -> Option<Self> {
        let Some((&form @ (PACKED | COMPRESSED), packed)) = bytes.split_first_chunk() else {
            let (times, messages) = postcard::from_bytes(bytes).ok()?;
            return Some(Self { times, messages });
        };
        let (mut decoder, mut rows) = (Decoder(packed), Rows::default());
        let mut consumed = Self { times: decoder.take().ok()?, messages: Vec::with_capacity(16) };
        let plain;
        if form == COMPRESSED {
            plain = compression::decompress(decoder)?;
            decoder = Decoder(&plain);
        }
        while !decoder.0.is_empty() {
            let header = decoder.number()?;
            let mut body = match header & 1 {
                0 => Body::empty(*Phase::ALL.get(header >> 1 & 3)?),
                _ if decoder.skip(Body::WIDE_REQUESTS) => {
                    let (rest, steps) = (decoder.take().ok()?, StepRequests::read(&mut decoder)?);
                    Body::Requests(Requests { steps: Some(steps), ..rest })
                }
                _ => decoder.take().ok()?,
            };
            unpack_transfers(&mut body, &mut rows, &mut decoder)?;
            // An empty message has no checksum, so no seal would show that it has replaced another.
            if body.is_empty() {
                return None;
            }
            consumed.messages.push((PartitionId((header >> 3).try_into().ok()?), body.into()));
        }
        Some(consumed)
    }

    /// Reads only the times, with which every form begins.
    pub fn times_in(bytes: &[u8]) -> Option<Times> {
        let packed = [PACKED, COMPRESSED].iter().find_map(|form| bytes.strip_prefix(form));
        postcard::from_bytes(packed.unwrap_or(bytes)).ok()
    }
}

/// What a message holds apart from its two lists about plain transfers. That is usually nothing.
#[inline]
fn without_transfers(body: &Body) -> Body {
    match body {
        Body::Requests(Requests { ids: _, credits: _, receipts, steps, debits, terms }) => {
            let (receipts, steps, debits) = (receipts.clone(), steps.clone(), debits.clone());
            Body::Requests(Requests {
                receipts,
                steps,
                debits,
                terms: terms.clone(),
                ..Requests::default()
            })
        }
        Body::Votes(Votes {
            ids: _,
            credits: _,
            directives,
            stable,
            reports,
            steps,
            quotes,
            caps,
        }) => {
            let (directives, stable, reports) = (directives.clone(), *stable, reports.clone());
            let (steps, quotes, caps) = (steps.clone(), quotes.clone(), caps.clone());
            Body::Votes(Votes {
                directives,
                stable,
                reports,
                steps,
                quotes,
                caps,
                ..Votes::default()
            })
        }
        Body::Verdicts(Verdicts { ids: _, credits: _, steps, debits, booking, pool }) => {
            let (steps, debits, booking) = (steps.clone(), debits.clone(), booking.clone());
            Body::Verdicts(Verdicts {
                steps,
                debits,
                booking,
                pool: pool.clone(),
                ..Verdicts::default()
            })
        }
    }
}

fn pack_transfers(body: &Body, rows: &mut Rows, bytes: &mut Vec<u8>) {
    match body {
        Body::Requests(Requests { ids, credits, .. }) => {
            encode(&ids.len(), bytes);
            ids.iter().for_each(|request| rows.write_request(request, bytes));
            encode(&credits.len(), bytes);
            credits.iter().for_each(|transfer| rows.write_transfer(transfer, bytes));
        }
        Body::Votes(Votes { ids, credits, .. }) => {
            pack_list(ids, true, bytes);
            pack_list(credits, CreditVote::Accept, bytes);
        }
        Body::Verdicts(Verdicts { ids, credits, .. }) => {
            pack_list(ids, Some(Outcome::Settled), bytes);
            pack_list(credits, true, bytes);
        }
    }
}

fn unpack_transfers(body: &mut Body, rows: &mut Rows, decoder: &mut Decoder) -> Option<()> {
    match body {
        Body::Requests(Requests { ids, credits, .. }) => {
            *ids = decoder.list(|decoder| rows.read_request(decoder))?;
            *credits = decoder.list(|decoder| rows.read_transfer(decoder))?;
        }
        Body::Votes(Votes { ids, credits, .. }) => {
            *ids = unpack_list(true, decoder)?;
            *credits = unpack_list(CreditVote::Accept, decoder)?;
        }
        Body::Verdicts(Verdicts { ids, credits, .. }) => {
            *ids = unpack_list(Some(Outcome::Settled), decoder)?;
            *credits = unpack_list(true, decoder)?;
        }
    }
    Some(())
}

/// Writes the length. Unless the list is short and usual, each eight values then have a byte that
/// marks the unusual ones, which follow it.
fn pack_list<T: PartialEq + Serialize>(values: &[T], usual: T, bytes: &mut Vec<u8>) {
    if values.len() < SHORT_LIST && values.iter().all(|value| *value == usual) {
        return encode(&values.len(), bytes);
    }
    encode(&(SHORT_LIST + values.len()), bytes);
    for eight in values.chunks(8) {
        bytes.push(eight.iter().rfold(0, |marks, value| marks << 1 | u8::from(*value != usual)));
        eight.iter().filter(|&value| *value != usual).for_each(|value| encode(value, bytes));
    }
}

fn unpack_list<T: Copy + DeserializeOwned>(usual: T, decoder: &mut Decoder) -> Option<Vec<T>> {
    let number = decoder.number()?;
    let Some(len) = number.checked_sub(SHORT_LIST) else { return Some(vec![usual; number]) };
    let mut values = (len / 8 <= decoder.0.len()).then(|| vec![usual; len])?;
    for eight in values.chunks_mut(8) {
        let mut marks = decoder.word(1)?;
        while marks != 0 {
            *eight.get_mut(marks.trailing_zeros() as usize)? = decoder.take().ok()?;
            marks &= marks - 1;
        }
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::codec::tests::requests;
    use crate::{DeclineReason, Timestamp};

    #[test]
    fn many_steps_are_compressed_and_read_back_unless_a_byte_has_changed() {
        let times = Times { greatest: Timestamp(128), sum: u64::MAX };
        let consumed = |kinds, copies| {
            let keys = Vec::from_iter(requests().take(kinds)).repeat(copies);
            let steps = Some(StepRequests { keys, ..StepRequests::default() });
            let body = Body::Requests(Requests { steps, ..Requests::default() }).into();
            Consumed { times, messages: vec![(PartitionId(1), body)] }
        };
        let pack = |it: &Consumed| {
            Consumed::pack(times, it.messages.iter().map(|it| (it.0, &it.1)), Effort::Compress)
        };
        for (kinds, copies, form) in [(2, 2, PACKED), (8, 4, COMPRESSED), (1, 9_000, PACKED)] {
            let packed = pack(&consumed(kinds, copies));
            assert!(packed.starts_with(&form), "{kinds} steps, {copies} times");
            assert_eq!(Consumed::unpack(&packed), Some(consumed(kinds, copies)));
            assert_eq!(Consumed::times_in(&packed), Some(times));
        }
        let packed = pack(&consumed(8, 4));
        for len in 0..packed.len() {
            assert_eq!(Consumed::unpack(&packed[..len]), None);
            // The seal notices one that is read as other messages. None may panic.
            let mut changed = packed.clone();
            changed[len] ^= 0xff;
            Consumed::unpack(&changed);
        }
    }

    #[test]
    fn lists_of_any_length_with_any_unusual_values_are_read_as_they_were_written() {
        let unusual = [None, Some(Outcome::Declined(DeclineReason::Overflow))];
        for (len, every) in (1..200).flat_map(|len| [1, 7, 150, 999].map(|every| (len, every))) {
            let outcome = |place: usize| match place % every {
                0 => unusual[place % 2],
                _ => Some(Outcome::Settled),
            };
            let ids: Vec<_> = (1..=len).map(outcome).collect();
            let credits = ids[1..].iter().map(Option::is_some).collect();
            let body = Body::Verdicts(Verdicts { ids, credits, ..Verdicts::default() }).into();
            let times = Times { greatest: Timestamp(128), sum: u64::MAX };
            let packed =
                Consumed::pack(times, [(PartitionId(u16::MAX), &body)].into_iter(), Effort::Pack);
            let messages = vec![(PartitionId(u16::MAX), body)];
            assert_eq!(Consumed::unpack(&packed), Some(Consumed { times, messages }));
            assert_eq!(Consumed::times_in(&packed), Some(times));
        }
    }
}
