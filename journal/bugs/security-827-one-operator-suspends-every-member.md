# security-827: One operator with the role `treasury` can suspend every member

**Status:** Open. [An attempt](../experiments/one-operator/README.md) failed.

**Found by:** The model that fixed [security-825](security-825-one-operator-throttled-every-member.md), when it looked for the same mistake elsewhere.

**How it shows.** Under the two-person rule, one key runs `meridian members suspend` for each member. Every transfer is then declined, until any such operator reinstates them. Blocking their main accounts does much the same.
No money moves, and the audit log has each act.

**Cause.** The rule covers only acts that create or move money. A suspension or a block must work at once, as the answer to a stolen key or a fraud.

**The attempt** made a fourth suspension a grave act. Blocks got round it, and a thief's three suspensions kept an honest operator from making one.

**A fix** would be an allowance like that for limits, but kept by the ledger, and so under new rules. It would also have to cover blocks and lower overdraft limits, which a clearing house makes by the hundred.
No number suits those, since a few accounts carry most payments.

**Test.** `one_operator_cannot_suspend_every_member` is expected to fail.
