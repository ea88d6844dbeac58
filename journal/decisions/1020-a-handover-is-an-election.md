# 1020: The other site takes over from a lone site by an ordinary election

**Status:** Current. It ends the rule of [decision 02](02-two-voters-per-site-and-a-witness.md) that a grant is never revoked.

## Problem
A fire takes site A's link a moment before its machines. Site A has the grant by then, so what it acknowledged was gone, and site B waited for an operator. On real processes a cut of 0.25 s was enough, and one run lost 139 of 164 transfers.
It is the only single cause that lost a transfer or stopped the ledger.

Any fix needs the witness to store a lone site's entries. The question was how site B, which has no votes by then, may be elected.

## Options
None of the rejected ones was built, so they have no numbers.

| Option | For | Against |
|---|---|---|
| The witness fences the holder, and site B forces a change of voters into its log | It works whatever the log says | A second way to change voters, outside Raft. The holder's three voters may have committed entries that must then be taken back, past every check for two histories |
| The voters never shrink while the witness hears site B | No new quorum at all | During a cut, the death of any one machine of site A stops it. Site B would take over, but in seconds instead of 200 ms, or in half a minute if it is catching up |
| **The log names an heir, and a quorum is the witness and a majority of either site** | Raft's own argument covers the handover. The holder still outlasts a machine | One more kind of quorum, and a restarted witness must hear from the heir |

We chose the last. raft-rs knows only majorities, so each replica gives it the voters of its own site, and the layer that enforces wide quorums adds the witness.

## No separate fence
The first plan had three steps: fence the holder durably, let the other site pull, and then move the grant. That needs a way back for a fence that no handover follows.
But the heir can pull at any time, and a holder that has failed adds nothing. So the witness compares the heir's logs with its position and issues the grant in one step, and the grant is the fence.

## The heir follows all the time
Pulling only after the holder's death would move 340 MB after a cut of 60 s at full load (calculated), and then replay 2.4 million transfers. Following through the witness makes the handover independent of the cut's length,
and keeps the witness's space empty. It costs the witness's link one more copy of the log, because only one replica of each group pulls from it.

## What cannot be had
We wanted a handover even if site B had been down when site A died. That cannot be combined with two things that hold today: a lone site serves again after the witness reboots beside a dead site, and any one disk may be an earlier copy.

1. Site B is dead, and the witness reboots. Site A must serve again.
2. Site A is cut off, and site B returns, takes over and settles transfers. It is then cut off in turn, and the witness starts on its disk from before the handover. Site A returns.

Site A and the witness see the same in both, so the handover in the second must be forbidden by something that site A knows. That is the heir's entry. Without an heir, `meridian recover` reads the witness's entries instead, and loses nothing.

## A full witness
It could drop the oldest entries, which is simpler. But a recovery would then lose everything since the cut, and not only what came after the space ran out. So it keeps the oldest.

## What failed
- The heir followed only while no replica led. A deposed leader in its own site hears of no later term during a cut, so that group never followed. Only a leader of the holder counts now, and the deposed one steps down.
- A recovery left the heir in the new ledger's log, so the new witness waited for the site that had been given up. Random seeds found it.
- A recovery took a site without votes to have committed nothing, and reported no risk after a handover. The dry runs of two random seeds in 400 found it.
- The leader began the witness's entries after the last commit of both sites. If that was the end of the log, it sent nothing, and the witness's position stood still. The first batch is now sent even if it is empty, which also replaces a lost acknowledgement.
- The checker took a handover within one cut for a split brain. A harness now records the change of sides as the end of one cut and the start of another.

## Tests
`testing/sim/src/scripts/handovers.rs`, and the random faults. Each of the rules `ElectWithWitness`, `PollHeir` and `HeirCatchesUp` has a script that fails without it.
Scripts about a recovery that loses transfers give the witness no room, because site B would otherwise have everything.
