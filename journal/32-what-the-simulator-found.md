# 32 What the simulator found

## In the system
None of these gave a wrong answer. All were in replication; it has found nothing in the ledger or the gateway.

| Found by | What happened | Cause | Now |
|---|---|---|---|
| `two_voters_and_the_witness_restart`, 8 of 16 seeds | After a power loss, the only site waited for ever for nodes that no longer voted | A commit index went to disk only with the next entry, so an idle partition never stored that its change of voters had ended | That commit is synced at once |
| Random faults, 2 of 3,000 seeds | Two replicas handed the lead back and forth every 3 ms, 29,000 times | Each had failed to read the entry that a follower needed, and its cure was to let the other lead | The follower gets a checkpoint |
| Random overrides, 3 of 3,000 seeds | The ledger stopped on an assertion in a channel | The override cut two partitions' logs at points that did not fit together. We had suspected it | Such an override is refused |
| Random overrides, 1 of 3,000 seeds | The leaders never spread out again | An epoch's opening that committed during an override was in the log's facts and not in the replica's | A declaration starts the facts afresh; `witness_is_declared_lost_as_an_epoch_opens` |

The first is one that only a quiet partition shows. A test under heavy load would have hidden it.

## In the simulator
Each of these failed a run in which the system was right. We changed a check only after finding the cause in the trace.

- **"A retry of a stored outcome writes nothing"** was wrong four times, each time by blaming the storm for something
  else. Our first guess, late packets, was not among them. The causes were a transfer that no client had ever managed
  to send; a bare acknowledgement between partitions, after a handover; a slow lookup from before the storm; and work
  that a follower had been sent by mistake, and logged when it came to lead. The check now counts claims and
  reservations, and begins once all of these have drained. It still catches a planted bug in 133 of 200 runs.
- **"One leader a term"** does not hold across an override: the survivors cannot know a term that only the lost nodes
  saw. The audit forgets the lost nodes' terms.
- **P1's record at the witness** is replaced by an override a few milliseconds before the leaders hear of it. The
  overruled grant now counts until the lost machines run again.
- **The test that a seed replays** failed with two identical runs. The logging library remembers, for all threads, that
  one thread does not want a line.

## The soak
Seeds 0 to 99,999, at commit `d85c733`, took 5 min 22 s on 24 threads of a busy machine. They covered 117 simulated
hours, 2.0 million crashes, 971,000 elections, 152,000 grants, 304,000 copied checkpoints, 292,000 old or empty disks and
11,285 overrides. No promise was broken and no run was stuck. Two runs failed (46,528 and 96,815), both by the last
mistake in the storm's check, and both pass with the corrected one.
