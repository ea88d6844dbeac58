//! Serial numbers, which show who holds a certificate and which revocations it came after.
//!
//! Certificates are issued offline and on any admin host, so nobody has a list of them all. A
//! revocation by name would miss some, if it could only list them. It therefore adds a *range*: a
//! number that no certificate has, and that stands for all of one holder's from before a
//! [generation](crate::Generations).
//!
//! | Bits | In a certificate | In a range |
//! |---|---|---|
//! | 1 | Clear | Set |
//! | 3 | The kind of holder | The same, or every node |
//! | 32 | The member's number, or a checksum of the holder's name | The same |
//! | 52 | Its generation | The first generation that it does not revoke |
//! | 40 | Random, and not zero | Those of the one certificate that it spares, a machine's mark, or zero |
//!
//! An earlier release put the Unix time in microseconds where the generation is. Every such time is less
//! than every generation, so its ranges revoke the same certificates for ever, and no later one.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::generations::FIRST_GENERATION;

const RANGE: u128 = 1 << 127;
const MEMBER: u128 = 1 << 124;
const OPERATOR: u128 = 2 << 124;
const NODE: u128 = 3 << 124;
/// Only a range has this kind.
const EVERY_NODE: u128 = 4 << 124;
const KIND: u128 = 7 << 124;
const HOLDER: u128 = !(RANGE | GENERATION | RANDOM);
const GENERATION: u128 = ((1 << 52) - 1) << 40;
const RANDOM: u128 = (1 << 40) - 1;

/// A certificate's serial number, which is unique even among one holder's certificates, or a range
/// of such numbers. It is formatted as `openssl` formats it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Serial(pub(crate) u128);

impl Serial {
    #[cfg(feature = "authority")]
    pub(crate) fn new(holder: &Identity, generation: u64) -> Self {
        Self(holder_bits(holder) | generation_bits(generation) | rand::random_range(1..=RANDOM))
    }

    /// The range of this holder's certificates from before `generation`.
    pub(crate) fn range(holder: &Identity, generation: u64) -> Self {
        Self(RANGE | holder_bits(holder) | generation_bits(generation))
    }

    /// This range with a mark in the place of the certificate that it spares, by which it can be found again.
    pub(crate) fn marked(self, mark: u64) -> Self {
        Self(self.0 & !RANDOM | u128::from(mark) & RANDOM)
    }

    /// The range of the holder's other certificates, of this one's generation and of earlier ones.
    pub fn predecessors(self) -> Self {
        self.sparing_range(FIRST_GENERATION.max(self.generation() + 1))
    }

    /// The range of the holder's other certificates from before `generation`.
    pub(crate) fn sparing_range(self, generation: u64) -> Self {
        Self(RANGE | self.0 & !GENERATION | generation_bits(generation))
    }

    /// The range of every node's certificates from before this number's generation.
    pub fn predecessors_of_every_node(self) -> Self {
        Self::range_of_every_node(self.generation())
    }

