//! The safety rules, by name, so that a simulator can remove one and see its checks fail.
//!
//! The switch exists only under the Cargo feature `simulation`, which the shipped `meridian` program is built without.
//! A build with `--workspace` does turn the feature on, so a real node also checks as it starts that it keeps every rule.

use crate::Tuning;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Rule {
    /// The witness hears of an entry only once both sites, or the grant's holder, have it.
    Gate,
    /// Only the site that the witness names may commit alone.
    Grant,
    /// The witness ignores the site without the grant, and any grant but its own.
    WitnessFilter,
    /// Voters shrink only once the witness has acknowledged the epoch's opening.
    WaitForWitness,
    /// After a start, a member takes no part until it is admitted.
    Mute,
    /// A member never votes for a log that may lack what it had before its start.
    Floor,
    /// A peer's vote and acknowledgements stop counting when it restarts.
    Forget,
    /// They also stop counting when another node has accepted a different boot of that peer.
    CompareBoots,
    /// A peer's new boot is accepted only when it proves to be the later one.
    BootOrder,
    /// An admitted witness answers a grant that it does not know by reissuing its own above it.
    Outbid,
    /// As it is admitted, the witness gives the grant to the site that the logs show to be using one.
    GrantInUse,
    /// A read waits for a quorum to confirm the leader.
    ReadQuorum,
    /// A machine that has been replaced is not heard again, and stops when it hears of that.
    Retire,
    /// The next version of the topology is not logged before the last has committed.
    OneVersion,
    /// The gate does not count a replica that has vacated.
    Vacate,
    /// A marker from before a replica left does not admit it when it returns.
    FreshMarker,
    /// What a replica said before it left does not count when it returns.
    EarlierStay,
    /// A site that serves alone reaches the witness after a start.
    ReachWitness,
    /// As a grant ends, the witness's position moves past every log in which the holder votes alone.
    RecordClosing,
}

impl Rule {
    pub const ALL: [Self; 19] = [
        Self::Gate,
        Self::Grant,
        Self::WitnessFilter,
        Self::WaitForWitness,
        Self::Mute,
        Self::Floor,
        Self::Forget,
        Self::CompareBoots,
        Self::BootOrder,
        Self::Outbid,
        Self::GrantInUse,
        Self::ReadQuorum,
        Self::Retire,
        Self::OneVersion,
        Self::Vacate,
        Self::FreshMarker,
        Self::EarlierStay,
        Self::ReachWitness,
        Self::RecordClosing,
    ];
}

impl Tuning {
    pub fn keeps_every_rule(&self) -> bool {
        Rule::ALL.into_iter().all(|rule| self.keeps(rule))
    }

    #[cfg(feature = "simulation")]
    pub(crate) fn keeps(&self, rule: Rule) -> bool {
        self.removed != Some(rule)
    }

    #[cfg(not(feature = "simulation"))]
    pub(crate) fn keeps(&self, _: Rule) -> bool {
        true
    }
}
