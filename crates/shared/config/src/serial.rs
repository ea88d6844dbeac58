//! Serial numbers, which show who holds a certificate and when it was issued.
//!
//! Certificates are issued offline and on any admin host, so nobody has a list of them all. A
//! revocation by name would miss some, if it could only list them. It therefore adds a *range*: a
//! number that no certificate has, and that stands for all of one holder's from before a time.
//!
//! | Bits | Meaning |
//! |---|---|
//! | 1 | Set in a range |
//! | 3 | The kind of holder |
//! | 32 | The member's number, or a checksum of the holder's name |
//! | 52 | The Unix time in microseconds, by the admin host's clock |
//! | 40 | Random in a certificate, and zero in a range |

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::Identity;

const RANGE: u128 = 1 << 127;
const MEMBER: u128 = 1 << 124;
const OPERATOR: u128 = 2 << 124;
const NODE: u128 = 3 << 124;
/// Only a range has this kind.
const EVERY_NODE: u128 = 4 << 124;
const KIND: u128 = 7 << 124;
const HOLDER: u128 = !(RANGE | TIME | RANDOM);
const TIME: u128 = ((1 << 52) - 1) << 40;
const RANDOM: u128 = (1 << 40) - 1;

/// A certificate's serial number, which is unique even among one holder's certificates, or a range
/// of such numbers. It is formatted as `openssl` formats it.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Serial(pub(crate) u128);

impl Serial {
    #[cfg(feature = "authority")]
    pub(crate) fn new(holder: &Identity) -> Self {
        Self(holder_bits(holder) | time_bits(SystemTime::now()) | rand::random::<u128>() & RANDOM)
    }

    /// The range of all the certificates that this holder got before `time`.
    pub fn all_of(holder: &Identity, time: SystemTime) -> Self {
        Self(RANGE | holder_bits(holder) | time_bits(time))
    }

    /// The range of the certificates that this one's holder got before it.
    pub fn predecessors(self) -> Self {
        Self(RANGE | self.0 & !RANDOM)
    }

    /// The range of the certificates that any node got before this one was issued.
    pub fn predecessors_of_every_node(self) -> Self {
        Self(RANGE | EVERY_NODE | self.0 & TIME)
    }

    pub fn is_range(self) -> bool {
        self.0 & (RANGE | RANDOM) == RANGE
    }

    /// Cuts a range off at the present, since it would otherwise revoke certificates yet to be issued.
    pub fn until_now(self) -> Self {
        let time = time_bits(SystemTime::now()).min(self.0 & TIME);
        if self.is_range() { Self(self.0 & !TIME | time) } else { self }
    }

    /// Whether this is a range that ends more than `margin` from now.
    pub fn reaches_beyond(self, margin: Duration) -> bool {
        self.is_range() && self.0 & TIME > time_bits(SystemTime::now() + margin)
    }

    /// Whether revoking this revokes `other` too.
    pub fn covers(self, other: Self) -> bool {
        self == other || self.is_range() && other.covering().any(|it| it.contains(&self))
    }

    /// Where the ranges that cover this number lie among all numbers.
    pub(crate) fn covering(self) -> impl Iterator<Item = RangeInclusive<Self>> {
        let is_node = self.0 & KIND == NODE;
        let holders = [Some(self.0 & HOLDER), is_node.then_some(EVERY_NODE)].into_iter().flatten();
        holders.map(move |it| {
            Self(RANGE | it | self.0 & TIME | RANDOM)..=Self(RANGE | it | TIME | RANDOM)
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

fn time_bits(time: SystemTime) -> u128 {
    (time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() << 40).min(TIME)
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
    use crate::{Amendment, Policy, Stamp};

    #[test]
    fn a_range_revokes_the_earlier_certificates_of_its_holder_and_no_others() {
        let holders = ["member 7", "member 8", "operator a1", "node a1", "node a2"];
        let holders = holders.map(|it| Identity::parse(it).unwrap());
        let at = |micros| UNIX_EPOCH + Duration::from_micros(micros);
        let certificates = holders.iter().flat_map(|holder| {
            let serial =
                |micros, random| Serial(holder_bits(holder) | time_bits(at(micros)) | random);
            [(999, RANDOM), (999, 0), (1000, 0), (1000, RANDOM)]
                .map(|(micros, random)| (holder, micros, serial(micros, random)))
        });
        let of_one =
            holders.iter().map(|it| (std::slice::from_ref(it), Serial::all_of(it, at(1000))));
        let of_nodes = Serial::all_of(&holders[3], at(1000)).predecessors_of_every_node();
        for (whose, range) in of_one.chain([(&holders[3..], of_nodes)]) {
            let mut policy = Policy::default();
            let amendment = Amendment { revoke: vec![range], ..Amendment::default() };
            policy.amend(amendment, Stamp { at_ms: 0, by: Default::default() });
            for (holder, micros, serial) in certificates.clone() {
                let expected = whose.contains(holder) && micros < 1000;
                assert_eq!([policy.is_revoked(serial), range.covers(serial)], [expected; 2]);
                assert_eq!(range.is_of(holder), whose.contains(holder));
                assert!(!serial.predecessors().covers(serial) && !serial.covers(range));
            }
        }
    }
}

#[cfg(all(test, feature = "authority"))]
mod known_issues {
    use super::*;

    /// The range is all that `certs revoke` sends for a certificate that `issued/` lacks.
    #[test]
    #[should_panic(expected = "the stolen key still works")]
    fn a_revocation_by_name_includes_a_certificate_from_a_host_whose_clock_is_ahead() {
        let (holder, minute) = (Identity::parse("member 7").unwrap(), Duration::from_secs(60));
        let issued_at = UNIX_EPOCH + 1000 * minute;
        let stolen = Serial(holder_bits(&holder) | time_bits(issued_at + 2 * minute) | RANDOM);
        let range = Serial::all_of(&holder, issued_at + minute);
        assert!(range.covers(stolen), "the stolen key still works");
    }
}
