# replication-66: Freezes in turn make a lone site wait for the dead one

**Status:** Fixed on bare metal and with a generation counter, by [decision 1062](../decisions/1062-a-freeze-is-no-crash-where-no-revert-is-possible.md). Elsewhere the wait cannot be avoided, and [a vouch](../decisions/1060-operators-vouch-for-the-disks.md) ends it. The rest of this file is from before that, and its expected failure is now an ordinary script.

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

## A generation counter does not help
We [let a witness that watches the counter](../experiments/lost-histories/README.md) remember that it had rejoined. That ended the wait, also on real processes with a file in the device's place, and we argued that it was safe.

A model acting as a tester then lost transfers with it, in 3 of 3 runs. The counter shows that the witness has forgotten nothing, but not that it has *missed* nothing. While it was frozen, site A served on by contact with site B.
Both sites then crashed, and site A started on disks from before the freeze, and served at once. Without the change it waits for site B, so we undid it. Not beginning again at all would do the same.

Left to try is the exception only while the site's replicas are the very processes that the witness knew, and have counters too.

## Tests
`only_site_and_the_witness_freeze_in_turn` is expected to fail.
`site_goes_back_to_before_the_witness_froze` follows the tester's steps, and guards against that mistake. The simulator has no generation counter, so a fix that reads one must give it to this script's witness.
