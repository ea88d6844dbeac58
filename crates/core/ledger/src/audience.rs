//! Whose answers a replica gives.
//!
//! Every replica decides every request, but a gateway takes its answers from only one of them. Making and checking
//! an answer that nobody will hear would be a tenth of the work of a step.

use crate::CallRef;

/// A set of gateways, each of which has its number in the highest byte of its calls.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Audience {
    Everybody,
    /// A bit for each gateway, from the lowest.
    Only(u64),
}

impl Audience {
    #[inline]
    pub fn has(self, origin: CallRef) -> bool {
        let Self::Only(gateways) = self else { return true };
        gateways.checked_shr(origin.gateway().into()).is_some_and(|rest| rest & 1 == 1)
    }
}
