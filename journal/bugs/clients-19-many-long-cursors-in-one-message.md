# clients-19: Many long cursors together could break a client's stream

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of clients-16, and then against scripted nodes: 140 feed calls with cursors of 5,000 characters went out as one message of 700 KB. It was not run against a real node.

## Cause
All three clients put up to 1,000 small calls into a message, and counted every feed call as small. A cursor is about that long with the greatest number of partitions, and a node ends a stream whose
message exceeds 512 KiB.

## Fix
A feed call whose cursor has more than 300 characters ends its message, as a batch of transfers does.

## Tests
Each client has `long_cursors_do_not_share_a_message`, in its own spelling. All three failed without the fix.

## Cost
More messages for the feeds of a ledger with many partitions. Speed was not measured.
