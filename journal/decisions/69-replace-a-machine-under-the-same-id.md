# 69 A replacement machine keeps the node ID, in a versioned topology

**Status:** Current. Where it says `declare-lost`, an operator now runs `meridian recover` ([87](87-offline-recovery-with-a-new-ledger-id.md)).

- A machine that is given up for dead may only be cut off, and it must never vote beside its replacement.
- The replacement keeps the same Raft ID, and partition 0 logs a new version of the topology, which every packet names.
- A node that knows the new version ignores the old machine, and every quorum includes such a node once the replacement votes.

## The problem
The machines were fixed when the cluster was created. A dead one could come back with an empty disk, but only at its old address,
and only on the assumption that the old process was gone: [admission](03-restarted-node-votes-only-after-recovery.md) takes a new boot as proof that the
last has ended. A machine that is given up for dead may be merely cut off. Then two processes have one vote. The old a1, b2 and the
witness are a majority, and so are the new a1, a2 and b1. Two witnesses can give each site a grant.

## Options
We chose by reasoning, and built one.

| | For | Against |
|---|---|---|
| Edit the cluster file, and revoke the certificate | nothing to build | a restart of every node; safe only once every node has heard, which nobody can know |
| A new Raft ID, and a change of voters in each group | the textbook | the witness's grant is in no group's configuration, so it needs a second protocol; 63 IDs run out |
| A counter for each name, merged like [the policy](55-revocations-spread-by-gossip.md) | needs no quorum | two operators make two machines with one number; nothing shows that the dead disk is not the last copy |
| **The same ID, in a topology whose versions partition 0 logs** | the replacement is only a node with an empty disk | needs partition 0, or `declare-lost` first |

## Why it is safe
Every packet carries the sender's version, and the version at which the sender came in. A node drops a packet from a machine that its
topology has replaced, and one from a later version than it has. Pings carry the topology to whoever may lack it, so the second rule
costs no round trip.

The replacement is admitted as any empty disk is: by a marker that a quorum has committed without it, or by a report from every voter.
Those have the new version on disk. Any quorum with the old machine in it includes one of them, and whoever counts that one's word has
the version too. So peers that have not heard need not be found: they can do nothing without one that has. The witness is no special
case, since a grant is of use only with its vote.

The hello swaps topologies too, but only so that a stale node can meet a newcomer, and a replaced one learns to stop. What never
changes (the cluster's ID, the partitions, the key) now has one home, `Charter`, for both the hello and the data folder.

A change names the machine that it expects, by the version in the operator's file. So it is safe to repeat, and the second of two
operators is refused. It is refused too while the old machine answers, or while one of its partitions has no leader.

## The evidence
In the simulator the old machine is never switched off. It runs on as a *ghost* with the same ID, hears what its friends send to its
successor, and is checked like any node. Without the rule, the script with two witnesses commits two different entries in 50 of 50 runs.

`meridian drill replace-machine --seconds 20` ran once at the contract load, while builds and simulations shared the machine (the bare
round trip and sync had a p99.9 of 10 ms). There was no violation. The outage was 192 ms, from the kill of the leader. The new node was
ready 19.7 s after it was named, and the new witness 0.3 s. p99 over the run was 31.6 ms, which misses the 20 ms of the contract.

## What we got wrong
- **Only the command checked addresses,** against its own file. The outside audit added a machine at a founder's address over HTTP,
  after which no cluster file could have been written. The node now refuses that.
- **A leader that was cut off refused to be replaced,** since it still answered itself. Only a leader that can commit now decides.
- **The client first asked for news only after a failure.** One that is well served while the five other machines are replaced would
  know nobody when its own goes. It now also asks once a minute.

A witness could forge a topology, as it could a declaration of loss, but not one that gives its own name a replica. We considered taking
topologies only from the sites. But the witness may be the only one left that knows a version, and nobody could then hear its vote.
