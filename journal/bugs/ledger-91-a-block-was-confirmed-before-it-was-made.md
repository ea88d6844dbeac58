# ledger-91: A member's block was confirmed before it was made

**Status:** Fixed. It was a wrong answer.

**Found by:** The simulator, at seed 3852 of `9e6ae786`.

**How it showed.** A block that named no revision was answered as made, at revision 3, while the account was open at revision 2.

**Cause.** The gateway had logged revision 1 twice. The first made it, another call lifted it, and the second was stale, so the gateway went on to revision 3. A replica that was behind then reported
the first as made, and the gateway took that for the third.

**Fix.** Each result names the revision that was tried, and the gateway ignores any other.

**Test.** `a_late_report_of_a_lifted_block_does_not_pass_for_the_new_one`.
