# 18 Six replication bugs that the simulator found

**Status:** A report. Three of the bugs were in `declare-lost`, which [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted.

- Random and scripted simulation found six bugs in replication, all in what we had added to the prototype's ten rules.
- One made a leader with a damaged log entry transfer its leadership back and forth, so that its group served nothing.
- The entry gives the cause and the fix of each.

The ten rules came from an experiment that had already been simulated, and no run broke a promise through them. Every
bug was in something that we added.

- **A damaged entry took its whole group down** (2 of 30,000 random runs). If a leader could not read an entry that a
  follower needed, it handed over, so that another could. When the heir could not read it either, the two passed the
  lead back and forth every 3 ms, for 29,000 terms, and nothing was served. A limit on handovers would have hidden this.
  The mistake was to cure one follower's trouble with a step that stops everyone. Now the leader takes a checkpoint out
  of turn and drops its log past the damage, and the follower fetches that. It also repairs the leader's own disk.
- **An idle group forgot that a change of voters had ended** (5 of 10 runs of one script). A commit index alone is not
  worth a sync, and under load it goes out with the next entry. With no next entry, a power loss left the group waiting
  for a former voter that was dead. That one commit is now synced.
- **An override dropped the grant of a site that was still serving** (3 of 40,000). Declaring one machine lost during
  the way back made the witness store "released" while a leader that had yet to hear committed within one site. No data
  was at risk, since the census would have found it, but P1's record was gone. A holder that can go on now keeps the grant.
- **An override could leave partitions that did not add up.** See entry 17.
- **Leaders never spread out again after one override.** An opening that committed while the survivors started over
  was noted by some and skipped by others. A declaration now resets all of a group's facts.
- **Old log stayed on disk after a restart** (1 of 40,000). What had been kept for peers before the checkpoint was not
  loaded, so it was not dropped until the next checkpoint. It is now dropped at the start.
