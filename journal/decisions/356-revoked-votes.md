# 356 The gateway tells the ledger which votes are revoked

**Status:** Current.

## The problem
Proposals are in the log. Revocations are in the policy, which must work while the ledger cannot commit ([security-190](../bugs/security-190-a-revoked-keys-vote-still-counts.md)).

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| Cancel the holder's proposals when the revocation reaches the audit log | That happens later than the command succeeds, and an approval could be used in between |
| Keep the generation with each vote | It misses a revocation by serial number |
| Send every revocation with each step | There may be 50,000 |
| **Keep the serial number. The gateway reads who has voted, and names those that are revoked** | Chosen. A node that admits an operator's call knows every revocation that has succeeded |

A vote from before rules 5 has no serial number. It is void if any key of that name has ever been revoked.
Nothing tells a rotation from a theft, so both end the old key's votes.
