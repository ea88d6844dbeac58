# 02 Two voters in each site, a witness without data, and one grant for the cluster

**Status:** Current. [19](19-shrink-voters-to-the-surviving-site.md) confirms the shrink on real processes, and [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md) and [90](90-three-rules-for-single-site-mode.md) add rules for a witness that loses its disk.

- Each partition is a Raft group with two voters and a learner in each site, and a fifth voter, the witness, which stores no ledger data.
- The witness is told of an entry only after both sites have it, unless it has granted one site the right to serve alone.
- There is one such grant for the whole cluster, which prevents split brain; the price is that the cluster waits if the site that holds it dies.

## The problem

An acknowledged transfer must be durable in both sites, A and B. Yet either site must be able to carry on alone, with no
operator. A third location can break ties, but it may hold no accounts. It is also too far away to take part in normal
commits: 5 ms each way, and perhaps 25.

The usual ways to place Raft voters all fail:

| Placement | Why not |
|---|---|
| Three voters in each site | Neither site has a majority, so the loss of either stops everything. |
| Three voters in one site and two in the other (TiKV's two-site mode) | The loss of the larger site needs an operator. The loss of the smaller is handled automatically, but takes 60 s by default. |
| Two in each site, and a full replica at the third location | The third location then holds all the data. |
| Two in each site, and a witness that votes like any other node (dragonboat) | A1, A2 and the witness can commit without site B. If site A is then lost, the witness's log is ahead of B's, so it rejects B's candidates. It holds no payloads itself, so nobody can lead. |

## The choice

Each partition is an unmodified Raft group. Its five voters are A1, A2, B1, B2 and the witness, W. Each site also has
one learner. Any three of the four voters that hold data span both sites, so an ordinary majority makes an entry durable
in both.

Everything else comes from controlling what W is sent, and who the voters are. Raft's own proof therefore still covers
the log. In outline this is Cheap Paxos. There are three mechanisms.

- **The gate** limits what W is sent. W gets only terms and indexes. It is told of an entry only once that entry is
  durable on a voter in each site, or in the site that holds the grant. W is therefore never ahead of a site that may
  have to take over.
- **The grant** is W's permission for one site, the *holder*, to commit alone. When the link between the sites is cut,
  both usually still reach W. If each group chose a site for itself, some would go to A and some to B. Every log would
  be correct, but both sites would accept transfers, which breaks promise P5. So W makes one durable choice for the
  whole cluster. The grant never expires and is never revoked. It is released once every group has logged that both
  sites vote again.
- **The shrink** is a Raft membership change. The holder changes each group's voters to its own three machines, or to
  two of them and W. That takes W off the commit path, and lets the group survive the loss of one more machine.

Each grant has a number, its *epoch*. A group's leader logs an entry that opens the epoch before it uses the grant.

## The evidence

The prototype `spikes/witness` runs real raft-rs in a seeded simulation, with three groups, seven nodes, fsyncs of
0.5 ms and no CPU time. Nothing failed in 51 scripted scenarios of 200 seeds each, nor in 10,000 schedules of 30 random
faults. The checks are able to fail. Of 200 schedules, all 200 failed when we removed the gate, and 103 when we removed
the grant.

The table gives the time for which the worst group committed nothing, with failures detected after 100 ms.

| Median / longest, ms | Leader killed | Site lost | Link cut |
|---|---|---|---|
| W at 5 ms | 101 / 112 | 139 / 146 | 146 / 153 |
| W at 25 ms | 102 / 108 | 298 / 305 | 347 / 353 |

A failover between sites takes four round trips to W. After the shrink, a commit takes 0.9 to 1.2 ms. Never shrinking
would be simpler, but a commit then takes 11.6 ms, and a transfer needs two commits.

## What we rejected, and our wrong guesses

The figures for the first four items come from earlier revisions of the prototype, whose code is gone. P1 is the promise
that an acknowledged transfer is durable.

- **Revoking a grant that was never used.** This would have let the cluster survive the holder's early death, and it
  looked safe on paper. It broke P1 in 57 of 100 runs in which W forgot the revocation. It also hardly changed how often
  the cluster must wait: 261 runs of 500, against 265.
- **Marking a grant as "used",** which revocation needed. A marked grant that W had forgotten outranked the real one,
  and broke P1 in 100 of 100 runs.
- **Letting the leader acknowledge on W's behalf** after one write to W ("extended Raft"). It lost entries in 2 of 2,000
  schedules. Its safety rests on the grant, and not on Raft.
- **Building the gate by filtering raft-rs's own appends to W.** Dropping those appends gave commits of 27 ms with
  stalls, and truncating them gave 16.5 ms. Building W's appends ourselves gave 11.5 ms.
- **Shrinking as soon as the grant is given.** W must first have acknowledged the entry that opens the epoch. Without
  that wait, a W that forgot its grant broke P1 in 22 of 100 runs, and left the cluster stuck in the rest.
- **Giving the grant to whichever site looks alive.** With a cut link and a dead machine at once, 35 of 100 runs chose
  the weaker site and stopped. Only peers that were heard in the last 30 ms may count.
- **Expecting random faults to find the holes.** 29,000 random schedules missed three holes, each of which a script
  aimed at one race then found. With two safety rules removed, 300 random schedules still passed. We therefore write
  both kinds of test.

## The price

Sometimes the cluster must wait for a node to return. That happens if the holder dies, or if it loses a voter before it
has shrunk. When a machine of site A died within 200 ms of a cut, 141 of 500 runs waited although site B was whole. Once
A may have acknowledged a transfer alone, no protocol can let B go on safely.

The prototype did not simulate throttled catch-up, Raft snapshots, or two bad disks at once.
