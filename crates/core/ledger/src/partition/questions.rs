//! What a node asks the admin partition, where the answer also depends on the books' time or rules.

use std::collections::BTreeSet;

use model::{Cover, ProposalAnswer, ProposalQuery, Voter};

use crate::Partition;

impl Partition {
    /// The voters of all open proposals.
    pub fn voters(&self) -> BTreeSet<Voter> {
        self.admin.voters(&self.books)
    }

    pub fn proposals(&self, query: ProposalQuery, revoked: &BTreeSet<Voter>) -> ProposalAnswer {
        self.admin.proposals(&self.books, query, revoked)
    }

    /// The first approval that covers the longest start of these acts.
    pub fn approval_of(&self, acts: &[String], revoked: &BTreeSet<Voter>) -> Option<Cover> {
        self.admin.approval_of(&self.books, acts, revoked)
    }
}
