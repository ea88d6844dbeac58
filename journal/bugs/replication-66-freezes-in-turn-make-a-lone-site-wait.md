# replication-66: Freezes in turn make a lone site wait for the dead one

**Status:** Open. Nothing is lost, and the status gives the reason and the way out.

**Found by:** A model's review, in the simulator.

## How it shows
Site B is dead. a2, a3 and the witness freeze for 1.5 s, and a1 freezes as they wake. The ledger then waits for a machine of site B, or for `meridian recover`, although no process has ended.
With site B dead, ten seconds of random stalls of up to 1.8 s on every machine led there in 1 of 10 runs. A witness on a host that does not stall prevents it.

## Cause
Each process [has lost time](../decisions/147-a-process-that-has-lost-time-begins-again.md) against a peer, and begins again. Nobody has then rejoined, so [silence is no answer](../decisions/146-silence-is-no-answer.md).

## A possible fix
A witness that begins again on a peer's clock could remember that it had rejoined. But it would remember the same after a revert, so that [could lose transfers](../decisions/194-a-long-freeze-still-counts-as-a-crash.md).

## Tests
`only_site_and_the_witness_freeze_in_turn` is expected to fail.
