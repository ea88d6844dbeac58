# operations-86: After a congested link, `recover` named too late a time, and transfers from before it were lost

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
The way into site B carried 40% of its traffic, in order, so its queue grew. Payments stalled, and the operator evicted site B. Site A settled for 15 s, and was then lost. The recovery lost about 300 transfers that had
been acknowledged up to 12.6 s before the time from which it told the members to resend, in 2 of 2 runs. A link that delivered in bursts did the same by 1 to 3 s, with no eviction. A clean cut did not.

## Cause
The failure detector asks when the last answer arrived, and not how old it is. Site B read heartbeats that had waited for many seconds, and which said that it was caught up. Each second it noted that its disks were up to date.

## Fix
A peer is *late* while the last heartbeat that it has answered was sent over 750 ms ago, by a clock that counts pauses. A node has no route to a leader that is late, or that has no quorum without late peers. Without a route it
writes no note. A note states a time at least 2 s in the past, which covers both round trips. The status names the late nodes.

We did not make a late peer count as down. Its messages would be dropped, so a replica that catches up over a thin link might never get any further.

## Tests
`a_node_behind_a_long_queue_does_not_note_that_its_disk_is_up_to_date` fails without the fix. It congests the way into a follower, the leader, and each site. `one_late_machine_does_not_stop_the_others` guards the other direction.

## Cost
With a round trip over 750 ms, calls are refused, where one could take up to its deadline of 1.5 s before. A node that was paused for that long holds its calls until its next round trip. Congestion still causes no failover by itself.
A replica's status has one more field. The protocol's version, 14, has not been released.

## Review
A testing model who did not write the fix reran the cases on real processes. With the even queue, site B's notes stopped within 1.2 s, and the named time was over 1.5 s before the congestion, in 2 of 2 runs. The earlier build lost 315 transfers from before
its time. Three runs with bursts passed too, and so did one with the queue into the leaders' site. The test fails without the fix, and without either half of it. No existing test was changed.

Two runs under load mixed congestion with pauses, starved processes and restarts. They settled 90,266 transfers, the checker of `meridian bench` found nothing, and the ledger returned to normal. A congested leader handed over as it did before.
`/readyz` agreed with the answers to calls at every node that was asked. The status did not name a single late node, which is [operations-87](operations-87-the-status-did-not-name-a-late-node.md).

The testing model also saw these waits, none of which gave a wrong answer. The first three are [liveness-38](liveness-38-one-congested-machine-stops-the-ledger.md):

- An eviction ended the wait in either direction. But with a growing queue into the leaders' site, evicting that site took 27 s, and longer on the earlier build.
- With a queue of 5 s into a2, the death of a1 stopped the ledger for 35 s on both builds, because a2 was then the only voter of its site. Stopping a2 ended that in 3 s.
- In one run, a1's queue began just as leadership was moving to it, and there was no leader until the link was repaired 30 s later. A drain did not help. In another, a congested a1 left the ledger unavailable, and the cause was not examined.
  Candidates wait for each other in proportion to the longest round trip, which the fix did not change. A limit on that wait did not help in the case of a2, so it was dropped.
- Over a link of 18 to 41 Mbit/s, site B did not catch up within 100 s on either build, while site A served throughout. At 170 Mbit/s it took 9 s.
