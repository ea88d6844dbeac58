# 148 A revocation by name ends a generation, and the replacement carries its own admission

**Status:** Current.

## The problem
A revocation by name covered the holder's certificates from before the revoking host's time. With clocks that differ, it missed a stolen key (security-54), or revoked the replacements (security-51).

## Options
We chose by reasoning, and built the last.

| | For | Against |
|---|---|---|
| A margin on the time | Small | Trades one bug for the other |
| Ban the holder, and admit replacements by serial number in the policy | Denies by default | See below |
| Record every certificate in the policy | Lists them too | Misses one that was issued offline and never used. Each first connection would gossip the whole policy |
| **A generation in the serial number** | No new stored format and no new command. Revoked stays revoked | The issuer must know of the last revocation |

Admission in the policy was the plan. We dropped it after following three procedures through:
- After a forced revocation of the voters, or the expiry of all nodes' certificates, no node takes a change of policy. The replacements could never be admitted.
- A witness for a recovery gets its certificate while no node serves.
- A node with an old disk has the ban but not the admission, and would refuse the very peers that could tell it. The surveys in `contact.rs` also assume that an accusation is never withdrawn.

Every rotation ends in a revocation by name, so each cluster would be in that state within a year.

## The design
The 52 bits that held the time hold the generation. A certificate gets the greatest that its issuer knows for the holder, from the nodes and from `issued/`. A revocation by name is a range up to the next one.
The end of a rotation is the same range with one certificate spared, so repeating it changes nothing. Generations begin at 2^51, above every time until 2041, so stored ranges keep their meaning. A node refuses a new range that ends at a time,
because an old program's revocation would otherwise succeed and miss every new certificate.

A plain counter was our first guess, and is wrong: a restore forgets later revocations, and would use a number again that a replacement already has. So each ledger's generations begin at 256 times the milliseconds in its ID, and a successor's ID is greater whatever the clocks say.

## What remains
- An issuer that reaches no node and has missed a revocation makes a certificate that is revoked from the start. It says that this may be so.
- Certificates made for a successor that was abandoned have a later generation than the ledger that goes on. Only `--serial`, or a node that has seen them, revokes them from another host.
- If every disk that has a revocation goes back, the first repetition at a host without its record spares the replacement.
