# 530: Every commit and every election needs a wide quorum

**Status:** Current. It overturns [decision 341](341-a-larger-quorum-does-not-stop-a-clone.md). Since [1063](1063-wide-quorums-from-every-start.md) they hold under any rules.

## Problem
Two of Raft's majorities may share one machine. If that is reverted with its memory and loses no time, nothing can notice, and a commit is lost:
[replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md). Five scripts showed it.

## What can be had
Either site must be able to go on with the witness. Those two quorums share only the witness, so no quorums outlast [a copy of the witness](../bugs/membership-8-witness-cloned-with-its-memory.md).
The most that can be asked is therefore that any two quorums share **two data replicas, or the witness**. With one copied data node, they then share a machine that has forgotten nothing, and Raft's argument holds with that machine.

## Options
| Option | Result |
|---|---|
| Three of the four data voters | [Built earlier](341-a-larger-quorum-does-not-stop-a-clone.md). A site that takes over shares one voter with such a commit |
| The witness as the second holder: all four data voters, or two and the witness | Sound, and needs no vote from a learner. But one stalled disk costs a round trip to the witness, and the witness and one voter stop the ledger. We use it only for a site whose learner is away |
| Two replicas in each site, learners included | Sound, and one machine in each site may still die, even after the witness. But a site can take over only with all three replicas. A machine in repair and the loss of the other site would need a recovery |
| **Two in each site, and the log excuses a learner that is away** | Chosen |

No fixed quorums could serve in both of those cases. With b2 and the witness dead, site A commits with b1 and b3. With b3 and site A dead, b1, b2 and the witness elect. They share only b1.

## Design
raft-rs still counts its majorities. A candidate withholds its votes from it until they are wide, and a leader takes back any commit index that is not. So the change only adds waits, and every earlier argument still holds.
Learners and a witness without a vote are now asked in elections, and learners acknowledge to every replica. No message is new.

- **One configuration.** `any_two_wide_quorums_share_two_replicas_or_the_witness` tries every pair, under every set of voters and excuses.
- **A change of voters** needs a wide quorum of both sets while it is joint.
- **An excuse** is one entry. A replica that has it but has not seen it commit needs a quorum both with and without it. One that lacks it cannot be elected once it has committed.
- **Storage.** The entry is new, so it is logged only from rules 6. Its state takes the unused bit 0 of the two sets of voters, so no stored byte changes before that.

## What we got wrong
- We expected to give up one death in each site. Counting learners keeps it, and those commits no longer wait for the witness.
- Our first formula was too strict without the witness, and every election waited for it. The scripts that bound a failover at 25 ms caught that. They pass unchanged.
- A lone site that had lost its witness and then a machine could not commit the witness's recovery entry, and the witness's poll waited for the dead machine. A witness without a vote now polls only a majority that has not restarted.
- A learner with late entries refused the vote that a takeover needed, and the candidate lost a turn: `lossy_link_gets_a_site_evicted` paused for 208 ms in seed 2. The candidate now pulls those entries at once.
- A tester found six more waits than we had listed: see [replication-534](../bugs/replication-534-needless-waits-of-wide-quorums.md). Since then, wide quorums begin only with rules 6.
- The gate kept the witness from standing in for a lone site's slow third disk. It now passes what a majority has, which used to be committed and so passed before too. The simulator's check of the gate follows that.

## Cost
- A commit waits for the second disk in each site, and not the third of four. When a voter's disk stalls, it waits for a learner's, which writes every 4 ms. In a lone site it waits for all three disks, or for two and the witness. Each write of a learner sends four more packets. Speed was not measured.
- With two slow or dead machines in one site, commits wait for the witness: see [replication-532](../bugs/replication-532-two-slow-machines-of-a-site-need-the-witness.md).
- These faults now **wait**, and used to serve:

| Faults | Ends when |
|---|---|
| A site dies, and a learner of the other within about half a second | The learner is back if it was only cut off. Otherwise the site must return too, or `meridian recover` gives it up |
| The witness is down, and two machines of one site | The witness is back. If it has restarted and both machines still vote, they must be too: see [replication-660](../bugs/replication-660-a-restarted-witness-waited-for-a-dead-voter.md) |
| A site serves alone with the other in contact, and lacks both the witness and one machine | The witness is back |
| A lone site has lost a machine and the witness's machine. It cannot log a replacement of the witness | An empty witness starts under the old name and key, or `meridian recover` |
| A site serves alone, lacks a machine, and is cut from the witness, although the other site reaches both | The faults end |
| A site serves alone and lacks a machine. The witness dies, and the machine then restarts, which does not help | The witness is back |
| A voter dies, its site's learner gets its vote, and the other site dies before the dead machine is excused | The faults end |
| A cut between the sites leaves a learner of the witness's side on the other side. Neither side serves | The cut ends |
| A reverted leader leaves two uncommitted branches, each on three replicas | [An operator chooses one](../../docs/runbook.md#a-log-has-two-branches) |

The last five are from [liveness-650](../bugs/liveness-650-waits-that-bare-scripts-hid.md), which shows why they must stay.

## Tests
`testing/sim/src/scripts/wide_quorums.rs` has the five scripts that were expected to fail. They required that three voters settle a transfer, and now only try. Three more cover a learner's copy, a lone site and random cuts.
Each of the eight loses a commit in its first seed with `--without wide_quorums`. No real virtual machine was reverted.

Some seventy older scripts set up a commit or an election on a bare majority, which no longer happens, or one of the waits above. Their steps are unchanged.
Of the 76, 33 start without wide quorums, and each node gets them as it restarts, as in an upgrade (`BareAtFirst`). The others run without them (`BareMajorities`), and so test only the rules behind them.
All also run with wide quorums in one seed: see [liveness-650](../bugs/liveness-650-waits-that-bare-scripts-hid.md).
Eleven older rules' scripts pass with wide quorums even if that rule is removed, so the test that removes each rule removes both. For every rule, it checks that the seed which showed the harm passes with the rule.
