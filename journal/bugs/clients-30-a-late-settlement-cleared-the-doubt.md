# clients-30: Python returned `Rejected` for a transfer that an earlier attempt of the same call had settled

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading, and shown with a scripted node. A call's first attempt has no answer, and its second gets `forbidden`, because the debit account does not exist yet.
The account is opened, and the first attempt settles. If the client reads both replies before the call wakes up, as it does after a pause of its event loop, it returns `Rejected`.
A bank that then pays under a new ID pays twice. This is a gap in the fix of [clients-3](clients-3-a-rejected-transfer-settles.md).

## Cause
The first reply became the call's answer. The second was thrown away, but it still cleared the record of unanswered attempts, so nothing was left to doubt.

## Fix
A reply that arrives after the call has its answer leaves its attempt in doubt, and the outcome is `Unknown`. The Rust client already behaved so. The Java client forgets a call's
attempts before it reads the next reply, which [clients-31](clients-31-a-callers-thread-changed-the-links.md) has made certain.

## Tests
`test_forbidden_is_not_final_if_an_earlier_attempts_settlement_arrives_with_it` failed without the fix, both for a transfer and for a batch. It was not tried on real nodes.

## Cost
If both attempts get `forbidden` in the same instant, the outcome is now unknown, as it already was if the second reply came a moment later.

## Review
A second model read the three clients. The fix leaks nothing new: a decided outcome clears the ID's doubts before the second reply is dropped, and after `forbidden` the doubt stays until the ID is decided,
as that of any unanswered attempt does. Rust and Java do not have the bug. In all three, one call can still get `Rejected` while another call with the same ID gets `Settled`, so a member must heed every call's outcome.
