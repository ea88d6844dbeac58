# replication-2032: rolled-back disks paid twice, past each defence

**Status:** Fixed by [the mark](../decisions/2031-a-mark-outside-the-disks.md), apart from what that file says escapes it.

**Found by:** Models that tested release 9 on real processes. The fault was known as [replication-2](replication-2-a-quorum-of-empty-disks.md).

## How it showed
Every machine started on an earlier copy of its disk, and money that had been paid was paid again under the same ledger ID:

| Defence | How it was passed |
|---|---|
| None was set up | The ledger resumed after a second |
| A Python or Java follower | After a silent outage it slept for up to 15 s between attempts, and missed the second |
| A Rust follower | One silent node held it for 3 s |
| A standby | Its empty machines started first, copied the rolled-back ledger, and confirmed it |
| The wait for absent learners | Two operators vouched for the old disks, and nothing told them or the audit log of the risk |

`meridian recover` also said that nothing could be lost when only the witness's disk had gone back, and the new ledger lacked 20 of 40 transfers.

## Cause
The ledger resumed unless evidence of a loss arrived within one second. Silence counted as a word that all was well.

## Fix
It now waits until it has such a word. Disks that are behind the mark wait for the newest ones, and no vouch overrides that. A vouch without any evidence says, to the operators and in the audit log, that a loss cannot be ruled out.
A machine of the standby without a cut is no word, and is given no cut until one that has a cut has reported. `recover` needs the same word, and relies on a lone site's witness only if that has not restarted.

The followers' pauses were left as they are, because nothing is a race any more.

## Test
`testing/sim/src/scripts/marks.rs`, `empty_site_of_the_standby_does_not_end_the_wait`, and `crates/meridian/tests/processes/marks.rs`.

## Cost
See [the decision](../decisions/2031-a-mark-outside-the-disks.md#what-it-costs).
