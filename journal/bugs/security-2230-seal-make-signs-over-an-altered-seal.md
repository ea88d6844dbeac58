# security-2230: `seal make` signs over an altered seal

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** One digit was changed in the house's copy of seal 1, and `seal make 2` named that file as its predecessor. The check then failed for a member with the true seal 1, and passed for one that was handed the altered file.

**Cause.** `seal/src/make.rs` checks the signature neither of the seal before nor of a seal that exists already.

**Fix.** Every seal that `make` loads must be signed with the maker's own certificate, with an operator's of which the host has a copy, or with one that `--signer` names. We rejected comparing the seal before with the ledger instead: whoever alters an older seal can link the later ones anew, and only a signature shows that.

**Cost.** A host that has no copy of the last signer's certificate needs `--signer` once.

**Test.** `a_seal_shows_whose_postings_a_restore_has_replaced_and_the_chain_goes_on_from_the_last_that_holds`.
