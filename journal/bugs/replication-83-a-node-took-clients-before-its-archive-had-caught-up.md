# replication-83: A returning node took its clients back before its archive had caught up

**Status:** Fixed. No answer was wrong.

**Found by:** A model, by reading, after a small `drill rejoin` was slow for 1.8 s just as the site caught up. That run's machine was too busy to prove the cause.

## Cause
Replay could run 32 MiB a partition ahead of the archive. But no ID counts as new while the archive is further behind than the dedup window, which is about 6 MB.

## Fix
While its node sends clients elsewhere, a replica runs at most 3 MiB ahead. So it counts as caught up only once its archive nearly is.

## Tests
`returning_node_sends_its_clients_elsewhere_until_its_archive_has_caught_up` fails with the usual bound. A first fix applied only 16 epochs or more behind the receipts,
which a replica that replays faster than it is sent entries never is. The script's first drafts failed with any fix, because the whole backlog fitted between the node's two stages.
