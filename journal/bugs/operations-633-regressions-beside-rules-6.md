# operations-633: Fixes of restores, audit notes, owners and certificates broke plain use

**Status:** Fixed.

**Found by:** Models acting as testers, on labs.

| How it showed | Cause | Fix |
|---|---|---|
| After a restore by a member of a folder store's group, the nodes could not read old history | New directories got the folder's mode, but not its owner | If the owner cannot be set, they stay readable |
| With syncs of 300 ms, no machine could be replaced | Each attempt added its audit note again, and waited for that copy | A repeat adds none |
| Before rules 3, a new member's second account got `not_enabled` | The check of owners passed on its own query's refusal | Those rules go without the check |
| The rotation that the first warning asked for renewed nothing | It went by the other nodes' warnings, which begin ten days later | It allows for that |

`the_rotation_that_the_first_warning_asks_for_renews_the_certificate` covers the last. `the_nodes_read_and_upload_after_a_restore_by_another_user` covers the first,
and `a_new_member_gets_a_second_account_under_rules_that_keep_no_list_of_them` the third. The second has `the_repeats_of_a_change_of_machines_add_no_copy_of_its_note`. The testers' scripts failed before all four fixes, and pass with them.

Uploads after such a restore are [operations-741](operations-741-a-restore-by-another-user-stopped-uploads.md). A lost decline after a new authority, or one that `195606a9` reported, is ended by
[decision 740](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md), with the test `a_lost_decline_is_not_paid_under_a_new_authority_whatever_the_user_says`.

`accounts open --new-member` of `195606a9` cannot add a member at upgraded nodes. No node can mend that: the old command sends the same bytes with and without its option, and the same as any program that has mistyped an owner.
Nor can we change the old nodes, which refuse `new_members` over HTTP. The new command works at both, and the changelog has that step.

Retried blocks that kept a backup from starting on full disks are [operations-722](operations-722-other-notes-hold-up-a-backup.md).
