# 03 A restarted node does not vote until it has learnt what it may have forgotten

**Status:** Current, except for the rule for learners, which [89](89-heartbeats-carry-incarnations.md) replaces. [112](112-resume-after-a-power-loss-without-one-member.md) let a group resume after a power loss without one member, but has been withdrawn, and [87](87-offline-recovery-with-a-new-ledger-id.md) is how an operator gives up more. [91](91-realistic-disks-in-the-simulator.md) says how many disks may be lost at once, and adds rules for a site whose disks all go back in time.

- Raft assumes that a node remembers its votes and acknowledgements, but a node cannot tell whether its disk was restored or replaced.
- After every start, a replica therefore takes no part until a leader has committed an entry without it, or every voter has reported its term and log position.
- The price is that, after a total power loss, one voter that stays down keeps its groups waiting.

## The problem

Raft assumes that a node remembers its votes and acknowledgements. A replaced disk, a restored backup or a reverted
virtual machine breaks that assumption, and one such disk is enough to fork the ledger. Suppose that site A serves
alone, having removed B1 and B2 from the voters ([02](02-two-voters-per-site-and-a-witness.md)). If A1, or the witness,
is restored to an earlier state, it believes in the old voters, and makes a majority of them with B1 and B2. raft-rs
does panic when it finds that its log is too short, but it votes freely until then.

A UUID on the disk catches only an empty disk, and a counter of starts is rolled back with everything else. **A node
cannot tell a restore from a restart.** We could ask the operator to say which it is, as TigerBeetle's `recover` command
does. But that leaves safety to a person in the middle of an emergency.

## The choice

Every node, including the witness, assumes at every start that it may have lost data. A replica does not vote,
acknowledge, campaign or serve until one of two things has happened:

- A leader has committed a new entry, the *recovery entry*, without this replica's help. This is the path of an ordinary
  restart.
- *Every* voter has reported its term and its last log position. This poll is the path after a total power loss, when
  there is no leader.

The replica then adopts the highest term that it has learnt, and treats its vote in that term as already cast. It never
votes for a candidate whose log ends below the position that it has learnt, which we call its *vote floor*.

A cluster is bootstrapped once, by an explicit command. A node with an empty disk never bootstraps one.

## The evidence

We first wrote an abstract model of one Raft group, and gave each row 3 million random runs. Its code was not kept.

| With one bad disk | Runs that broke safety |
|---|---|
| No rule | 124,439 |
| No vote floor | 53,822 |
| The vote is not treated as cast | 59 |
| Only a majority is polled | 25 |
| **The whole rule** | **0** |

With two bad disks, the whole rule gave 0 with five voters, but 605 once groups shrink to three. The recovery entry is
safe with any number of bad disks. The poll is safe only while each past quorum still has one good disk.

The same model showed that the commit index must be saved with the entries, because it decides which set of voters a
node believes in. Without that there were 97,346 violations, even with *good* disks.

We then ran real raft-rs, in the prototype `spikes/witness`. Nothing failed in 8,000 schedules with old and empty disks,
half of which also replayed packets up to 1 s late. When a restarted replica took part at once, 56 of 200 schedules
failed. Without the vote floor, 2 did.

## Our wrong guesses

- **"Reports from a majority are enough."** Node X acknowledges an entry, is rolled back, and polls three nodes that
  lack the entry. The leader then commits the entry on X's earlier acknowledgement, and the next election loses it.
- **"Learners can be left out."** The poll does not ask learners, so a learner may still count a vote that the voter has
  forgotten. That lost an entry or elected two leaders in 100 of 100 runs that were aimed at it. We made a learner count
  a vote only after a later round trip with every live peer. Polling the learners also works, but then a dead learner
  blocks a restart. ([89](89-heartbeats-carry-incarnations.md) has since replaced this rule.)
- **"An incarnation ID that we have not seen means a new incarnation."** Each run of a node's process has such an ID. A
  late packet from an old incarnation lost an entry in 100 of 100 runs. Accepting only greater IDs left 94 of 100 runs
  stuck. A node now accepts a peer's incarnation only when it echoes a heartbeat that was sent after the present one was
  accepted.
- **"The witness can learn its grant again from whoever tells it."** A grant that the witness had forgotten came back,
  and broke P1, the promise of durability, in 100 of 100 runs.
- **"Four reports of five will do."** This cut the waits described below from 249 to 129 in 1,000 runs, and passed 2,000
  schedules. But a form of it that we knew to be unsafe passed them too, so we left it out as unproven.

## The price

After a power loss, one voter that stays down keeps its groups waiting. After 30 random faults with one node left dead,
122 of 500 runs waited for that node's report. The status must therefore name the node, and an operator must be able to
give it up, knowing what that risks ([87](87-offline-recovery-with-a-new-ledger-id.md)).

If every copy is rolled back together, nothing can notice.
