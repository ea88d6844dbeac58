# security-2239: Whoever promotes the standby cannot revoke a stolen key that day

**Status:** Fixed for a promotion.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a promotion, its operator's first `certs revoke --operator` was refused for want of a second operator. A colleague's succeeded.

**Cause.** `standby/promotion.rs` revokes the operator `standby` in the promoter's name, and that counts as the one revocation that an operator may make alone in 24 hours. From the code, the revocations that a restore repeats count too.

**Fix.** The promotion records its own revocations as confirmed, so they count against nobody. It costs nothing.
A restore's repeated revocations still count, and so do those of the last day that two operators had confirmed in the old ledger. Neither has been shown on real processes.

**Test.** `a_promotion_leaves_its_operator_the_days_revocation`, on real processes.
