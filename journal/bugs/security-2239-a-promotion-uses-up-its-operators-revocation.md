# security-2239: Whoever promotes the standby cannot revoke a stolen key that day

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** After a promotion, its operator's first `certs revoke --operator` was refused for want of a second operator. A colleague's succeeded.

**Cause.** `standby/promotion.rs` revokes the operator `standby` in the promoter's name, and that counts as the one revocation that an operator may make alone in 24 hours. From the code, the revocations that a restore repeats count too.

**The fix to try.** Record such revocations as confirmed, and carry that set into the new ledger.

**Test.** [`a_promotion_uses_up_its_operators_revocation.py`](../../testing/known_issues/a_promotion_uses_up_its_operators_revocation.py) is expected to fail.
