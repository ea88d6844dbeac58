# security-19: A false witness can make a recovery give up acknowledged transfers

**Status:** Open. The verdict warns of the loss.

## How it showed
A review of security-2 found it by reading. Site A is lost, and site B has last entries that it does not yet know to be committed. A witness whose disk says that their term ended
earlier makes the recovery cut them off. Entries that a survivor knows to be committed are safe.

## Cause
Since promises-4, a recovery believes the ends of terms that the witness has stored. Nothing proves that a leader sent them.

## Fix
None yet. Ignoring the ends would bring promises-4 back. Checking them against the grant gains nothing, because the record of the grant is the witness's too. The leaders would have to
sign them, and the core signs nothing. An operator who doubts the witness can recover with an empty one, which keeps those entries.

**No change to the recovery alone can fix it.** In both of these histories, site B's leaders log a transfer and hear nothing more, and site A is then destroyed.

1. Site A did not store the entry. It takes over with the grant, declines the transfer, and tells a true witness where the term ended.
2. Site A stored it, takes over, and answers `settled`. A false witness writes what the true one wrote in the first history.

Every surviving disk is the same in both, and the first must lose the entry while the second must keep it. So site A must leave something that the witness cannot make up. Only a data node's
signature on each end does that. The ends travel in the core's heartbeats, and a new leader waits for them to be stored, so signing would enter the core, the failover's
path, the witness's state and the plan. It would also have to outlast the rotation of the signer's certificate. That was not attempted.

## Tests
`known_issues::a_false_witness_cannot_shorten_a_recovery`, in the `recovery` crate, is expected to fail. It also checks the warning.

## Cost
None.
