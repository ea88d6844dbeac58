# liveness-29: Since the fixes, drills sometimes miss their limits

**Status:** Open for `rejoin`, `replace-machine` and `site-loss`. No answer was wrong. [At `f78ea0c1`](../reports/940-the-fixes-at-full-size.md), `rejoin` missed in both runs, and `site-loss` in one of three, on a busy host.

**Found by:** The model who measured what the fixes cost, on real processes at full size.

## How it showed
In one of nine runs of `drill site-loss`, service stopped for 301 ms while site B caught up, where 200 ms are allowed. That run had [84 elections](../reports/129-cost-of-the-fixes-in-a-restart-and-a-failover.md#site-b-is-killed), and a p99 of 8 s in its worst 10 s.
In one of three runs of `drill leader-kill`, it stopped for [54 ms](../reports/130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md#a-leader-is-killed) while the node caught up, where 50 ms are allowed. `eb8aab4` passed three runs of each.
In four of twelve runs of `drill link-cut`, [p99 was not back under 20 ms within 3 s](../reports/131-cost-of-the-last-fixes.md#the-link-is-cut). `eb8aab4` passed all six.

## Cause
Unknown. All the processes shared one machine and one disk. The failed run of `site-loss` kept no logs, and six further runs that kept them had no election.
After a cut, each answer now [waits for the witness](replication-6-the-side-without-the-witness-settled.md#cost), which leaves p99 only 3 or 4 ms under the limit. That may explain `link-cut`.

## Fix
In part. A starting node read its log in pieces of 32 MiB, which held up every fsync on the shared disk. [248](../decisions/248-what-a-returning-node-costs.md) has that.
Catching up now also writes less, and more evenly. [303](../decisions/303-catching-up-writes-less-and-evenly.md) has what remains: the second in which a leader is killed, the start of three nodes on one machine, and a shared disk that cannot sustain their replay.
`leader-kill` and `rolling-restart` each passed their last run at full size, which is too few runs to rule out a miss in one of nine.
[1740](../decisions/1740-dead-files-are-freed-more-slowly.md) traced two rejoins, whose worst seconds had 61 and 84 ms. The shared disk itself became slower in them, and that remains.

## Tests
The fault is a time on a full-size cluster, which does not fit into CI. `transfers_take_under_20_ms_while_a_site_catches_up` runs `drill rejoin` as [a long run](../../CONTRIBUTING.md#build-and-test), and is expected to fail.
That test has not been run, for want of an idle machine. The drill missed that limit in three of three runs at `4702c5b8`.
