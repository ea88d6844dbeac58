# security-464: One operator with the role `cluster` can revoke all the others, or stop the ledger

**Status:** Fixed under the two-person rule, if three operators have the role. Open with two.

**Found by:** A model that listed what the manual admits.

## How it showed
One request with such a key revoked all the other operators and the members. With `force` it revoked the nodes. Only the authority's key could bring them back.

## Cause
The two-person rule covered only money.

## Fix
One operator alone can now revoke one other and three members a day, and one data node at a time. More needs a second operator's same request ([decision 593](../decisions/593-one-operator-revokes-only-a-few.md)).

## What remains
The same key can still throttle three members until another operator undoes that ([security-825](security-825-one-operator-throttled-every-member.md)). It can revoke no node that the ledger needs ([security-635](security-635-gaps-in-the-limit-on-revocations.md)).

Without the rule there is no limit. Such a cluster may have only one operator, who must be able to revoke any number of stolen keys. `meridian init` turns the rule on.

With only two operators, one is all the others. Take two histories of a cluster with the operators Alice and Bob. In one, Bob's key is stolen, and Alice revokes it. In the other, Alice's is stolen, and the thief revokes Bob's.
The nodes get the same request with the same key. They must obey in the first, at once and without the authority's key, so they obey in the second.

The authority's key breaks the tie. It issues a certificate under a new name, which no earlier revocation covers, and that one revokes the thief. docs/security.md has the steps.
On a lab they brought service back, with no restart, after one key had revoked the other operator and all seven nodes.

`meridian init` does not demand three operators, as a study advised, and was left so. The deployment guide's `init` names no operator, so it would fail.
It would also have to make all three keys on one host, where one person could keep them, or wait for three signing requests. The guide says to give three people the role.

## Tests
`it_takes_two_operators_to_revoke_the_others_or_the_members_or_the_nodes` and `one_operator_revokes_no_more_by_asking_every_node_at_once` failed without the fix.
`one_of_two_operators_cannot_revoke_the_other` and `without_the_two_person_rule_one_operator_cannot_revoke_all_the_others` are expected to fail.

## Cost
Several stolen keys, or the end of many rotations, need a second operator. A revocation waits for a majority's answers, for up to 1.5 s.
