# replication-115: A power loss that left half a sector at the witness stopped the ledger until a recovery

**Status:** Fixed, [also during a grant](#a-second-copy). The wait stays if both copies are damaged.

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
If a site holds the grant when the power fails and the witness's log is damaged, the ledger still needed a recovery. Only the lost position could show that this site's disks are its newest.

## Why one copy cannot do
Site A holds the grant in both of these histories, and site B is cut off.

1. The power fails at T, and damages the witness's last write.
2. Site A settles more after T, and the witness stores that position in its last write. The power fails and damages that write, and site A starts on its disks of T.

All that can be read is the same. Resuming in the first therefore loses transfers in the second, which an intact witness would have prevented. A second copy of each position would tell them apart, at the price of a second fsync at the witness.

Site B cannot help even if it is in contact at the restart, since it was cut off from T on in both.

## A second copy
While a site holds the grant, the witness now adds each write's manifest to `log/node-state`, and fsyncs that before it reports the write as done. The two fsyncs follow each other, so a power loss damages at most one copy.
A start that finds the log's end damaged takes the copy, and has then lost nothing that it ever announced. No rule of replication changes: in the second history the witness has its position, and holds site A back.

The danger is a copy that is out of date, so it counts only if all of these hold:

| Condition | What it rules out |
|---|---|
| It is no older than the state in the same file | Later writes without a copy, after the grant's release, by a recovery or by an earlier release. Each of those rewrites that state first |
| Nothing shows a later write to have been completed | A file that has gone back |
| Some write of the log can be read | A log that is gone as a whole |

An earlier release reads only the file's first record, so the format is the same.

`a_lone_sites_ledger_resumes_after_a_power_loss_that_damages_the_witnesss_last_write` runs it on real processes. `during_a_grant_the_witness_keeps_its_last_position_through_damage_to_either_copy`
and `an_outdated_copy_of_the_witnesss_position_hides_no_loss` cover the store. With both copies damaged the proof above still holds, and `power_fails_during_a_grant_and_the_witness_loses_its_last_writes` is expected to fail.

It costs a second fsync for each of the witness's writes during a grant. By counting, a failover waits for one to three more, and a lone site that lacks a machine for one more in each commit. While both sites serve, nothing changes.