    pub(crate) fn range_of_every_node(generation: u64) -> Self {
        Self(RANGE | EVERY_NODE | generation_bits(generation))
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_be_bytes(bytes))
    }

    pub fn is_range(self) -> bool {
        self.0 & RANGE != 0
    }

    /// Whether this is the range with which a restore or a promotion shuts out all earlier ledgers' nodes.
    pub fn is_range_of_every_node(self) -> bool {
        self.is_range() && self.0 & KIND == EVERY_NODE
    }

    /// Whether this is a range of a member's or an operator's certificates.
    pub fn is_range_of_caller(self) -> bool {
        self.is_range() && matches!(self.0 & KIND, MEMBER | OPERATOR)
    }

    pub(crate) fn generation(self) -> u64 {
        ((self.0 & GENERATION) >> 40) as u64
    }

    /// Whether revoking this revokes `other` too.
    pub fn covers(self, other: Self) -> bool {
        let spared = self.0 & RANDOM;
        // Another range may include the certificate that this one spares.
        let spares_it = spared != 0 && (other.is_range() || spared == other.0 & RANDOM);
        self == other
            || other.generation() < self.generation()
                && other.covering().any(|it| it.contains(&self))
                && !spares_it
    }

    /// Like [`Self::covers`], but a revocation by name also stands for one from a host that knows a later generation.
    pub fn is_meant_to_cover(self, other: Self) -> bool {
        let is_by_name = self.is_range() && self.0 & RANDOM == 0;
        self.covers(other) || is_by_name && self.0 & HOLDER == other.0 & HOLDER
    }

    /// Where the ranges that may cover this number lie among all numbers.
    pub(crate) fn covering(self) -> impl Iterator<Item = RangeInclusive<Self>> {
        let is_node = self.0 & KIND == NODE;
        let holders = [Some(self.0 & HOLDER), is_node.then_some(EVERY_NODE)].into_iter().flatten();
        holders.map(move |it| {
            Self(RANGE | it | self.0 & GENERATION | RANDOM)..=Self(RANGE | it | GENERATION | RANDOM)
        })
    }

    /// Whether the number itself shows that it concerns this holder. A node that is asked to revoke it
    /// can then tell whom that would shut out, although it has never seen the certificate. This proves
    /// nothing to anyone, and is false for certificates from before numbers were made so.
    pub fn is_of(self, holder: &Identity) -> bool {
        let is_of_every_node = self.is_range() && self.0 & HOLDER == EVERY_NODE;
        self.0 & HOLDER == holder_bits(holder)
            || is_of_every_node && matches!(holder, Identity::Node(_))
    }

    /// Whose it is, in words, as far as the number shows that.
    pub(crate) fn holder(self) -> Option<String> {
        match self.0 & KIND {
            MEMBER => u16::try_from((self.0 >> 92) as u32).ok().map(|it| format!("member {it}")),
            OPERATOR => Some("an operator".into()),
            NODE => Some("a node".into()),
            EVERY_NODE if self.is_range() => Some("every node".into()),
            _ => None,
        }
    }

    pub fn is_of_any_member(self) -> bool {
        self.0 & KIND == MEMBER
    }

    pub fn is_of_any_node(self) -> bool {
        self.0 & KIND == NODE || self.is_range_of_every_node()
    }

    /// What nodes tell each other when `operator` is about to revoke this number's holder. It is a range
    /// that covers nothing, which no operator may send, and so cannot forge.
    pub fn announced_by(self, operator: &Identity) -> Self {
        Self(RANGE | self.0 & HOLDER | holder_bits(operator) >> 92)
    }

    pub fn is_of_node(self, name: &str) -> bool {
        self.is_of(&Identity::Node(name.to_owned()))
    }
}

fn holder_bits(holder: &Identity) -> u128 {
    let (kind, number) = match holder {
        Identity::Member(member) => (MEMBER, member.get().into()),
        Identity::Operator(name) => (OPERATOR, crc32fast::hash(name.to_string().as_bytes())),
        Identity::Node(name) => (NODE, crc32fast::hash(name.as_bytes())),
    };
    kind | u128::from(number) << 92
}

fn generation_bits(generation: u64) -> u128 {
    (u128::from(generation) << 40).min(GENERATION)
}

impl FromStr for Serial {
    type Err = &'static str;

    fn from_str(digits: &str) -> Result<Self, Self::Err> {
        let is_whole = digits.len() == 32 && !digits.starts_with('+');
        let number = u128::from_str_radix(digits, 16).ok().filter(|_| is_whole);
        number
            .map(Self)
            .ok_or("a serial number is 32 hexadecimal digits, as `meridian certs list` shows it")
    }
}

impl TryFrom<String> for Serial {
    type Error = &'static str;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        digits.parse()
    }
}

impl From<Serial> for String {
    fn from(serial: Serial) -> Self {
        serial.to_string()
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032X}", self.0)
    }
}

#[cfg(all(test, feature = "authority"))]
mod tests {
    use super::*;
    use crate::{Amendment, Generations, Policy, Stamp, new_ledger_id};

    /// A time in 2040, in microseconds.
    const FAR_AHEAD: u64 = 2_210_000_000_000_000;

