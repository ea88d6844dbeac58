# operations-15: A witness that claimed a later ledger stopped backups and revocations

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
The witness ran with a greater ledger ID in its cluster file, as the thief of its key could. `backup take` then failed with `ledger_changed`. `certs revoke` reads the policy in the same way.

## Cause
Since operations-2 no node takes the witness's word for a later ledger, but the commands that ask every node for its policy still did.

## Fix
They take that word only from a data node, as the other commands do. `meridian recover` still refuses while such a witness answers, because a witness may be the only machine in reach
that a recovery has converted. Stop that witness, and provide an empty one.

## Tests
`a_witness_that_claims_a_later_ledger_stops_neither_backups_nor_its_own_revocation` failed at the backup without the fix.

## Cost
None.
