# liveness-10: With six machines in a site and too little CPU, every call waits behind a queue of epochs until its deadline

**Status:** Fixed. Only the simulator shows that: real processes were starved again only in the outside check, which has no rule for this.

**Found by:** The reviewing model who ran the promise check, on real processes.

## How it showed
In three runs of the promise check, thirteen nodes shared one machine with a load average of 150 to 350, and their event loops stalled for 100 to 200 ms at a time.
For up to two minutes, almost every read, lookup, statement and opening got `retry` at the deadline of 1.5 s, while the status reached `normal`. It ended when the traffic did.

Transfers seemed to be spared, but were not. In 50 seconds of one run, none of 30,977 first attempts got a decision. All 31,962 decisions were replays, at a median of 5.2 s after the first attempt.
In another run, 82 of 72,316 first attempts got one. A transfer stays in the log after its call has been refused, so a retry finds its decision. A retried read starts again with a new barrier.

## Cause
If no machine holds every partition, each epoch takes two hops between machines, and the epochs execute one after another. On starved machines an epoch therefore takes 100 ms or more, however little it holds.

The leaders' backpressure counted only epochs, and not time (`epoch_due` and `admits_commands` in `node/src/replica/leader.rs`). The interval between epochs starts at 1 ms, doubles with every second unexecuted epoch,
and stops at 64 ms. Commands are held back only at 32 unexecuted epochs. So the leaders slow down to the pace of execution only once a dozen epochs are queued, and any steady trickle of calls keeps that queue full.
The simulator shows 12 to 20 queued epochs of about 110 ms each. A read waits for every epoch before its barrier's, and a transfer or an opening for its own too, so all miss the deadline.

With three machines in a site an epoch takes no hop, and the same starvation left at most 4 epochs queued.

## Fix
Each replica measures how long its epochs take (`replica/pace.rs`). Once they average 25 ms, a leader starts no epoch for commands while two or more are queued that would together take 200 ms. It still puts
commands into an epoch that another leader has started. Openings, which a gateway may not send again, keep their place in the backlog until their call's deadline.

With only that, one of 36 runs decided just 18 of 40 transfers. The starved leaders took turns to lag, and each transfer of the leadership was a pause of 400 ms.
So a leader whose epochs are slow, but do finish, no longer hands over to a replica whose epochs are slow too.

A first version also counted the one epoch that a failover holds up, and made one failover in ten miss its limit of 190 ms. It now takes three slow epochs.

If an epoch that a leader logged has not been executed after 1.5 s, every node says `unavailable`, fails `/readyz`, and names that leader.

## Tests
- `twelve_starved_machines_answer_most_reads` failed in 17 of 20 runs before. It now passed 36 of 36.
- `twelve_starved_machines_decide_most_transfers_at_the_first_attempt` failed in 4 of 4 runs without the bound, and passed 36 of 36 with it.
- `epochs_that_outlast_their_calls_are_reported` checks the status, and failed without its rule. The unit test `openings_that_are_held_back_keep_their_place_until_their_calls_have_gone` checks the backlog.

## Cost
Two flags in each replica's status, within protocol version 12. Speed was not measured.

## Review
A second model starved only the leader in the simulator, with three and with six machines. Answers took as long with the bound as without it, and the leadership moved in the same cases.
With every disk at up to 700 ms, a gateway stayed ready. With twelve starved machines it was not ready for 45% of one run in three, although it answered 37 of 40 reads. Why was not traced.
Reading found that the new `unavailable` weakened a check in `recover`: see [liveness-14](liveness-14-recover-gave-up-a-slow-site.md).
