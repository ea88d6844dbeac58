# 02 Two voters in each site, a witness without data, and one grant for the cluster

**Status:** Current. [19](19-shrink-voters-to-the-surviving-site.md) confirms the shrink on real processes, and [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md) and [90](90-three-rules-for-single-site-mode.md) add rules for a witness that loses its disk.

- Each partition is a Raft group with two voters and a learner in each site, and a fifth voter, the witness, which stores no ledger data.
- The witness is told of an entry only after both sites have it, unless it has granted one site the right to serve alone.
- There is one such grant for the whole cluster, which prevents split brain; the price is that the cluster waits if the site that holds it dies.

## The problem
An acknowledged transfer must be in both sites, and yet either site must carry on alone, with no operator. The third
place may hold no accounts, and is too far away (5 ms each way, perhaps 25) to be on the normal path.

| Placement | Why not |
|---|---|
| Three voters in each site | Neither site has a majority, so losing one stops everything. |
| Three and two (TiKV's two-site mode) | Losing the larger site needs an operator, and the automatic direction takes 60 s by default. |
| Two, two and a full replica | The third place holds all the data. |
| Two, two and a witness that votes like any other (dragonboat) | A1, A2 and W can commit without B. If A is then lost, W's log is ahead of B's and holds no payloads: nobody can lead. |

## The choice
Each partition is an unmodified Raft group with voters A1, A2, B1, B2 and W, and a learner in each site. Three of the
four data voters always span both sites. All the rest comes from what W is sent and who the voters are, so Raft's own
proof still covers the log. In outline this is Cheap Paxos.

- **The gate.** W gets terms and indexes only, and hears of an entry only once it is durable on a voter in each site, or
  in the site that holds the grant. So it is never ahead of a site that may have to take over.
- **The grant.** In a cut both sites usually still reach W. If each group chose for itself, some would go to A and some
  to B: every log would be right, and P5 broken. So W makes one durable choice for the cluster. It never expires and is
  never revoked. It is released once every group has logged that both sites vote again.
- **The shrink.** The holder then moves to three local voters, or two and W. That takes W off the path, and lets the
  group survive one more machine.

## The evidence
`spikes/witness` runs real raft-rs in a seeded simulation: three groups, seven nodes, 0.5 ms syncs, no CPU time.
Nothing failed in 51 scripts of 200 seeds each, nor in 10,000 schedules of 30 random faults. The checks can fail: of 200
schedules, all 200 did without the gate, and 103 without the grant.

| Silence of the worst group in ms (median / most), detection at 100 ms | Leader killed | Site lost | Link cut |
|---|---|---|---|
| W at 5 ms | 101 / 112 | 139 / 146 | 146 / 153 |
| W at 25 ms | 102 / 108 | 298 / 305 | 347 / 353 |

A failover takes four round trips to W. After the shrink a commit takes 0.9 to 1.2 ms; never shrinking is simpler, but
takes 11.6 ms, and a transfer needs two.

## Rejected, and wrong guesses
The figures for the first four come from earlier revisions of the experiment, whose code is gone.
- **Revoking a grant that was never used**, to survive the holder's early death. It looked safe on paper. It broke P1 in
  57 of 100 runs in which W forgot the revocation, and hardly changed how often the cluster must wait (261 of 500 against 265).
- **A "used" mark in the grant**, which that idea needed. A forgotten one outranked the real grant: P1 broken in 100 of 100.
- **The leader answering in W's name** after one write to it ("extended Raft"). It lost entries in 2 of 2,000 schedules.
  Its safety rests on the grant, not on Raft.
- **Gating by filtering raft-rs's own appends to W.** Dropping them gave 27 ms commits with stalls, and truncating them
  16.5 ms. Building W's appends by hand gave 11.5 ms.
- **Shrinking at once.** Unless W has first acknowledged the epoch's opening, a W that forgets its grant broke P1 in 22
  of 100 runs, and stopped the rest.
- **Granting to whichever site looks alive.** With a cut and a dead machine at once, 35 of 100 runs chose the weaker site
  and stopped. Only peers heard in the last 30 ms may count.
- **That random faults would find the holes.** 29,000 schedules missed three, each of which a script aimed at one race
  then found. With two safety rules removed, 300 random schedules still passed. We write both kinds of test.

## The price
Sometimes the cluster must wait for a node to return: if the holder dies, or loses a voter before it has shrunk. When a
machine of A died within 200 ms of a cut, 141 of 500 runs waited although B was whole. Once A may have acknowledged
alone, no protocol can let B go on safely. Throttled catch-up, snapshots and two bad disks were not simulated.
