# security-860: A change of the default rate limit undid a member's own

**Status:** Fixed.

**Found by:** A model acting as a tester of the fix of [security-825](security-825-one-operator-throttled-every-member.md), which caused it. It was in no release.

**How it showed.** One operator gave a member 5,000 transfers a second, and two then set the default to 2. The member was held to 2. A cleared limit also came back when the default was cleared.

**Cause.** A limit that one operator had lowered applied only if it was among that operator's first three. One that the new default made no lowering was not counted at all, and so was taken for a fourth.

**Fix.** Only a fourth or later limit falls back. One that was lowered alone counts under any default, also if it was cleared ([security-892](security-892-a-new-default-races-a-limit.md)).

**Test.** `a_change_of_the_default_leaves_each_members_own_limit_in_force`, on real processes.

**Cost.** A member's first limit uses up its operator's allowance even under a lower default, until another operator repeats it.
