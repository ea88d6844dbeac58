# liveness-208: A node whose reads hung stayed ready, and refused transfers

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
For as long as a1's reads hung, it refused every old replay, and in the end all of that member's new transfers. The status showed nothing.

## Cause
The thread that read was also the one that expired lookups.

## Fix
A second thread keeps the deadline. Once a round has taken 250 ms, it hands back that round and the queue, so the lookups go to another replica, and the status names the disk.
A repair or a backfill also asks a peer last for a minute after it has let a request time out.

## Test
`lookups_expire_while_a_read_hangs_and_each_is_answered_once` and `a_peer_that_has_let_a_request_time_out_is_asked_last`.

## Cost
One more thread, which wakes 20 times a second, and a lock for each round.
