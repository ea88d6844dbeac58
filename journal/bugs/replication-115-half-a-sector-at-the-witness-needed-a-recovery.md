# replication-115: A power loss that left half a sector at the witness stopped the ledger until a recovery

**Status:** Partly fixed. The wait is needed if a site holds the grant, and [remains without need in two cases](replication-424-half-a-sector-still-needs-a-recovery.md).

**Found by:** A model that tested 8eb05ddc from outside.

## How it showed
Both sites served, and everything lost power. The witness's last log sector was half written. The ledger waited for "the witness's own disk", which was the one mounted.

## Cause
The fix of [replication-110](replication-110-an-empty-witness-ends-a-wait-that-guards-transfers.md) took any lost write for a lost record of grants. But `log/node-state` has every grant that the witness has announced.
The tests missed it, because their operators mounted a disk or recovered whenever the status asked.

## Fix
A witness that admits a loss reports the number of its next grant. The poll goes on if the newest log has closed the one before, or there was none. Nothing that a site has committed alone can then be missing.
The number travels in `closing`, which the witness did not use. An earlier release sends 0 there, which keeps the wait.
A witness that has lost both its log's end and `log/node-state` cannot vouch for its grant, so it starts empty.

The simulator's operator acts only if it sees for itself that a site has not rejoined, and that the witness is empty or has given a grant. The black-box operator acts only after it has interrupted two machines of a site.

## Tests
`power_fails_and_the_witness_loses_its_last_writes`, and the same after a closed grant. `site_that_served_alone_goes_back_and_the_witness_loses_its_last_writes` shows that the wait stays where it guards a transfer.
`a_log_without_entries_never_passes_an_earlier_grant_for_its_last` covers the store.

## Cost
If a site holds the grant when the power fails and the witness's log is damaged, the ledger still needs a recovery. Only the lost position could show that this site's disks are its newest.

## Why that wait stays
Site A holds the grant in both of these histories, and site B is cut off.

1. The power fails at T, and damages the witness's last write.
2. Site A settles more after T, and the witness stores that position in its last write. The power fails and damages that write, and site A starts on its disks of T.

All that can be read is the same. Resuming in the first therefore loses transfers in the second, which an intact witness would have prevented. A second copy of each position would tell them apart, at the price of a second fsync at the witness. We did not build that.

Site B cannot help even if it is in contact at the restart, since it was cut off from T on in both. `power_fails_during_a_grant_and_the_witness_loses_its_last_writes` is expected to fail.
