# clients-810: With a cluster file from an earlier release, the commands paid a lost decline unasked

**Status:** Fixed.

**Found by:** Models acting as testers of [decision 740](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md). The model that fixed it found the second row by reading.

| How it showed | Cause |
|---|---|
| After a restore, `transfer` paid a lost decline without `--reconciled` | Only the member's file told of a loss, and an earlier release had written none there |
| The same, after a restore and then a recovery without loss, both by an earlier release | That recovery erased the loss from the nodes' files too |
| After a recovery without loss, a new file from `connect` asked for the word again | The file lacked `recoveries`, so the word for the ledger before did not count |

**Fix.** The commands ask a node for `lost_ledger` and `recoveries`, and store the answer for that ledger ID. Their own file can only add to it.
A file that a recovery has left without `remembers_losses` counts as following a loss.

**Tests.** `a_lost_decline_is_not_paid_with_the_cluster_files_of_an_earlier_release` and `a_new_cluster_file_needs_no_second_word_after_a_recovery_without_loss` fail on `4702c5b8`.
`a_recovery_without_loss_needs_no_word` guards the other side.

**Cost.** One read for each machine and ledger. It is made on every run if the user has no state directory, or before rules 8.
If an earlier release made the last recovery, members are asked once even if nothing was ever lost.
