# security-2110: A relay believes a ledger that has moved

**Status:** Fixed.

**Found by:** A model that reviewed the design, and then tried it.

**How it showed.** After a planned move, a key that the new ledger had revoked still read a pacs.008 at a relay 45 s later.

**Cause.** The old, closed nodes still answered with their policy, and the relay counted any answer as news.

**Fix.** A node says whether its ledger has ended, and such an answer is no news. The relay then serves nobody until it has the new cluster file.

**Tests.** `test_a_relay_serves_nobody_on_the_word_of_a_ledger_that_has_moved`.

**Cost.** None.
