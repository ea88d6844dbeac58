//! The finding that the ledger has had two histories, so that acknowledged transfers may be missing from it.
//!
//! The node whose disk shows that may be emptied or removed, and the members would then never be told. So every data
//! node stores the finding, and passes it on in its heartbeats. The witness has no part in it.
//!
//! Invariant: only a disaster recovery ends it, and that recovery announces the loss.
//!
//! See "Two histories" in docs/design/replication.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::codec::{decode_exact, decode_first};

#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub struct Loss {
    /// The machines that were added only in the lost history. They have no ID in this one.
    pub strangers: BTreeSet<String>,
    /// With a proof, the ledger serves nobody. Money that it has paid out is back in the payer's account.
    pub proof: Option<Proof>,
}

/// Evidence from outside the cluster that the ledger lacks something which it has given out. Of two proofs, the
/// greater is kept: a standby also has what was lost.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Proof {
    /// A feed cursor that this ledger gave to this member.
    Cursor {
        member: u16,
    },
    Standby,
}

impl Loss {
    /// Up to data format 21, a stored finding ended after its strangers.
    pub fn decode(bytes: &[u8]) -> Self {
        let (strangers, rest) = decode_first(bytes);
        Self { strangers, proof: if rest.is_empty() { None } else { decode_exact(rest) } }
    }
}

impl Proof {
    /// Completes the sentence "The cluster is waiting for ...".
    pub(crate) fn awaited(self) -> String {
        match self {
            Self::Cursor { member } => format!(
                "an operator to run `meridian recover`: a feed cursor of member {member} proves that acknowledged \
                 transfers are LOST, as after disks were put back, so the ledger has stopped"
            ),
            Self::Standby => "an operator to stop these nodes and promote the standby: it has \
                 acknowledged transfers that are LOST here, as after disks were put back, so the ledger has stopped"
                .to_owned(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode;
    use crate::disk::NodeState;

    #[test]
    fn a_finding_is_read_back_with_its_proof_and_from_the_earlier_format() {
        let strangers = BTreeSet::from(["a4".to_owned()]);
        let read = |bytes: &[u8]| NodeState::decode(Some(bytes)).loss.expect("it is stored");
        let earlier = read(&encode(&(NodeState::default(), Some(&strangers))));
        assert_eq!(earlier, Loss { strangers, proof: None });
        let proved = Loss { proof: Some(Proof::Cursor { member: 7 }), ..earlier };
        let state = NodeState { loss: Some(proved.clone()), ..NodeState::default() };
        assert_eq!(read(&encode(&state)), proved);
    }
}
