# liveness-10: With six machines in a site and too little CPU, every call waits behind a queue of epochs until its deadline

**Status:** Open. It costs service, and no wrong answer was seen. The bug is older than this round's fixes.

## How it showed
In three runs of the promise check, thirteen nodes shared one machine with a load average of 150 to 350, and their event loops stalled for 100 to 200 ms at a time.
For up to two minutes, almost every read, lookup, statement and opening got `retry` at the deadline of 1.5 s, while the status reached `normal`. It ended when the traffic did.

Transfers seemed to be spared, but were not. In 50 seconds of one run, none of 30,977 first attempts got a decision. All 31,962 decisions were replays, at a median of 5.2 s after the first attempt.
In another run, 82 of 72,316 first attempts got one. A transfer stays in the log after its call has been refused, so a retry finds its decision. A retried read starts again with a new barrier.

## Cause
If no machine holds every partition, each epoch takes two hops between machines, and the epochs execute one after another. On starved machines an epoch therefore takes 100 ms or more, however little it holds.

The leaders' backpressure counts epochs, and not time (`epoch_due` and `admits_commands` in `node/src/replica/leader.rs`). The interval between epochs starts at 1 ms, doubles with every second unexecuted epoch,
and stops at 64 ms. Commands are held back only at 32 unexecuted epochs. So the leaders slow down to the pace of execution only once a dozen epochs are queued, and any steady trickle of calls keeps that queue full.
The simulator shows 12 to 20 queued epochs of about 110 ms each. A read waits for every epoch before its barrier's, and a transfer or an opening for its own too, so all miss the deadline.

With three machines in a site an epoch takes no hop, and the same starvation left at most 4 epochs queued.

## Fix
None yet. The one to try is to bound the queue by time: a leader logs no commands while its oldest unexecuted epoch committed more than about 200 ms ago, and at least two are unexecuted.
Epochs then become fewer and larger. Two things need care:
- The leader drops a batch that has waited for `resend_after`, which is 200 ms. A batch that is only held back should keep its place.
- The status should say when execution is so far behind that calls miss their deadline.

As a trial, `unexecuted_epochs` was lowered from 32 to 2, and the script below then passed 10 of 10 seeds. That is not the fix, because it would also limit the pipeline of a healthy cluster, and its cost was not measured.

## Tests
`twelve_starved_machines_answer_most_reads` is expected to fail. Each data node waits up to 200 ms for a core, again and again, and at least 20 of 40 reads must be answered.

| Run, with seeds 0 to 9 | Failed | Reads answered in those |
|---|---|---|
| As it is | 10 | 0 to 4 |
| With `--production-roles` | 7 | 0 to 8 |
| On eb8aab4, before this round's fixes | 9 | 0 to 7 |
| With `--machines 3` | 0 | |
| With `unexecuted_epochs` at 2 | 0 | |

The queue was measured only in the simulator, and eb8aab4 was not run on starved real processes.

## Cost
None, since nothing has changed.
