# liveness-268: A clock past the certificates' expiry cut its node off

**Status:** Fixed for the links that a node has.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** With site B dead, the witness's clock jumped two years ahead, and the ledger stopped.

**Cause.** The node closed every link whose certificate had expired by its own clock.

**Fix.** If the clock has jumped past the node's own expiry too, a link stays until its time is up by the monotonic clock. If that wall clock is right, the peers close the link. **Still open:** new handshakes go by the wall clock, so such a node cannot connect again, and the status does not name its clock.

**Test.** `a_clock_that_jumps_past_the_nodes_own_expiry_closes_no_link_before_its_time`. Nothing tests the open part.

**Cost.** None.
