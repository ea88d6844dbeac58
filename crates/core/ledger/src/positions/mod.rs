//! Each member's running sums in one partition, and how the partitions' shares add up to a cut-off.

pub(crate) mod by_member;

use model::{Cutoff, CutoffNumber, MemberId, Placement, Position};
use serde::{Deserialize, Serialize};

use crate::positions::by_member::ByMember;

/// The most positions that all partitions together may report for one cut-off.
///
/// They all go into one receipt, and take up to 41 bytes each. A receipt of tens of megabytes keeps
/// its leader busy for so long that it is replaced, and so is each successor, for ever.
const POSITIONS_MAX: usize = 1 << 17;

/// One partition's running sums.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Positions {
    /// The latest cut-off that has been taken, or 0.
    pub closed: CutoffNumber,
    pub members: ByMember<Position>,
    pub issuer: i128,
}

impl Positions {
    /// The first cut-off that will include a posting that is made now.
    pub fn open_cutoff(&self) -> CutoffNumber {
        CutoffNumber(self.closed.0 + 1)
    }

    /// Whether the member has a position here already, or can be given one.
    pub fn has_room_for(&self, member: MemberId, placement: &Placement) -> bool {
        self.room(placement) > 0 || self.members.contains_key(&member)
    }

    /// How many more members can be given a position here.
    pub fn room(&self, placement: &Placement) -> usize {
        (POSITIONS_MAX / usize::from(placement.partitions.get())).saturating_sub(self.members.len())
    }

    #[inline]
    pub fn post(&mut self, member: MemberId, change: i64) {
        self.members.of(member).balance += i128::from(change);
    }

    /// Moves money from the issuer to a member.
    pub fn issue(&mut self, member: MemberId, change: i64) {
        self.post(member, change);
        self.issuer -= i128::from(change);
    }

    pub fn open(&mut self, member: MemberId, balance: i64) {
        self.issue(member, balance);
        self.members.of(member).opening_balance += i128::from(balance);
    }

    /// Takes the next cut-off, and returns this partition's share of it.
    pub fn cut_off(&mut self) -> Self {
        self.closed = self.open_cutoff();
        self.clone()
    }
}

impl Positions {
    /// Adds up the shares of all the partitions. Only a corrupt share can make a sum wrap around,
    /// and the checksums of the messages catch that.
    pub fn sum<'a>(shares: impl Iterator<Item = &'a Self>, asked_at_unix_ms: u64) -> Cutoff {
        let mut cutoff = Cutoff { asked_at_unix_ms, ..Cutoff::default() };
        let add = |sum: &mut i128, part| *sum = sum.wrapping_add(part);
        for share in shares {
            cutoff.number = share.closed;
            add(&mut cutoff.total, share.issuer);
            add(cutoff.issuer.get_or_insert(0), share.issuer);
            for (&member, part) in share.members.iter() {
                add(&mut cutoff.total, part.balance);
                let position = cutoff.positions.entry(member).or_default();
                add(&mut position.balance, part.balance);
                add(&mut position.opening_balance, part.opening_balance);
            }
        }
        cutoff
    }
}
