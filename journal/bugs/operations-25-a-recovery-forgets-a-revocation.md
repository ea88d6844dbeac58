# operations-25: A recovery made a revoked certificate work again, although the surviving witness had the revocation

**Status:** Fixed. A revocation that neither a survivor nor the operator's host has is still lost.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In a lab, site B was down, and `certs revoke --member 1` succeeded on site A and the witness. Site A was then killed, and `recover --lost a` started site B. The revoked
certificate was served again, and `certs list` did not show it as revoked. Neither the command nor the documents mentioned revocations.

## Cause
Since [security-2](security-2-the-witnesss-key-creates-money.md), a data node takes the policy from the witness only in statements that a data node has signed. A statement
names its ledger, and one of another ledger was ignored. So every statement that the witness carried became void with the new ID.

## Fix
Of an earlier ledger's statement, a node takes the revocations and the rate limits, and not the topology, the drains or the eviction. It has them before it serves, because a
recovered ledger waits for its witness, which sends its statements ahead of any other message.

If the witness is lost too, no survivor knows of the revocation, but the admin host that made it does. It records each in `issued/`, and `recover` and `restore` save those on the nodes before they start.
`a_recovery_without_the_witness_keeps_the_revocations_that_its_host_has_made` tests that. The operator must repeat another host's.

## Tests
`a_revocation_that_only_the_witness_has_outlasts_a_recovery` failed with "the stolen certificate works again". In the lab the certificate is now refused after the recovery.

## Cost
No format changes. The witness keeps the old statement until a new one covers it.

## Review
By reading, no statement can undo a revocation, an old one brings no topology, a rehearsal has another authority, and a restore revokes the old signers. A unit test showed that the fix
lets an obsolete site revoke through a false witness: see [operations-31](operations-31-an-obsolete-site-revokes-through-the-witness.md).
Since its fix, the recovery saves these revocations on the survivors, and a running node takes none from an earlier ledger.
