# security-892: A new default rate limit can race one operator's limit

**Status:** Fixed. It was in no release.

**Found by:** The model that fixed [security-860](security-860-a-new-default-undid-a-members-limit.md), by reading.

**How it showed.** Under the two-person rule, the default changed at one node while one operator set a limit at another. A member's limit that this operator had cleared then came back.

**Cause.** A cleared limit counted towards its operator's three only while the default was low. So a new default could make a fourth. A node refused such a default, but judged only by the limits that had reached it.

**Fix.** A limit that was lowered alone counts under any default. Which limits are in force no longer depends on the default, so there is nothing to race, and the refusal is gone.

**Test.** `no_default_changes_which_of_one_operators_limits_are_in_force`, and on real processes `a_change_of_the_default_leaves_each_members_own_limit_in_force`.

**Cost.** A limit that was cleared under a low default uses up its operator's allowance even after the default has risen, until any operator clears it again.
