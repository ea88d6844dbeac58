# liveness-766: With thousands of revocations, a restart can choke a thin link to the witness

**Status:** Open. No fix was tried. `c7655730` has it too.

**Found by:** `a_witness_behind_a_thin_link_returns_despite_2000_revocations`, which failed once on a very busy machine.

**How it showed.** The policy had 2,000 revocations, the witness's link carried 10 Mbit/s, and every node restarted. With twelve such labs on one machine, each release took from 9 to over 40 s to be back to normal.
The witness's links kept ending with "the peer has stopped sending".

**Cause, inferred.** Every dial and every survey carries the whole policy, about 170 KB, and they are repeated while earlier ones are still under way. Peers could compare digests first.

**Test.** That test shows it only by chance, so there is no expected failure yet.
