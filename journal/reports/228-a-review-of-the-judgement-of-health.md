# 228 A review of the judgement of health, and of the fault tests that were changed

It was made by a model that wrote none of the code, by reading and in the simulator. Nothing was run on real processes.

| Finding | Result |
|---|---|
| [A drained site was left to serve alone](../bugs/liveness-60-a-drained-site-was-left-to-serve-alone.md) | Fixed |
| [Slow nodes fell out of the reserve's count](../bugs/liveness-61-slow-nodes-fell-out-of-the-reserve.md) | Fixed |
| [A large site with slow disks is evicted late](../bugs/liveness-62-a-large-slow-site-is-evicted-late.md) | Open |
| [A healthy site stayed evicted beside a slow one](../bugs/liveness-64-a-healthy-site-waited-beside-a-slow-one.md) | Fixed |
| [A lossy link's pause, two slow voters, and removals near the highest rate](../bugs/liveness-63-the-judgement-of-health-misses-three-aims.md) | Open |
| One stall of 120 ms of one site's disks evicts it for about 5 s | Left. It is the price of a pause under 200 ms, and a silence of 130 ms does the same |

## What held
- **In new scripts:** sidelined nodes serve when the rest die or are drained. A slow witness, and stalls that all share, remove nothing, even at a threshold of 50 ms. An evicted site votes again over a link that has become longer. Two dead voters do not get their site called slow.
- **By reading:** a lying witness's verdict takes effect only with a grant, which it could already give falsely. Turning eviction off lifts one that is in force. Neither `/readyz`, backups nor the alert for a lone site go by the mode `degraded`.

## The changed tests
| Tests | Verdict |
|---|---|
| `returning_site_catches_up_within_its_rate_limit` | **Weakened, and restored.** It skipped the first 1.2 s, and passed with a limit 100,000 times as high. It now checks every half second of the first two, and that the replica is still behind |
| A reading of a running node's log | **Removed with the old log, and replaced** |
| `a_long_tail_that_is_kept_for_an_absent_peer_is_not_written_twice` | **Weakened, and restored.** It checked the log's size only at the end |
| The store's other bounds on the log's size | The same bounds, but they wait for the thread that frees files |
| The salvage model | **Weakened, and mostly restored.** Damage to a segment that is ready but unwritten excused old votes and a loss that was not admitted. It now excuses only an end that is admitted to be unknown, because the new format cannot tell it from a damaged write |
| A faulty disk's audit | **Looser in time.** It has 120 s for each 200,000 transfers, and had that for all. It checks the same answers |
| The simulator's lossy and cut links | **Kinder.** They tell the gateway at once that it may have lost a message. A real link drops one without a word while 32 MiB are unsent, and that call then waits for its deadline. No test covers that |
| F7 in the list of promises | A slow disk now costs "up to 500 ms", and was "about 250 ms". The scripts for slow and hung disks kept their limits |
| The new scripts for a lossy link and for two slow voters | **Eased after they failed.** Expected failures now demand the real limits |
| The new script for the operators' threshold | It allows a gap of three fsyncs, and not 200 ms. Its disks are slow before the threshold is lowered, so the aim does not apply |
| The faulty disk's migration | It ignores `last-write`, which is never fsynced. **The short run takes only the oldest release's data** |
| The history of the first release, and the simulator's chains | The old logs are frozen and replayed, and new ones are compared in all but the form of their messages. A chain may be answered short only where its debit account changes |
| `evicted_site_is_slow` | As strict. It turns the witness's eviction off, so that it still tests the operator's |
| The tests of liveness-4, -32 and -38 | Unchanged, and no longer expected to fail |
| `do_both_sites_serve`, and the lab's wait of 3 s | The first is what `normal` meant. The second only adds to a wait |
| `under_load_the_leader_sends_no_commit_index_by_itself`, and the splitting of held packets | As strict. The count is exact, and holds and checks still see each Raft message |
| The gateway's, the concurrency limit's and the overload drill's | New, or stricter. But `slow_commits_do_not_cap_the_rate` failed with transfers and now uses reads, so no script shows it for transfers |
| The simulator's check that the status has the newest topology after each input | **Removed** with the split into stages, and not restored |
| The store's and the faulty disk's others | As strict. Failed truncations are no longer injected into a salvage |

## Not read
The console, the gossip of the threshold, and the measure of how busy execution is.
