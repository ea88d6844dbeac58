# clients-3: A client returned the final `Rejected`, and an earlier attempt of that call then settled

**Status:** Fixed. A client cannot know of an attempt that another process made, so the guide says to keep the ID.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
An attempt waited in a paused node. The next one got `forbidden`, because the debit account did not exist yet. The account was opened, the bank paid
under a new ID, and the paused node then settled the first attempt too.

## Cause
`forbidden` stands both for another member's account, which is permanent, and for one that does not exist, which is not. The clients took it as final
while an earlier attempt was unanswered.

## Fix
Each client remembers the IDs that have an attempt which got silence, a broken stream or `outcome_unknown`, or whose call was cancelled. It forgets an
ID once that is decided. The memory spans calls, because the bank's own resend would otherwise get a clean `Rejected`.

When such an ID gets `forbidden`, the client reads the debit account. If the read is forbidden too, the account is another member's for good, no
attempt can settle, and the answer stands. Otherwise the outcome is unknown. This covers batches and `meridian transfer`, which also warns of earlier
runs when it is given `--id`. The node's answer is unchanged.

## Tests
`forbidden_is_not_final_while_an_earlier_attempt_can_settle` in each client, further tests for a batch and for a cancelled call, and
`a_transfer_is_not_called_forbidden_while_an_earlier_attempt_can_settle` for the command. Without the fix they got `Rejected` or `forbidden`. The
reproduction now gets `Unknown`.

## Cost
One more read for a forbidden transfer that is in doubt, and a set entry for each unknown outcome until it is resolved. A transfer in doubt whose
debit account is never opened stays unknown in that client, until it is corrected under the same ID. Speed was not measured.

## Review
A second model found by reading, and showed in each client, that a concurrent call or a corrected debit account still got a final refusal. That is
[clients-14](clients-14-forbidden-beside-another-attempt.md), which is fixed.

## A restarted client, and a plain HTTP caller
They could not tell this refusal from a final one. It now has the reason `debit_not_open`, whose message and whose row in `proto/finality.txt` say that it is not final.
The outcome stays `forbidden`. A program that ignores the reason and pays under a new ID can still pay twice: [decision 350](../decisions/350-one-rule-says-which-replies-are-final.md) shows why no node can prevent that.
