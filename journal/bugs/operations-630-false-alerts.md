# operations-630: Alerts were silenced, or fired without cause

**Status:** Fixed.

**Found by:** A model acting as a tester, with a real Prometheus beside a lab.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One clock was a day ahead during a `verify`. For a day, no later verdict raised or ended an alert | The latest verdict was chosen by the clock of the node that noted it | A duty's time is at most the ledger's time of its entry | `neither_a_fast_clock_nor_a_late_note_hides_the_latest_verdict` |
| A check of an older copy ended the alert about a damaged newest backup | `backup check` knew that the copy was outdated, and still reported it | It reports no such verdict | `the_metrics_show_a_failed_backup_check_until_one_passes` |
| A check of a damaged older copy raised that alert | Only a sound copy was dated | Any intact snapshot under the signed manifest dates it | `a_damaged_older_copy_raises_no_alert_about_the_newest_backup` |
| `MeridianFlapping` fired after one failover | A node that starts empty reports grant 0, and `changes` counted the fall and the rise | Both are subtracted | `a node that starts empty after one failover is no flapping` |
| A full object store stopped all uploads, and nothing said so | Only a read of its label judged a store | The status and the metric also count the latest upload | `a_full_store_is_reported_until_it_takes_an_object` |

The first four tests failed without their fixes. The fifth calls a new function, so only the tester's script was seen to fail. Ordering by the entry's number was suggested, but a cut-off node logs its old note late, which would then end a newer alert.

## Left as it is
- A check on a host that lacks the signer's certificate raises the alert. A forgery looks the same, so silence would be worse.
- So does a copy whose manifest, or every snapshot, is damaged. Nothing shows that it is not the newest.
- `verify --old-records none` ends `MeridianVerifyFailed`, because it is the only verification that a large ledger can have. A lost object has its own alert.
