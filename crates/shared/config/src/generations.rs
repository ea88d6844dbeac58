//! Tells a holder's certificates from before a revocation by name from their replacements, without a
//! clock.
//!
//! Each revocation by name ends the holder's *generation*, and a new certificate belongs to the latest
//! generation that its issuer has heard of. The replacement thus carries its own admission, under the
//! authority's signature. It needs no change of the policy, which a cluster whose nodes are shut out
//! could not make, and a node with an old disk accepts it.
//!
//! An issuer that has missed a revocation makes a certificate that is revoked from the start, and never
//! one that escapes the next revocation. A restore or a recovery may lose revocations, so each ledger's
//! generations begin above those of the ledgers before it.

use std::collections::BTreeMap;

use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::{Certificate, Identity, Policy, Serial};

pub(crate) const FIRST_GENERATION: u64 = 1 << 51;
/// The generations for each millisecond in a ledger's ID. A successor's ID is greater by at least one.
const GENERATIONS_PER_MS: u64 = 256;
const LEDGER_MS_MAX: u64 = (1 << 42) - 1;
/// Beyond this, a range may exceed the policy's latest by only one. So there is always room for a
/// replacement.
const GENERATION_MAX: u64 = FIRST_GENERATION + (LEDGER_MS_MAX + 1) * GENERATIONS_PER_MS;

pub struct Generations {
    ledger: Uuid,
    first: u64,
    known: Vec<Serial>,
}

impl Generations {
    /// `known` has the ranges and the real certificates that the caller has heard of.
    pub fn new(ledger: Uuid, known: impl IntoIterator<Item = Serial>) -> Self {
        let ledger_ms = LEDGER_MS_MAX.min((ledger.as_u128() >> 80) as u64);
        let first = FIRST_GENERATION + ledger_ms * GENERATIONS_PER_MS;
        Self {
            ledger,
            first,
            known: known.into_iter().filter(|it| it.generation() > first).collect(),
        }
    }

    /// The range of all the certificates that this holder has been given.
    pub fn all_of(&self, holder: &Identity) -> Serial {
        Serial::range(holder, self.of(holder) + 1)
    }

    /// The range of the certificates of the machines that had this name before the one that joined in
    /// the topology version `since`.
    ///
    /// Several admin hosts may each take that machine for their own, and issue it a certificate after this
    /// range. So it bears the machine's mark, and whoever finds it does not end a further generation.
    pub fn before_machine(&self, holder: &Identity, since: u64) -> Serial {
        let digest = Sha256::digest(format!("{} {since}", self.ledger));
        let mark = u64::from_be_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let is_made = |it: &Serial| it.is_range() && it.is_of(holder) && it.marked(mark) == *it;
        let made = self.known.iter().copied().filter(is_made).max();
        made.unwrap_or_else(|| self.all_of(holder).marked(mark))
    }

    /// The range that ends a rotation. `kept` may have been issued with an earlier ledger's file, and so
    /// have an earlier generation than a certificate that it replaces.
    pub fn all_but(&self, kept: Serial) -> Serial {
        kept.sparing_range(self.first.max(kept.generation()) + 1)
    }

    /// Whether this certificate was issued for a later ledger, since none of the holder's known revocations
    /// leads to its generation. A recovery's witness and its replacements stay within the margin.
    fn is_of_later_ledger(&self, certificate: &Certificate) -> bool {
        let Certificate { identity, serial, .. } = certificate;
        serial.is_of(identity) && serial.generation() > self.of(identity) + 2 * GENERATIONS_PER_MS
    }

    /// Whether the certificate was issued for an earlier ledger.
    pub fn begin_after(&self, serial: Serial) -> bool {
        serial.generation() < self.first
    }

    pub fn ranges(&self) -> impl Iterator<Item = Serial> {
        self.known.iter().copied().filter(|it| it.is_range())
    }

    pub(crate) fn of(&self, holder: &Identity) -> u64 {
        let own = self.known.iter().filter(|it| it.is_of(holder));
        own.map(|it| it.generation()).fold(self.first, u64::max)
    }

