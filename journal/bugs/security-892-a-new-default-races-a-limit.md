# security-892: A new default rate limit can race one operator's limit

**Status:** Open. No fix was tried.

**Found by:** The model that fixed [security-860](security-860-a-new-default-undid-a-members-limit.md). It has not been reproduced.

**How it shows.** Under the two-person rule, the default changes at one node while one operator sets a limit at another. A member's limit that this operator had cleared can then come back.

**Cause.** A node refuses a default that would displace a limit in force, but judges only by the limits that have reached it.

**Test.** None.
