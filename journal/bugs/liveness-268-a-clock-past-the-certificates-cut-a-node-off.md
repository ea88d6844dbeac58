# liveness-268: A clock past the certificates' expiry cut its node off

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** With site B dead, the witness's clock jumped two years ahead, and the ledger stopped.

**Cause.** The node closed every link whose certificate had expired by its own clock.

**Fix.** While its wall clock is outside its own certificate's validity, a node judges its peers' certificates by the last time that was inside, carried on by the monotonic clock.
That holds for open links and for handshakes, and in both directions. If the wall clock is right, the peers refuse the node. The status names the clock.
A node does not start with such a clock, and says that its certificate is not valid.

**Test.** `a_clock_that_jumps_out_of_the_nodes_own_validity_closes_no_link_and_prevents_none`.

**Cost.** None.
