# liveness-1: One member's old retries on a cold disk stopped all old lookups at that node

**Status:** Fixed. It is also ledger-3.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A member resent 3,000 old transfers a second to a node whose disk could read 1,000. None was answered, nor was any other member's, until 58 s after it had stopped.

## Cause
The store read one record at a time, oldest first, and never dropped a lookup. Gateways resend every 200 ms and give up after 1.5 s, so every read served a
call that had gone. The replica's table of lookups then filled, and it dropped those of new transfers too.

## Fix
Lookups and scans wait in `store/src/read_queue.rs`, where the callers take turns, and one that has waited for 250 ms is answered `Expired`. The replica
neither answers that nor passes it on. Sixteen threads read old decisions. A caller may hold no more of a replica's table than is still free.
The first attempt had only the time limit, so the disk was shared in proportion to demand.

We read the other queues for the same mistake. A leader's backlog, the reads that wait for a barrier or an epoch, and the gateway's fair queue all expire their
work. A batch, or a backup's read, that is waiting ends with its request. Scans had the mistake, which is ledger-1.

## Tests
- Three in `read_queue.rs`, on a made-up clock, and `a_lookup_or_a_scan_that_has_waited_too_long_is_reported_and_not_made`. All failed with a plain queue.
- `one_members_flood_of_lookups_leaves_room_for_anothers` and `a_lookup_that_has_expired_is_neither_answered_nor_passed_on` each failed without its rule.
- The simulator's disk lets reads expire, in the script `expired_lookups_double_nothing` and whenever a random run slows a disk. 400 runs had 346 such lookups.
- The time limit is the event loop's argument, so no store test depends on a timing.
- `lookups_collapse.py` answered all 3,000 a second. With 10 ms a read it answered 1,352, and the other caller got all 150 old answers and all 150 new ones
  within a second. `old_retries_starve_others.py` refused none of the other bank's calls in what we read of either variant, and passed.

## Cost
A lookup's request names its caller, within protocol version 12. A node has 15 more threads. Speed was not measured.

## Review
A second model read the queue's turns and its expiry, and found no gap. The replica's table of lookups was not read again.
