# 70 Move a replica only while it is a learner

**Status:** Current. [71](../reports/71-review-of-replica-moves.md) tests its rules, and [90](90-three-rules-for-single-site-mode.md) allows some moves while one site serves alone. The override that it mentions is gone ([87](87-offline-recovery-with-a-new-ledger-id.md)).

- Adding or removing a machine moves replicas, but the replication rules assume three replicas of each partition in each site.
- A replica is therefore first made its site's learner, and is then swapped for an empty one on the other machine.
- The price is that the site has only two copies of that partition while the new one catches up.

## The problem
To add or remove a machine, replicas must move. Everything in replication knows that a group has three in each site: the gate, the
choice of voters, the way back from a grant. And spares count here, as they do not in plain Raft: the gate takes one as a second copy.

## Options
We chose by reasoning, and built one.

| | For | Against |
|---|---|---|
| Add a fourth replica, and then drop one | never fewer than three copies | every rule gains a case that is seldom run |
| Members kept in each group's own log | no central step | gateways and the witness must learn a version for each group, and the override's voters depend on all of them |
| Compute the placement again from the list | no state | most replicas move, and all at once |
| **Make it the spare, and swap the spare** | the newcomer is a node with an empty disk | no spare while it copies |

A move has three steps. Partition 0 announces it. The group's leader relieves that replica as it would a node that is stopping, and then
logs `Vacated`, for which the gate no longer counts it. Once that has committed, partition 0 swaps the member. The old one deletes its
files at once, since every entry is on enough disks without it. There is no plan to store or cancel: the next move follows from the
present topology, so an operator may change the list again at any time.

The price is that a site has two copies of one partition while the third is fetched. That is what a dead machine costs, and for as long.

## The evidence
A third of the simulator's random runs change machines among their faults. 900 runs made 227 replacements, 238 additions, 84 removals
and 430 moves. We then planted bugs, and ran those 900 seeds with each:

| Planted | Runs that failed |
|---|---|
| The member is swapped without waiting for `Vacated` | 11 |
| A newcomer replays the log from the present members' voters, not the founders' | 1 |
| The next version is logged before the last has committed | 1, and for the checker's mistake below; see [71](../reports/71-review-of-replica-moves.md) |
| The gate counts the replica that has vacated | 0; see [71](../reports/71-review-of-replica-moves.md) |
| A marker from before a replica left admits it when it returns | 0; see [71](../reports/71-review-of-replica-moves.md) |

Without them, 6,400 seeds pass. But chance is weak here, and the last three rules rested on reasoning alone until each got a script.

`meridian drill add-and-remove --seconds 20` ran once at the contract load, on a machine that was busy with other work. There was no
violation. A fourth machine had its four partitions after 49 s. Another was out 9 s after the order, and the last of its copies was level
14 s later. p99 was 21.5 ms and the longest pause 98 ms, during the removal, when three machines copied onto our one disk. The bare round
trip and sync had a p99.9 of 56 ms in that run, so we cannot say how much of that is ours.

## What we got wrong
- **The checker cried wolf.** A machine on an old disk does not know of the partitions that have since moved to it, so it looked caught up
  at once, and its lost copy stopped counting toward P1. The checker now waits until it has all that it should hold.
- **The override** works out each group's voters from its members. A move that one survivor outside the group knew of could have taken
  away a voter just made. A review found it, and no run has. A group that starts over now waits to hear from every survivor.
- **A replica that is to move first ranked as drained.** Beside a node that really was, it would have kept its vote for ever.

## Left as it is
Moves even out the number of replicas, and leaders only as a tie-break. The memory for ID filters is divided when a node starts, so one
that gains partitions uses more than its share until its next restart.
