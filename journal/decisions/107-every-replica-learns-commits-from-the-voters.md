# 107 Every replica learns of a commit from the voters, without waiting for the leader

**Status:** Current. It also deletes ReadIndex ([04](04-readindex-and-no-leases.md)), because a read now waits for a barrier in the log.

- Each gateway is answered by a replica near it, so every replica needs the news of a commit, and plain Raft brings it to the other site last.
- Voters now acknowledge to all data replicas, and each replica counts. In a simulated cluster the other site has an entry after 1.75 ms instead of 3.5 ms.
- The price is 27 packets for an entry instead of 15. The guard against voters that lose their disks needed no new field in any packet.

## The problem

While only leaders answered clients, a follower could hear of a commit a tick late and nobody noticed. Under the epoch commit every replica
executes the log, and an epoch can be executed only when it has committed in every log. For a replica in the other site from the leader, the
entry crosses the link, the acknowledgement crosses back, and the commit index crosses a third time. That replica also waited for its own
fsync, so one stalled disk delayed all the answers of its node.

## The options

The times are from the proposal of one entry until each replica may execute it. They come from the replication crate's scenarios, where a
packet takes 0.25 ms within a site and 1 ms between sites, and an fsync takes 0.5 ms. The packets are those of one group for one entry.

| Option | Leader | Its site | The other site | Packets |
|---|---|---|---|---|
| Send the commit index at once, in an empty append that is acknowledged. We built this first, and counted but did not time it | | | | 20 |
| Send it at once, in a message that is not answered | 2.5 ms | 2.75 ms | 3.5 ms | 15 |
| **Let every replica count the acknowledgements** | 2.5 ms | 2.5 ms | 1.75 ms | 27 |

The second option remains as the fallback: in single-site mode, during a change of voters, when a commit needs the witness, and for a
follower that cannot hear enough voters. The leader works out from the heartbeats which followers need it. The others get the commit index
with the next entry. In a scenario with steady load the leader sends 250 appends and never a commit index by itself. Without that
judgement it sends 250 of those as well.

We did not put the acknowledgements of all groups into one packet, although they share an fsync. With six groups on a node, that would replace
17 packets for each group by at most 30 for all of them. The simulator's scripts hold packets back by group, and would have lost that aim. It is
the first thing to try if these packets show in a profile.

We have no trustworthy figure from real processes yet. Three runs of `meridian bench` with each of the last two options, at 3,000 transfers a
second, cost 438 to 475 µs of CPU for a transfer without counting and 440 to 461 µs with it. The machine was so overloaded by other work that
their latencies mean nothing.

## The rule, and what breaks without each part

[The design page](../../docs/design/replication.md#learning-of-a-commit) states the rule. Each condition has a switch, and the simulator has a
script that passes with it and fails without it.

| Without | The script shows |
|---|---|
| `LearnOwnTerm` | A replica executes an entry that the next leader has replaced. A second script is figure 8 of the Raft paper |
| `LearnFromSameTerm` | A new leader commits its first entry on one disk, with two acknowledgements of the entry that it replaced |
| `LearnFromVoters` | The leader and the learner commit with a voter of their own site, and the other site has no copy |
| `LearnOutsideJoint` | While a learner replaces a voter, one site has three voters, and they commit alone |
| `LearnBeforeControl` | A replica with a stalled disk counts a former voter, and the real voters elect a leader without the entry |

## Voters that lose their disks

The first design put a vector of incarnation numbers into every acknowledgement, and a replica counted only those whose vector equalled its own.
A reviewing model suggested that the filters which protect a leader ([89](89-heartbeats-carry-incarnations.md)) would protect a follower too, since they
run before a packet reaches its group. We changed our small model of one group to use those filters in place of the vectors. It passed
1,000,000 random schedules in each of four settings, and all 10,992,760 states of a case with one entry, two emptied disks and one election.
So a follower only has to drop a peer's acknowledgement when a leader would. The script `learner_misses_the_restart_of_a_voter_that_forgot`
checks this in the real code, and loses a committed entry when the incarnations are not compared.

## Two positions in the log

A learnt commit could have advanced the index that replication calls *applied*. But that index also decides which entries may leave memory,
which configuration is in force, and whether a replica may be promoted, and all of those assume that the entry is on this disk. So the log has a
second position, *handed out*, which only the executor and the checkpoints see. Nothing that decides an election or the witness gate reads it.

A checkpoint waits until this node's log holds the entries that made its epoch stable. With that wait removed, the simulator found a checkpoint
ahead of its log in 4 of 60 random runs.

## What we got wrong

- The first rule looked for control entries only after the leader's commit index. But a change of voters takes effect on a replica only once it
  is on that replica's disk, and we had just stopped waiting for that disk. A review found this before it was built.
- The simulator's check of a leader's majority counted the leader's disk, and every acknowledgement that had been sent. Once leaders sent
  acknowledgements too, it counted the leader twice. No run failed, because the check had only become weaker. We found it by reading.
- We expected a leader with a stalled disk to go on answering its own clients. It answers reads, and the other nodes answer transfers, but its
  own gateway must look each new transfer ID up on that same disk.
