# operations-633: Fixes of restores, audit notes, owners and certificates broke plain use

**Status:** Partly fixed.

**Found by:** Models acting as testers, on labs.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore by a member of a folder store's group, the nodes could not read old history | New directories got the folder's mode, but not its owner | If the owner cannot be set, they stay readable |
| With syncs of 300 ms, no machine could be replaced | Each attempt added its audit note again, and waited for that copy | A repeat adds none |
| Before rules 3, a new member's second account got `not_enabled` | The check of owners passed on its own query's refusal | Those rules go without the check |
| The rotation that the first warning asked for renewed nothing | It went by the other nodes' warnings, which begin ten days later | It allows for that |

`the_rotation_that_the_first_warning_asks_for_renews_the_certificate` covers the last. The others have no test yet. The testers' scripts failed before all four fixes, and pass with them.

## Open
None of these has a test yet.

- After such a restore, nodes outside the folder's group cannot upload until root gives them the directories. The status names the fault. A store that refuses a read is called damaged.
- `meridian batch` in a new directory still pays a lost decline after a restore with a new authority, or if `195606a9` reported it. It could read every authority's notes, and copy old ones.
- `accounts open --new-member` of `195606a9` cannot add a member at upgraded nodes, and old nodes refuse `new_members` over HTTP. The changelog has the step.
- With full disks and the operators' ration spent, retried blocks take each refill first, so a backup's audit note waits and the backup cannot start.
