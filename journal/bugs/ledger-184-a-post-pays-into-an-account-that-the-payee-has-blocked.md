# ledger-184: A post paid into an account that the payee had blocked

**Status:** Fixed, from rules 5.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** A linked leg credited a second account of the payee, which blocked it. The post settled.

**Cause.** Only the first leg's partition knows the payee, so the others ignored every member's block.

**Fix.** The votes on a post with several legs name the payee, and the owner of each account that its member has blocked. The second pass compares them.

**Test.** `the_payees_block_of_any_legs_account_stops_a_post_and_no_other_members_does`, which has the old outcome by rules 4.

**Cost.** None.
