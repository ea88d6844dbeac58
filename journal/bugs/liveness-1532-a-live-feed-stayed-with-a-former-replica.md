# liveness-1532: A live feed could stay with a replica that no longer answered

**Status:** Fixed.

**Found by:** a model's reading, in [1390](../reports/1390-breaking-the-third-stage-and-pushed-feeds.md). It was never seen on a cluster.

**Cause.** A tick first serves the waiting requests, and then chooses the nearest replicas. A replica's news that a feed is followed waits among the local messages, and the news that another replica now answers does not.
So the gateway cleared its tail, and then took the follower into it. That feed lagged with this node's replica, and would have stood still in that partition if the replica had moved away. No cursor was wrong.

**Fix.** The gateway reads a tail only while its view says that this node's replica answers. That holds in whatever order the news comes.

**Test.** `a_live_feed_is_not_served_from_a_replica_that_has_just_ceased_to_answer_here` gives the gateway the two in that order.

**Cost.** None.
