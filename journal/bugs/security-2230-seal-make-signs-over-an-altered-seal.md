# security-2230: `seal make` signs over an altered seal

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** One digit was changed in the house's copy of seal 1, and `seal make 2` named that file as its predecessor. The check then failed for a member with the true seal 1, and passed for one that was handed the altered file.

**Cause.** `seal/src/make.rs` checks the signature neither of the seal before nor of a seal that exists already.

**The fix to try.** Verify both against the operators' certificates.

**Test.** [`seal_make_signs_over_an_altered_seal.py`](../../testing/known_issues/seal_make_signs_over_an_altered_seal.py) is expected to fail.
