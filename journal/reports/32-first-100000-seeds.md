# 32 The first 100,000 simulator seeds

**Status:** A report on commit `d85c733`. It mentions the override (`declare-lost`), which [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted.

- The simulator found one bug that broke a promise to a client: after an override, an ID could be decided twice.
- Its first 100,000 seeds covered 117 simulated hours and 2.0 million crashes, and broke no promise.
- The entry also records where the simulator's own checks were wrong, and one check that we wrongly loosened.

## In the system
Six bugs in replication, which [18](18-six-replication-bugs-found-by-simulation.md) tells of. The first showed only on an idle
partition, so a test under heavy load would have hidden it. And one in the node, the only one that broke a promise to a client:

**An ID was decided twice after an override** (1 of 4,000 runs that all ended in one). A claim carries the position up to
which the archive was searched for its ID. An override gave up the end of that archive, and the survivors wrote other
records in its place, among them the decision of the same transfer, sent again. Then the old claim arrived, most of a
second late, and the home took its word that the ID was free. Replication's packets and the channels were fenced
against an override; claims and answers were not. Now they carry the number of overrides that their sender knew of, and
any other is dropped. `claim_from_a_history_that_was_given_up_arrives_late` failed in 12 of 12 runs before that.

The 100,000 seeds below had passed this by: only 600 of them gave up commits. Rare paths need soaks of their own.

## In the simulator
Each of these failed a run in which the system was right. We changed a check only after finding the cause in the trace.

- **"A retry of a stored outcome writes nothing"** was wrong four times, each time by blaming the storm for something
  else. Our first guess, late packets, was not among them. The causes were a transfer that no client had ever managed
  to send; a bare acknowledgement between partitions, after a handover; a slow lookup from before the storm; and work
  that a follower had been sent by mistake, and logged when it came to lead. The check now counts claims and
  reservations, and begins once all of these have drained. It still catches a planted bug in 133 of 200 runs.
- **"One leader a term"** does not hold across an override: the survivors cannot know a term that only the lost nodes
  saw. The audit forgets the lost nodes' terms.
- **The test that a seed replays** failed with two identical runs. The logging library remembers, for all threads, that
  one thread does not want a line.

**One that we got wrong.** When an override released a grant that a leader was still using, we judged P1's check too
strict, since no data was at risk, and let the overruled grant count for a while. But the promise names the witness's
record, and the system could keep it. The system was fixed, and the check is as strict as it was.

## The soak
Seeds 0 to 99,999, at commit `d85c733`, took 5 min 22 s on 24 threads of a busy machine. They covered 117 simulated
hours, 2.0 million crashes, 971,000 elections, 152,000 grants, 304,000 copied checkpoints, 292,000 old or empty disks and
11,285 overrides. No promise was broken and no run was stuck. Two runs failed (46,528 and 96,815), both by the last
mistake in the storm's check, and both pass with the corrected one. That commit had the looser check of P1 during
overrides.

After the last fix, 6,000 runs that all ended in an override passed, with the strict check.
