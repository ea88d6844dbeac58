# 03 A restarted node does not vote until it has learnt what it may have forgotten

**Status:** Current, except for the rule for learners, which [89](89-heartbeats-carry-incarnations.md) replaces. [87](87-offline-recovery-with-a-new-ledger-id.md) is how an operator now gives up a voter that stays down.

- Raft assumes that a node remembers its votes and acknowledgements, but a node cannot tell whether its disk was restored or replaced.
- After every start, a replica therefore takes no part until a leader has committed an entry without it, or every voter has reported its term and log position.
- The price is that, after a total power loss, one voter that stays down keeps its groups waiting.

## The problem
Raft assumes that a node remembers its votes and acknowledgements. A replaced disk, a restored backup or a reverted
virtual machine breaks that, and one is enough to fork the ledger: while A serves alone, a restored A1 (or W) makes a
majority of the old voters with B1 and B2. raft-rs does panic on finding its log short, but votes freely until then.

A disk's UUID catches only an empty disk, and a boot counter is rolled back with everything else. **A node cannot tell
a restore from a restart.** Asking the operator to say which it is, as TigerBeetle's `recover` does, leaves safety to
the person having the worst day.

## The choice
Every start is suspect, the witness's too. A replica neither votes, acknowledges, campaigns nor serves until either
- a leader commits a fresh marker without it (an ordinary restart), or
- *every* voter has reported its term and last position (a total power loss, where there is no leader).

It then takes the highest term, counts its vote in that term as spent, and never votes for a log below that position,
its *floor*. A cluster is created once and on purpose; an empty disk never creates one.

## The evidence
First an abstract model of one group, with 3 million random runs a row. Its code was not kept.

| One bad disk | Runs that broke safety |
|---|---|
| No rule | 124,439 |
| No floor | 53,822 |
| Vote not counted as spent | 59 |
| Only a majority asked | 25 |
| **The whole rule** | **0** |

With two bad disks it was 0 with five voters, but 605 once groups shrink to three. The marker is safe with any number
of bad disks; the census only while each past quorum keeps a good one. The same model showed that the commit index must
be saved with the entries (97,346 violations otherwise, with *good* disks): it decides which voters a node believes in.

Then real raft-rs, in `spikes/witness`: no failure in 8,000 schedules with old and empty disks, half of them with
packets replayed up to 1 s late. Without the silence 56 of 200 failed, and without the floor 2.

## Wrong guesses
- **A majority's reports are enough.** X acknowledges an entry, is rolled back, and asks three nodes that lack it. The
  leader commits it on X's old word, and the next election loses it.
- **Learners can be left out.** No census asks a learner, so it may still count a vote that the voter has forgotten:
  a lost entry or two leaders in 100 of 100 aimed runs. It now counts one only after a later round trip with every live
  peer. Asking learners also works, but then a dead one blocks a restart. ([89](89-heartbeats-carry-incarnations.md) has since replaced this rule.)
- **Any new boot ID means a new boot.** A late packet from an old boot lost an entry in 100 of 100 runs. Taking only
  greater IDs left 94 of 100 stuck. A boot is now accepted only when it echoes a ping sent after the present one was.
- **The witness can relearn its grant from whoever tells it.** A forgotten grant came back and broke P1 in 100 of 100.
- **Four reports of five will do.** It cut the waits below from 249 to 129 in 1,000, and passed 2,000 schedules. But so
  did a form of it known to be unsafe, so we left it out as unproven.

## The price
After a power loss, one voter that stays down keeps its groups waiting. After 30 random faults with one node left dead,
122 of 500 runs waited for that node's report. Status must name the node, and an operator must be able to declare it
lost, knowing what that risks. If every copy is rolled back together, nothing can notice.
