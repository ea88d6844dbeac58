# liveness-2163: A split vote after an eviction made the pause too long

**Status:** Fixed.

**Found by:** The simulator. liveness-1192 had seen it with a seed that CI does not run, and version 10 redrew the seeds.

**How it showed.** The link lost 5 to 15% of its packets, and the witness evicted a site. With leaders in both sites, one seed in ten then paused for 201 to 228 ms, where the limit is 200 ms. Nothing was lost.

**Causes and fixes.** There were three, and each cost a whole turn of about 70 ms.

| Cause | Fix | Runs that failed afterwards |
|---|---|---|
| | | 10 of 100 |
| The first candidate had the shortest log, so both its neighbours took the next turn. The site needs all three of its replicas, so any split is a lost term | A replica gives up its pre-vote if a neighbour with a better claim has begun one | 5 of 150 |
| That candidate pulled the missing entries and asked again. The witness's refusal of its first request then arrived, and raft-rs counts only a voter's first answer | The witness's refusal of a pre-vote is not counted, unless it has a later term | 1 of 300 |
| The evicted site had just begun a term, and the holder waited for that election | The holder does not wait for a term that only the other site reports | 0 of 300 |

All three change only when a replica asks for votes. Who gets a vote, and what elects a leader, are as before.

**Test.** `lossy_link_gets_a_site_evicted` runs with both kinds of roles again.

**Cost.** If the neighbour cannot win after all, the replica that has yielded tries one turn later. It yields only once in a term.
