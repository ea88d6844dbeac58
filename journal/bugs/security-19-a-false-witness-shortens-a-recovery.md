# security-19: A false witness can make a recovery give up acknowledged transfers

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of security-2 found it by reading. Site A is lost, and site B has last entries that it does not yet know to be committed. A witness whose disk says that their term ended
earlier makes the recovery cut them off.

Two more ways were found during the fix. A topology on the witness's disk could name an earlier recovery that never happened, and the new ledger would then drop the commands in its logs, with
no warning. And an interrupted recovery was completed from whatever plan the witness showed.

## Cause
The recovery believed the witness's disk as it does a data node's. Since promises-4 it needs the ends of terms that are stored there, so it cannot ignore them.

## Fix
The data nodes already share a secret that the witness lacks, the placement key. Each end now has a 64-bit SipHash code under a key that is derived from it. The code covers the group
and the ledger ID, because a restore keeps the key and uses the same terms again. The surviving data nodes report the derived key to the command, which ignores any end that does not match. It signs the
ends that it carries over for the new ledger. It signs its plan too, and refuses a witness whose plan does not match. The topology comes from the data nodes alone.

We did not sign with the nodes' certificates, which would have put a certificate beside each end and had to outlast its rotation. Nor does the command ask the operator, who knows no more than it does.

A false witness can still withhold an end, which is promises-4's case of an empty one. It can also hide a grant that it gave, which is inherent in its role.

## Tests
In the `recovery` crate: `a_false_witness_cannot_shorten_a_recovery`, which was expected to fail and now tries six forgeries, `a_recovery_signs_no_false_end_for_the_new_ledger`,
`a_false_witness_cannot_invent_an_earlier_recovery` and `a_recovery_does_not_complete_a_plan_that_the_witness_has_altered`. Each failed without the fix.
The scripts of promises-4 show that true ends are still believed, even across a recovery. No false witness was run through a recovery on real processes.

## Cost
An end takes up to ten more bytes, in messages and on the witness's disk. The data directory's format and the peers' protocol changed. If only the witness and the lost machines knew of a change
of machines, an out-of-date cluster file is no longer noticed, as was always so with an empty witness. Speed was not measured.

## Review
A second model found, by reading, no way in which the key reaches the witness or a member, no honest end without its code, and no genuine end that is false when replayed in the same ledger.
The witness's term, grant number and ledger ID were still believed without a bound, which a unit test showed: see [operations-23](operations-23-a-false-witness-uses-up-the-terms.md).
