# 1930 A second reading of the changed tests and the rewritten manual

A model that wrote none of the changes compared the tests and the manual of `681575ca` with those of `c19ef49c`. It found no weaker promise. The table says what the changed tests no longer cover.
That is by reading, unless a run is named. Its own changes to the tests are below, and it did not have them reread.

## Site B won a cut
`an_old_cluster_file_cannot_create_a_second_ledger_beside_the_one_that_serves` failed once on a busy machine. **Our first guess, [an eviction](../bugs/operations-525-tests-assumed-who-wins-a-cut.md), was wrong:** that test already turned evictions off.
Site A is only preferred. If it stalls as the link is cut, the witness rightly chooses site B. With site A paused for 400 ms at the cut, site B won in 10 of 10 tests. That this caused the one failure is likely, and not proved.

Those ten tests now share `cut_the_link`, which heals the link and cuts it again if site B has won. All passed, with that pause and without it. What follows the cut is unchanged.
The drill `recover` first cuts site B from the witness instead, and heals that link once site A serves alone. It was not run with a pause. The Python tests and the Go checker accept either winner, or cut the witness's link first.

## The tests

| Change | Verdict |
|---|---|
| `drill rejoin` with feeds follows them during the backlog | Rightly different. The readers always caught up before the timed part, whose limits are the same, and the backlog now has real payments. **But no drill now has 140 banks ten minutes behind at once,** which the old one failed. That limit is in [the bug's file](../bugs/liveness-1413-a-rejoin-with-payments-did-not-finish.md) and in the manual |
| `a_dead_node_can_be_revoked_through_a_far_witness` waits for the long round trip to be measured | As strict for a witness that is far. It no longer covers the first moments of a sudden delay, in which a refusal is right |
| `drill recover --disaster site-and-witness` | **It was too lax.** It accepted a loss of any age. That must now begin no earlier than the standby's cut for which the drill has waited. The check failed when that time was moved by 30 s |
| Six plants are `unwitnessed` | Their scripts still run with the rule in the simulator's own tests, and so do their random runs |
| The plant `changes_of_voters_overlap` has a new script | It shows a broken rule and no harm, as [its file](../bugs/promises-1181-four-plants-escape-their-scripts.md) says |
| The test of security-463 passes the backup's recoveries in by itself | Alone it would not notice a restore that left them out. `a_backup_carries_the_recoveries_of_its_ledger` does, on real processes |
| The Go checker takes a promotion's exact time | Stricter. It also demands that the members are told no later one |
| The frozen answers' comparison skips the standby's fields and the stamp of the two-person rule | No earlier sample has those fields, but a migration of version 9's could have changed them unnoticed. They are now skipped only for a new ledger |
| The test of operations-1910 is no longer expected to fail | Stricter. It has the same steps, and demands the refusal |
| The Go checker fails a run whose feeds were never read, and then lists no missing posting | As strict |
| One plant about machines on trial now also removes a second defence | Its script catches the loss of both, and not of the first alone |

## The manual

| Finding | Now |
|---|---|
| Four fixed bugs were still listed as open | Removed |
| Nothing described `awaited_followers` but its row, or that a cursor stops a recovered ledger | In the promises, the fault model, the design, the runbook and the changelog |
| The runbook said that *only* the admin host or a later backup makes a restore announce a loss | It names the object stores too |
| Two remedies lacked their conditions: emptying a disk that is too old to compare, and `--reconciled` | Copy the disk first, and take steps 2 and 3 first |
| The README lacked a restore that hides a loss or takes an older backup, and a false backup | Added |
| The changelog lacked the audit log's nine new actions, which an earlier Rust client cannot read, and a restore's new refusal | Added |

No path, field, command, option, metric, alert or variable of `aa855f65` has gone, by a comparison of the two API definitions, both programs' help and the documents. The remedies among the known issues were compared with their bugs' files or the runbook, and not run.
