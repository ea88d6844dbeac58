# 19 After a site fails, shrink the voters to the surviving site

**Status:** Current.

- After a site fails, a Raft group can either keep the witness in every commit, or change its voters to the surviving site's three machines.
- With the witness 5 ms away, the median latency was 3.2 to 4.0 ms with the change, and 25 to 28 ms without it.
- We change the voters, although that means a membership change in the middle of a failure.

## The problem
When one site is lost, its two voters are gone, and the three that remain are two machines and the witness. A group can stay
so, with the witness on the path of every commit, or shrink its voters to the surviving site's three machines. Shrinking
means changes of voters in the middle of a failure, which is where other systems' bugs are. Is it worth it?

## Measured
`meridian drill site-loss --accounts 3000000 --seconds 10 --witness-ms N` at 40,000/s, twice each, alternating, at `95b51ba`,
where `MERIDIAN_NEVER_SHRINK=1` chose the other design. The ranges cover the four seconds from 3 s after the loss.

| Witness, each way | Design | Outage ms | Answered a second | p50 ms | p99 ms of each second |
|---|---|---|---|---|---|
| 5 ms | **Shrink** | 227, 228 | 40,000 | 3.2-4.0 | 5.6-8.4, and once 37 |
| 5 ms | Never | 236, 235 | 40,000 | 25-28 | 28-39 |
| 25 ms | **Shrink** | 388, 375 | 40,000 | 3.0-3.5 | 4.2-6.2, and once 12 |
| 25 ms | Never | 441, 384 | 20,000-25,000 | a growing backlog | |

No run broke a promise. A transfer takes two rounds, so it pays two round trips to the witness: 20 ms at the least, which is
the whole contract. At 25 ms it takes over 100 ms, and three gateways' windows ([12](12-concurrency-limit-at-the-gateway.md)) then cap the rate too; a
wider window would mend that, but not the latency. Shrinking also lets the site survive one more machine, and the witness.

We shrink, and the switch is gone.

## One run did not come back
In the second run at 25 ms with shrinking, site B never finished catching up, and the drill failed for that. Its logs were not
kept. That commit still had the bug in which a follower fed from disk stays a window behind for ever
([33](../reports/33-first-audit-power-loss.md)), which fits what `status` said, but we did not prove that it was the cause.
[34](../reports/34-first-full-size-drills.md) has the same drill after the fix.
