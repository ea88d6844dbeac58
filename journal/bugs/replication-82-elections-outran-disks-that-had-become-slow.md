# replication-82: Elections outran disks that had just become slow

**Status:** Fixed. No answer was wrong.

**Found by:** A model that ran the scripts of liveness-4, -32 and -38 with 18 seeds each, with and without production's roles. This was the one failure in 252 runs.

## How it showed
With fsyncs of 200 ms in site A and 900 ms in B, a read went unanswered in 3 of 80 runs. In the one that we traced, a partition that B had led needed four terms and 1.8 s to elect a leader in A.

## Cause
A vote can wait for two fsyncs at the candidate and two at the voter, or 800 ms. The backoff went by an average over 16 fsyncs, and was still 260 ms.

## Fix
After a new term or a campaign, a replica also waits for three of its own fsyncs, judged by the faster of its last two. No run of 80 fails. With usual disks that adds under 2 ms, and only to a second attempt.

We first made only the candidate wait. The next in line then deposed it, and 13 of 80 runs failed.

## Tests
`an_election_waits_for_disks_that_have_just_become_slow` has a seed that failed before.
