# security-464: One operator with the role `cluster` can revoke all the others, or stop the ledger

**Status:** Open. No fix keeps the revocation of a stolen key quick.

**Found by:** A model that listed what the manual admits.

## How it shows
One request with such a key revokes any other operator's. With `force` it revokes the nodes. No money moves, and nothing is lost.

## Why it stays
Take two histories of a cluster with the operators Alice and Bob. In one, Bob's key is stolen, and Alice revokes it. In the other, Alice's is stolen, and the thief revokes Bob's.
The nodes get the same request with the same key. They must obey in the first, at once and without the authority's key, so they obey in the second.
With more operators, the same holds for an admin host that is stolen with all their keys. For the nodes' keys it holds if the second operator cannot be reached.

We considered these, and built none:

| Rule | Why not |
|---|---|
| Revoking an operator is a grave act | With two operators, the thief would have to agree. An approval also needs a ledger that commits |
| One key revokes one other operator a day | With two operators that is all of them, and a stolen host often has several keys |
| A revoked key may still revoke its revoker | Every thief could then take an honest operator along |
| A second operator must confirm `force` | The same key can revoke every member, or limit all to one call a second |

The authority's key breaks the tie. It issues a certificate under a new name, which no earlier revocation covers, and that one revokes the thief. docs/security.md has the steps.
On a lab they brought service back, with no restart, after one key had revoked the other operator and all seven nodes.

## Tests
`one_operator_cannot_revoke_all_the_others` is expected to fail.
