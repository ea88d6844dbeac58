# security-827: One operator with the role `treasury` can suspend every member

**Status:** Open. [An attempt](../experiments/one-operator/README.md) failed.

**Found by:** The model that fixed [security-825](security-825-one-operator-throttled-every-member.md), when it looked for the same mistake elsewhere.

**How it shows.** Under the two-person rule, one key runs `meridian members suspend` for each member. Every transfer is then declined, until any such operator reinstates them. Blocking their main accounts does much the same.
No money moves, and the audit log has each act.

**Cause.** The rule covers only acts that create or move money. A suspension or a block must work at once, as the answer to a stolen key or a fraud.

**The attempt** made a fourth suspension a grave act. Blocks got round it, and a thief's three suspensions kept an honest operator from making one.

**A fix** would be an allowance like that for limits, but kept by the ledger, and so under new rules. It would also have to cover blocks and lower overdraft limits, which a clearing house makes by the hundred.
No number suits those, since a few accounts carry most payments.

**A suspension that lapses** unless a second operator confirms it was considered for version 9, and not built. A thief would suspend again at each lapse, or use a block, `stop_debits` or a cap of 0,
so all of those would have to lapse. An honest operator's stop of a failing member would then end by itself, with nobody looking, and the debits that P15 rules out would settle.
Today's harm is a wait that one operator ends, by revoking the key and undoing its acts. A lapse would trade that for payments that cannot be undone.

**Test.** `one_operator_cannot_suspend_every_member` is expected to fail.

So is [`one_operator_stops_every_member_and_lifts_restrictions.py`](../../testing/known_issues/one_operator_stops_every_member_and_lifts_restrictions.py), in which one operator also lifts a colleague's suspension and block. The fix to try for that is to require two operators for lifting any restriction.
