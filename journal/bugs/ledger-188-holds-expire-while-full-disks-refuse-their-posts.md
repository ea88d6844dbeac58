# ledger-188: Holds expired while full disks refused their posts

**Status:** Fixed.

**Found by:** a model that tested 45a28ac3 from outside, by reading.

**How it showed.** In the simulator a post got `disk_full`, while the leaders went on ending overdue holds.

**Cause.** The gateway refused every step within the reserve of disk.

**Fix.** Posts and voids pass. Each open hold ends once in any case, and no new one is opened.

**Test.** The script `hold_is_posted_or_voided_although_the_disks_are_full`.

**Cost.** A post writes a few more records into the reserve than an expiry would.
