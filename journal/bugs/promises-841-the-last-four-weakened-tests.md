# promises-841: Four tests were still weaker than before a failing run

**Status:** Fixed, except as the last section says. It continues [promises-702](promises-702-the-remaining-weakened-tests.md).

**Found by:** Models, by reading the history of the tests.

| Test | What it had lost | Now |
|---|---|---|
| `holds_that_expire_at_one_instant_are_all_released` | Granting the holds could fall over 6 s behind. The drill called that a missed limit, which CI tolerates | It fails the test again. Four runs met the limit at a load of 50 on 32 cores, two of them on one shared core. A starved machine [once missed it](operations-554-the-drill-of-expiries-needed-a-quiet-machine.md) |
| The faulty disk's audit | It had 120 s for each 200,000 transfers | It has 120 s for all. It no longer copies the whole list after each batch, and resent 1.2 million in 62 s after a power cut, at the same load |
| A stopped batch under one read a second | It had 25 later rows, and not 1,000 | `a_full_part_after_a_stop_is_not_called_possibly_paid_although_its_lookups_time_out` has the old file, limit and timeout. With those, `45a28ac3` calls all 1,000 possibly paid. The test with 25 stays |
| `few_lost_commits_are_named_although_their_node_has_long_run_on_another_disk`, and three beside it | The test said which sources contradict the node | The fake disks keep the applied payloads, and a fetch compares them. So the node must really have applied the lost one |

While `Books.settle` returned a time, one unanswered attempt could also end the wait for a failed fsync in `test_disk_errors.py`. It returns nothing again.

## Not restored
- The batch's limit is raised after 30 s. The command used to give up after its 20 s, and now looks up every row for as long as some are answered. The old case, unchanged, passed once on `4702c5b8`, but took 17 minutes.
- The lost commit is still not found by the logs alone, as its test first demanded. [No bounded record can do that](promises-2-a-node-with-lost-commits-waited-silently.md#pins-and-check-values).
  The store's own comparison is covered on real processes, by `a_node_is_named_if_only_its_archive_shows_the_lost_transfer`.
