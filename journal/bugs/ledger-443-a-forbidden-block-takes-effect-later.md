# ledger-443: A block that was refused for good took effect later

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** A member blocked an account that was not open yet, and got `forbidden`, which is final. The account was opened, and a delayed attempt blocked it.

**Cause.** The ledger gave one result for another member's account and for a missing one.

**Fix.** A missing one now gets 404 `unknown_account`, which the clients know may change.

**Test.** The ledger's scenario of members' blocks, and its naive model, demand that result.

**Cost.** A program that expected 403 there gets 404.
