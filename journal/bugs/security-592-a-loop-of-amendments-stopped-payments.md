# security-592: A loop of small changes to the policy stopped every member's payments

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
With 1,000 rate limits set, one operator changed one of them 300 times a second. On a busy machine, most of another member's transfers then got `no_quorum`.

## Cause
Each change makes every node send the whole policy to every other, and its replication thread encodes and merges each copy. Nothing paced that.

## Fix
After a change, that certificate's next one at the node waits in proportion to the policy's length: half a second for 1,000 entries, and at most a second.
No operator waits for another, so a flood does not delay its author's revocation. Sending only the change would need a new protocol.

## Tests
`one_operators_changes_to_a_long_policy_are_paced` failed without the fix.

## Cost
Setting 1,000 limits one by one takes about four minutes. One request can set them all.
