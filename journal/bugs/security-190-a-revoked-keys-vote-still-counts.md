# security-190: A revoked operator's vote still counted

**Status:** Fixed, from rules 5.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** A stolen key proposed a funding, and was revoked. One other operator then approved it and created the money.

**Cause.** Proposals knew only names, and revocations live outside the log.

**Fix.** Each vote keeps its certificate's serial number. An operator's call carries its node's revocations to the gateway, which has the ledger leave out every proposal with a revoked vote. See [356](../decisions/356-revoked-votes.md).

**Test.** `no_vote_of_a_revoked_key_counts_and_its_replacement_votes_anew` and `a_proposal_is_void_once_the_key_of_either_of_its_votes_is_revoked`.

**Cost.** One more round for each step or read of a proposal. The end of a rotation also ends that operator's open proposals.