    /// Passes over the revocations that this ledger may have had, for a certificate that only its
    /// successor will see.
    #[cfg(feature = "authority")]
    pub(crate) fn skip_to_end_of_ledger(&mut self) {
        self.first += GENERATIONS_PER_MS - 1;
    }
}

impl Policy {
    /// The revocations by name.
    pub fn ranges(&self) -> impl Iterator<Item = Serial> {
        self.revoked.keys().copied().filter(|it| it.is_range())
    }

    /// Whether the certificate was issued for a ledger that never took over: one after `ledger`, or one that
    /// any of [these recoveries](crate::Cluster::recoveries) has passed over.
    pub fn is_of_abandoned_ledger<'a>(
        &self,
        certificate: &Certificate,
        ledger: Uuid,
        recoveries: impl IntoIterator<Item = (&'a Uuid, &'a Uuid)>,
    ) -> bool {
        let ended = recoveries.into_iter().filter(|(_, new)| **new <= ledger);
        let ended = ended.map(|(&old, &new)| (old, Generations::new(new, []).first));
        ended.chain([(ledger, u64::MAX)]).any(|(ledger, end)| {
            let ranges = self.ranges().filter(|it| it.generation() < end);
            certificate.serial.generation() < end
                && Generations::new(ledger, ranges).is_of_later_ledger(certificate)
        })
    }

    /// Whether it has the range [`Generations::before_machine`], which precedes that machine's first certificate.
    pub fn has_revoked_before_machine(&self, ledger: Uuid, holder: &Identity, since: u64) -> bool {
        let range = Generations::new(ledger, self.ranges()).before_machine(holder, since);
        self.revoked.contains_key(&range)
    }

    /// Whether a revocation by name has missed this caller's certificate, because that is of an abandoned ledger.
    ///
    /// A recovery knows that the ledgers which it passes over were abandoned. A restore does not, since its file and
    /// backup may be from before one that served. There a revocation counts only if it came after that ledger was
    /// made, which nothing but the clocks can tell.
    pub fn has_missed_by_name(
        &self,
        certificate: &Certificate,
        ledger: Uuid,
        recoveries: &BTreeMap<Uuid, Uuid>,
    ) -> bool {
        self.last_revoked_by_name_at_ms(&certificate.identity).is_some_and(|at_ms| {
            let generation = certificate.serial.generation();
            let is_since =
                at_ms >= generation.saturating_sub(FIRST_GENERATION) / GENERATIONS_PER_MS;
            let counted = recoveries.iter().filter(|(_, new)| is_since || !self.is_restored(**new));
            self.is_of_abandoned_ledger(certificate, ledger, counted)
        })
    }

    /// The end of a rotation does not count.
    fn last_revoked_by_name_at_ms(&self, holder: &Identity) -> Option<u64> {
        let own = self.revoked.range(Serial::range(holder, 0)..=Serial::range(holder, u64::MAX));
        own.filter(|(it, _)| it.marked(0) == **it).map(|(_, stamp)| stamp.at_ms).max()
    }

    /// Whether a restore made this ledger. Only that revokes every node's keys, in the ledger's own generations.
    fn is_restored(&self, ledger: Uuid) -> bool {
        let first = Generations::new(ledger, []).first;
        let [from, to] = [1, GENERATIONS_PER_MS].map(|it| Serial::range_of_every_node(first + it));
        self.revoked.range(from..=to).next().is_some()
    }

    /// Whether each range among these ends at a generation, and leaves room for a replacement. One
    /// that ends at a time would miss every certificate that has a generation.
    pub fn can_take_ranges(&self, revoked: &[Serial]) -> bool {
        let most = self.ranges().map(|it| it.generation() + 1).fold(GENERATION_MAX, u64::max);
        let mut ranges = revoked.iter().filter(|it| it.is_range());
        ranges.all(|it| (FIRST_GENERATION..=most).contains(&it.generation()))
    }
}
