# 333 A review of faster payments, live feeds and the API

Model-reviewed, by a model that wrote none of the code. It read the changes to payments, the API and `framing` from `229cab29` to `febd756c`.

**It found no wrong answer, no lost or doubled posting and no panic.** It found two faults in how the API sets costly callers aside, and both are fixed:
[clients-93](../bugs/clients-93-one-large-message-set-a-member-aside-for-good.md) and [clients-94](../bugs/clients-94-a-connection-could-step-aside-for-ever.md).

## What was run
- The simulator, changed so that nearly every feed read of its random runs is a live one. All 800 runs passed (`--payments --from 700000`).
  The last 600 had 13,914 pages, 3,696 fetched checkpoints and 138 recoveries, of which 11 gave up commits.
- With that build, four scripts about stale replicas, stable feeds and a cursor from a discarded history, with seeds 100 to 115. All passed.
- The tests of the API and of `framing`. A new one sends 999 good transfers and then each of seven flawed endings, and no transfer starts.

## What held, by reading
| Lead | Why it holds |
|---|---|
| The hand-written codecs differ from the derived ones | The fields, their order and their bounds are the same, and rare variants still go through serde. The one check value that changed its meaning, in the dedup window, is not stored |
| A hold that is sent unasked lets a step be refused on stale knowledge | Only decisions are sent. A refusal for a missing step still needs an answer from after a barrier |
| A lookup gets such a hold, and skips its barrier | Only a request without an epoch is watched, and a lookup always has one |
| A batch of records is split inside a record, or beyond its end | An epoch's end is noted between epochs, and the oldest waiting batch always reaches the stable end |
| A live cursor is ahead of another replica's stable part | That replica serves it the old way, and waits |
| A repeated ID in an independent batch | It waits for the one before it, also across parts. After `forbidden` it is now tried itself, where it used to be forbidden with the first if it had the same debit |
| A wake-up is lost for a queue that is set aside | A helper rests only when no queue waits, which it tests under the lock |
| Handshakes take the log's files | The extra ones are bounded by the spare connections at each accept |
| Streams that were answered early hold memory | There are at most 16 for a connection, and their data is dropped |
| `verify` takes evidence from a restarted node | `begin` is refused. After the command's timeout it no longer sends `begin`, and the node's first answer then ends it as incomplete |
| `POST /v1/backup/finished` | It needs the backup role, is sent only once the backup is saved, and cannot fail the backup |

## Left as it is
- A caller that is set aside runs one job for each round of all callers, and not a time slice. On a saturated node, a member with many small connections may notice that. It was not measured.
- If a node restarts after `verify`'s timeout and its first answer is lost, it can still give evidence. That matters only if it was migrated too.

## Tests that were changed
`an_independent_payroll_runs_all_at_once_but_for_a_repeated_id` and the test of earned handshakes are as strict as before.
`helpers_run_jobs_only_while_there_is_a_backlog` now gives each job its own caller, so it no longer shows that one caller's backlog gets several threads.

## Not covered
Nothing ran on a cluster of real processes. The codecs' own differential tests were read, and not run. The generated OpenAPI document was not read.
