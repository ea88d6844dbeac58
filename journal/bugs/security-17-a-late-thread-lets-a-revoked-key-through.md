# security-17: A node that had saved a revocation could still read from the revoked key

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Found by reading. It was not run on processes.

## Cause
A link, and the fetch of a checkpoint, ended only when another thread shut the socket down, which could be after the node had confirmed the revocation. And a survey
checked a certificate before it waited for the answer, so a thief could hold its policy back until the command had succeeded.

## Fix
Every read and write of a peer's socket checks the policy. A survey drops the answers of certificates that are revoked by the time that it ends.

## Tests
`link::tests::a_socket_carries_nothing_after_a_revocation_although_nobody_has_shut_it_down_yet` and
`contact::tests::an_answer_that_was_held_back_until_its_key_was_revoked_is_not_believed` each failed without its check.

## Cost
One shared lock and one lookup for each system call on a link. Speed was not measured.

## Review
A second model read the links, the state transfers and the survey, and found no way round the guard.
