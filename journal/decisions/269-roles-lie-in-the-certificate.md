# 269 Roles lie in the certificate

**Status:** Current.

## The problem
The key of a backup job or a wall display could move any money.

| Option | Verdict |
|---|---|
| Roles in the ledger | Revoking and draining must work without a quorum, and at the witness |
| Roles in the policy | Whoever may change the policy could give themselves `treasury` |
| **In the certificate's organisational unit** | Chosen. Only the offline key gives a role, and `openssl x509 -subject` shows it |

Only the last was built. A certificate without that field has every role, so existing ones keep working. A word that a node does not know allows nothing.

Every role includes `viewer`: a backup holds every balance anyway, and most commands begin by reading the status or the policy. The API checks the role, by
[the table of calls](208-one-table-of-calls.md). The core still knows one `Caller::Operator`, so a member's call carries nothing more.

Two things were easy to miss. A rotation would have issued a certificate with every role, so it copies the earlier ones' roles, and asks if they differ.
And a viewer's key could have signed a forged backup, so a colleague's signature counts only with the role `backup`.