    fn revoking(revoke: &[Serial]) -> Policy {
        let mut policy = Policy::default();
        let amendment = Amendment { revoke: revoke.into(), ..Amendment::default() };
        policy.amend(amendment, Stamp { at_ms: 0, by: Default::default() });
        policy
    }

    fn bank() -> Identity {
        Identity::parse("member 7").unwrap()
    }

    #[test]
    fn a_range_revokes_the_earlier_certificates_of_its_holder_and_no_others() {
        let holders = ["member 7", "member 8", "operator a1", "node a1", "node a2"];
        let holders = holders.map(|it| Identity::parse(it).unwrap());
        // The first is a time, as in a stored range of an earlier release.
        for end in [1_790_000_000_000_000, FIRST_GENERATION + 1000] {
            let certificates = holders.iter().flat_map(|holder| {
                let serial =
                    |at, random| Serial(holder_bits(holder) | generation_bits(at) | random);
                [(end - 1, RANDOM), (end - 1, 0), (end, 0), (end, RANDOM)]
                    .map(|(at, random)| (holder, at, serial(at, random)))
            });
            let of_one =
                holders.iter().map(|it| (std::slice::from_ref(it), Serial::range(it, end)));
            let of_nodes = Serial::range(&holders[3], end).predecessors_of_every_node();
            for (whose, range) in of_one.chain([(&holders[3..], of_nodes)]) {
                let policy = revoking(&[range]);
                for (holder, at, serial) in certificates.clone() {
                    let expected = whose.contains(holder) && at < end;
                    assert_eq!([policy.is_revoked(serial), range.covers(serial)], [expected; 2]);
                    assert_eq!(range.is_of(holder), whose.contains(holder));
                    assert!(!serial.covers(range));
                }
            }
        }
    }

    /// The range is all that `certs revoke` sends for a certificate that nobody has seen.
    #[test]
    fn a_revocation_by_name_includes_a_certificate_from_a_host_whose_clock_is_ahead() {
        let generations = Generations::new(new_ledger_id(None), []);
        for at in [FAR_AHEAD, generations.of(&bank())] {
            let stolen = Serial::new(&bank(), at);
            assert!(generations.all_of(&bank()).covers(stolen), "the stolen key still works");
        }
    }

    #[test]
    fn a_rotation_spares_one_certificate_and_its_successors_until_they_are_revoked_by_name() {
        let ledger = new_ledger_id(None);
        for at in [FAR_AHEAD - 1, Generations::new(ledger, []).of(&bank())] {
            let [kept, other] = [at, at.max(FAR_AHEAD)].map(|at| Serial::new(&bank(), at));
            let rotation = kept.predecessors();
            let generations = Generations::new(ledger, [rotation]);
            let all = [kept, other, Serial::new(&bank(), generations.of(&bank()))];
            assert_eq!(all.map(|it| revoking(&[rotation]).is_revoked(it)), [false, true, false]);
            let policy = revoking(&[rotation, generations.all_of(&bank())]);
            assert_eq!(all.map(|it| policy.is_revoked(it)), [true; 3]);

            // Another host revokes the holder at the same moment.
            let by_name = Generations::new(ledger, []).all_of(&bank());
            assert!(revoking(&[rotation, by_name]).is_revoked(kept));
            assert!(!revoking(&[rotation, all[2].predecessors()]).is_revoked(by_name));
        }
    }

    #[test]
    fn a_revocation_by_name_includes_the_replacements_for_revocations_that_a_restore_has_lost() {
        // The old ledger's ID is from a clock that was years ahead.
        let old = uuid::Uuid::from_u128(u128::from(FAR_AHEAD / 1000) << 80);
        let mut lost = Vec::new();
        for _ in 0..200 {
            lost.push(Generations::new(old, lost.clone()).all_of(&bank()));
        }
        let stolen = Serial::new(&bank(), Generations::new(old, lost).of(&bank()));
        assert!(Generations::new(new_ledger_id(Some(old)), []).all_of(&bank()).covers(stolen));
    }
}
