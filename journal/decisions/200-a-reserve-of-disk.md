# 200 A reserve of disk, which the gateways keep

**Status:** Current, but [365](365-every-command-passes-one-gate.md) changes what is refused, what counts as short, and the mode.

- All replicas grow at the same rate, so all disks filled together, every node exited, and reads stopped too.
- Each node now tells the others its free space four times a second. While two replicas of a partition are within their reserve, every gateway
  answers new transfers with `retry`. Reads, replays and backups go on, and service resumes by itself.

## Who refuses
| Option | For and against |
|---|---|
| The API, at admission | It cannot tell a replay from a new transfer |
| The leader | It has one view for each partition, but it drops commands and has no way to answer. Callers would wait 1.5 s for `outcome_unknown` |
| A logged switch | Every gateway would agree, but it needs new rules, and buys nothing: `retry` is always a right answer |
| **The gateway, between the ID's lookup and the log** | A decided ID has its answer by then. It is one condition, and a stale report costs only time |

Openings and fundings are refused too. Other admin operations are not: they are small, and an operator may need them.

## When
| Rule | Why not |
|---|---|
| Any node is short | One machine's stray file would stop the ledger, which survives that machine's death |
| Half of the replicas are | Disks that fill one after another would exit one after another, and the ledger would give up a site unasked |
| **Two replicas of a partition are, or one where fewer than three serve** | Chosen. A lone short node uses its reserve up and exits, as before |

A node that sends its callers elsewhere does not count, so draining or evicting is the operator's way to give full machines up. A node that has exited does
not count either. **So disks that fill further apart in time than a reserve lasts still exit one by one,** each with its alerts, until two nodes are left.

## How much
Within the reserve the archive stands still, and so does the ID index, whose merges are paced by new IDs. Reads log barriers, so the log turns over and
checkpoints are taken. The log had at most 16 files of 64 MiB when this was sized, and a checkpoint is written before the old one goes. The reserve is therefore
2 GiB plus twice the checkpoints, which at the full load is calculated to last four minutes or more.

In 330 s within the reserve, all 170,656 reads were answered. The archive and the index did not grow by a block, and the log grew by 0.3 MB/s. That run was too
short to reach a checkpoint, so the log's bound there follows from the code and was not measured.

A share of the disk, such as 5%, was rejected. It is a terabyte of a 22 TB disk, and would stop the demo on a laptop with 20 GB free.

The reserve is a threshold, and not a file. A ballast file would also survive another program that fills the disk to the last byte, but every write would have to be
tried again after its deletion, and a failed sync must never be. Each lab would also take 12 GB. **A disk that goes to zero at once still ends its node.**

## The forecast
It is the mean growth of the disk's use over up to a week, so nights and weekends count, and other programs' files too. It is kept in memory, so for the first day after
a start it follows the time of day. The alert therefore waits six hours. Prometheus could predict from its own samples, but `status` and the console could not.

The mode stays `normal` while `out_of_space` is set. `unavailable` would fail `/readyz`, and load balancers and `meridian backup` would leave the nodes that still answer.
