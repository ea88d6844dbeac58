# ledger-187: A block without `block_revision` could act twice in one call

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside, by reading.

**How it showed.** Only in a test. The block was made, its answer was lost, and the member unblocked. The same call then blocked the account again.

**Cause.** The gateway guessed a revision, and raised it whenever the ledger called it stale. It could not tell its own lifted block from an older one.

**Fix.** It first logs revision 0, which changes nothing and shows the present one. It then names the next revision, and another only if that cannot have been made. If it may have been, the answer is `outcome_unknown`.

**Test.** `a_block_whose_answer_is_lost_does_not_block_again_after_an_unblock`.

**Cost.** An account's first block without a revision takes two rounds instead of one.
