# clients-814: `batch --dry-run` called a paid row a conflict, and `lookup` called a funding's ID unknown

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs of `4702c5b8`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A dry run with another member's certificate reported a paid row as `conflict`, and noted it as unpaid. After a restore, its own bank was told to leave it out | A forbidden lookup was taken for another transfer with that ID. That follows only if the row debits the caller's account | It reads the debit account, and reports `forbidden` as a real run does | `another_members_dry_run_does_not_call_a_paid_row_unpaid` |
| After a `conflict` with a funding, `lookup` said `unknown_transfer` | The Rust client gave one answer for both | It says `funding_id`, as HTTP does | `a_funding_and_a_transfer_cannot_share_an_id`, which had demanded the wrong reason |

**Cost.** A dry run makes one more read for each conflict.
