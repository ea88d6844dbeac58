# clients-2068: A part of a payment is reported as `ACSC`

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** A payee on the ledger's own API posted 0.01 of a pacs.008 for 100.00. The payer was told `ACSC`.

**Cause.** Every settled post had that status.

**Fix.** A partial post of a hold with a pacs.008 is reported as `ACWC` with `AM09`, in answers and in both inboxes. Forbidding it would have been a new rule of the ledger.

**Test.** `check_a_partial_post` in `testing/e2e/test_iso20022_matching.py`, which fails on release 9.

**Cost.** Hubs must know one more final status. The inbox looks a payment up if its message has been erased, or has another amount than the post.
