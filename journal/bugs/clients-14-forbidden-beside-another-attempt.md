# clients-14: `forbidden` still passed for final beside a concurrent call, or after the debit account was corrected

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
These are two gaps in the fix of [clients-3](clients-3-a-rejected-transfer-settles.md), in all three clients. They were found by reading.

- One call waited in a silent node, and a second call with the same ID got the final `Rejected`.
- An attempt had no answer. The bank changed the debit account, by mistake to another member's, and got `Rejected`. The first attempt could still settle.

## Cause
A client recorded an attempt only once it had given up on it. It recorded only the ID, and so read the latest transfer's debit account.

## Fix
A client counts each attempt from when it is sent until a node answers it, by ID and debit account. `forbidden` stands only if every debit account
that has an unanswered attempt is another member's.

## Tests
`forbidden_is_not_final_while_another_call_with_its_id_waits` and `forbidden_is_not_final_while_an_attempt_from_another_account_can_settle`, in each
client's spelling. All six failed without the fix.

## Cost
A map entry for each transfer in flight. Of two concurrent calls with one ID and a debit account that does not exist, the first to be answered has an
unknown outcome. Speed was not measured.
