# 346 A ledger that follows a loss withdraws the permissions that a lost act could have ended

**Status:** Current.

## The problem
A restore or a recovery may lose any late act. Losing a member's opening frees its number for another member ([operations-135](../bugs/operations-135-a-resent-payment-reaches-another-bank.md)). Losing a cancellation revives an approval
([security-138](../bugs/security-138-a-loss-undoes-the-two-person-rule.md)).

## The options
These were argued, and only the last of each kind was built.

| What is withdrawn | Why not |
|---|---|
| Nothing, and each member gets a range of numbers | Existing numbers follow no ranges |
| Every debit, until its member has reconciled | It would cover lost blocks too. But no existing client could resume, and `Meridian-Ledger` already stops each member that sends it |
| Quotas are set to what is used, and proposals are cancelled | It destroys data that the backup holds |
| **Openings are paused, and proposals lose their approval** | |

| How a recovery does it | Why not |
|---|---|
| The command calls the API afterwards | Members are served first, and a recovery needs no certificate |
| The first leader logs a command | Another partition can act in an earlier epoch |
| The first entry after the cut gets a command as it is read | A replica whose checkpoint lies in the epochs that this entry skips would differ from the others |
| **Each partition does it as the epoch after the cut begins** | |

The cut's note says whether there was a loss. Cuts of earlier releases have none, so their logs replay as they did, and no new rules are needed.
