# clients-80: Two buffers of the new front escaped the member's budget

**Status:** Fixed. No release had it.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md), by reading.

## How it showed
A member opened 4,800 streams with no window for replies, and sent messages of 999 and 1,000 reads on each. A node grew by 870 MiB, against a budget of 256. With the earlier front it grew by 54.
A live feed over gRPC was likewise charged 24 KiB, whatever its pages had been.

## Cause
A stream may take two messages before their refusals come back. It encodes the first 1,000, and is then held back with the rest in a list that has room for 2,048. A refusal has no charge.
The gRPC service keeps the buffer of a response's longest message. The earlier front charged for that, and the new one did not.

## Fix
A stream of calls is charged for its list, and a response in pieces for twice its longest. The same member now makes the node grow by 230 MiB.

## Test
`refusals_that_wait_on_a_stream_count_against_its_members_budget` and `a_live_feed_is_charged_for_its_longest_page`.
