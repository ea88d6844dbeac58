# replication-110: Starting the witness empty, as the manual advised, lost acknowledged transfers in silence

**Status:** Partly fixed. Nothing is lost any more, but [a wait stays](#why-that-wait-stays).

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Site B was cut off, and site A settled a transfer alone. The witness died, and site A went back to disks from before the cut. The ledger waited for the witness, and the manual said that an empty one would do.
With an empty one it served as `normal`, and the same money was paid again.

## Cause
Only the witness's disk knew of the grant. An empty witness answered the poll like one that had given none, and one lost disk is no lost quorum.

## Fix
A witness that is empty or admits a loss completes no poll while a site has restarted that could have committed alone with it. The status asks for its own disk, or for `meridian recover`: see [decision 340](../decisions/340-after-a-full-stop-wait-for-whoever-may-know-more.md).

## Tests
`site_that_served_alone_goes_back_and_the_witness_starts_empty` loses the transfer without `Rule::WitnessRecord`. `power_fails_and_the_witnesss_disk_is_destroyed` and, on real processes,
`the_wait_for_the_witnesss_own_disk_ends_with_a_recovery` run the way out. The first reproduction waits, and names the reason.

## Cost
If the witness's disk is destroyed and a site restarts or freezes before the empty witness has rejoined, the ledger needs a recovery, and so a new ID.
At first a half-written sector cost the same: see [replication-115](replication-115-half-a-sector-at-the-witness-needed-a-recovery.md).

## Whether the other site can vouch
A model acting as a tester met this wait with site A running throughout, where 45a28ac3 had resumed by itself. Site A cannot help. It sees the same silence whether site B and the witness are down, or serve without it and then lose their disks.
So the wait stays, and the promise that service resumes by itself is weaker than it was: it now needs the witness's disk if a site has restarted.

## Why that wait stays
Site A runs throughout both of these histories, and hears nothing from site B or the witness between T and the restart.

1. Site B and the witness lose power at T. The witness's disk is destroyed. They start again.
2. Site A is cut off at T. Site B must take over, and settles a transfer. It and the witness lose power, and the witness's disk is destroyed. Site B starts on its disks of T.

Every disk, memory and packet is the same from the restart on, so a ledger that resumes in the first resumes in the second, where site B's newer disks may still exist. It would then spend money twice that mounting them would have saved.
Only a second store outside both sites could tell them apart. `site_restarts_and_the_witness_starts_empty` is the first history, and is expected to fail.

[`meridian vouch`](../decisions/1060-operators-vouch-for-the-disks.md) now ends that wait without a new ledger ID: `vouch_ends_the_wait_for_the_witnesss_lost_disk`.
