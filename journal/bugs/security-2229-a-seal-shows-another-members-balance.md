# security-2229: A seal can tell one member another's balance

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** All of a member's postings in a period were with one other member. That one knew every hashed field but the balance, and tried balances against the seal. It found 10,181,443 in about 20 s.

**Cause.** The hashes in `seal/src/hashes.rs` have no salt.

**The fix to try.** In a new version of the seal, salt each member's hash with a value that only that member and the viewers get.

**Test.** [`a_seal_shows_another_members_balance.py`](../../testing/known_issues/a_seal_shows_another_members_balance.py) is expected to fail.
