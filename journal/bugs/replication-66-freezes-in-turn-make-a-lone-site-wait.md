# replication-66: Freezes in turn make a lone site wait for the dead one

**Status:** Fixed if the witness's hypervisor has a generation counter. Otherwise no fix is possible. Nothing is lost, and the status gives the reason and the way out.

**Found by:** A model's review, in the simulator.

## How it shows
Site B is dead. a2, a3 and the witness freeze for 1.5 s, and a1 freezes as they wake. The ledger then waits for a machine of site B, or for `meridian recover`, although no process has ended.
With site B dead, ten seconds of random stalls of up to 1.8 s on every machine led there in 1 of 10 runs. A witness on a host that does not stall prevents it.

## Cause
Each process [has lost time](../decisions/147-a-process-that-has-lost-time-begins-again.md) against a peer, and begins again. Nobody has then rejoined, so [silence is no answer](../decisions/146-silence-is-no-answer.md).

## A possible fix
A witness that begins again on a peer's clock could remember that it had rejoined. But it would remember the same after a revert, so that [could lose transfers](../decisions/194-a-long-freeze-still-counts-as-a-crash.md).

## Why the wait stays
Site A serves alone at T in both of these histories.

1. Site B stays dead. a2, a3 and the witness freeze at T, and a1 freezes 1.5 s later. They wake in that order.
2. The same freezes happen, and a snapshot is taken of each frozen machine. They wake, site B returns, both sites settle a transfer, and site B dies again. The four machines are reverted, and wake as in the first history.

From then on the four have the same memory, disks and packets. Serving in the first history thus loses, in the second, a transfer that site B's disks still have.
Wall clocks can go back with a snapshot, so only a hypervisor's counter could tell them apart.
The ledger does take this risk when all four freeze together, because no machine then sees lost time.

## Fix with a generation counter
A witness that [watches the counter](../decisions/407-ask-the-hypervisor-about-clones.md) exits in the second history, and its next start waits for site B. So one that is still running is in the first, and may remember that it had rejoined.

That is safe because it has forgotten nothing. It is a witness that has run throughout, whose packets were late, and that one has always let a lone site resume after a power loss. Its position and the commits that it has heard of still hold back old disks.

We had meant to let no process with a counter begin again. That would drop every check on lost time on the word of a device that we have never tried. This way they all still begin again, and a counter that wrongly stays unchanged matters only if the whole site is reverted too.

## Tests
`only_site_and_a_witness_with_a_generation_counter_freeze_in_turn` has the same steps as `only_site_and_the_witness_freeze_in_turn`, which has no counter and is expected to fail.
`generation_counter_does_not_vouch_for_a_witness_that_has_restarted` demands the wait that guards transfers. No real hypervisor was tried.
