# 17 Recover from a lost quorum online, with `declare-lost`

**Status:** Superseded by [87](87-offline-recovery-with-a-new-ledger-id.md). The `declare-lost` command and the override behind it have been deleted.

- An operator needed a way to go on after a quorum, or the site that served alone, had been destroyed.
- We let the operator declare nodes lost while the cluster ran, after which the survivors elected leaders from their longest logs.
- The declaration was refused if the surviving partitions would not add up. That check lives on in `meridian recover`.

## The problem
Three cases wait for a node however long it takes: a voter that stays down after a power loss, a holder of the grant
that dies, and a lost quorum. Each wait protects something that only the absent node may know. When the machine has
burnt, an operator must be able to give that up.

## The options
1. **One exception for each wait:** skip the lost voter in the census, let the witness revoke the grant, count lost
   voters as abstaining. Each is small, but the third is unsafe as it stands. With A1 and A2 lost, B2 and the witness
   are a majority of the rest, and can elect B2 over an entry that only B1 still has. And they would have to be right in
   every combination, on a path that runs once in ten years.
2. **An offline tool** that rewrites each survivor's disk. The operator must then pick the longest log, for every group.
3. **Start over among the survivors,** by the path that every power loss already takes.

We chose 3. A declaration is a number and a set of nodes, carried in every packet. A survivor that hears it goes mute
and takes a census of *all* survivors, spares too, so the longest surviving log wins. The new voters and the new grant
are functions of the declaration, so there is nothing to agree on. The witness drops its positions. All three waits end
the same way.

## The price, and the details that matter
- The nodes named must be exactly those out of contact, and every group holds an election, healthy or not.
- **It is the disk that is fenced, not the name.** Fencing names for good would leave a cluster on one site for ever. A
  lost node that hears of it stops until its folder is emptied, and then rejoins like any empty disk.
- A lost node that has not heard can still serve whoever reaches it. No protocol can prevent that; the command says so.
- Raft's order of logs finds every committed entry only within a quorum. Among mere survivors, an uncommitted tail from
  a later term can outrank a log with a committed entry that it lacks. Such a log is ranked by its commit index.

## The partitions must still add up
Our first version let each partition go back to its own point, and said so in a warning. That is money made or
destroyed: a credit survives and its debit does not. The simulator showed it once it was allowed to give up commits,
as a ledger that stopped on a channel number which the sender had forgotten. The survivors cannot go back to a common
point, since they have applied and archived what they have. So such a declaration must be refused. But which?

1. **Refuse whenever a commit may be lost.** That refuses the dead holder, which is the reason for the command.
2. **Allow it if no survivor has logged the opening of the epoch.** That passes a clean cut. It cannot judge a site and
   one more machine, where a commit may be lost in principle and almost never is, so it would have to refuse that too.
3. **Know.** Each message between partitions names the log position that it came from. A node keeps the newest such
   position for each partition, passes that on with entries and checkpoints, and stores it with them. A declaration is
   refused exactly when some survivor depends on a position beyond the longest surviving log.

We chose 3. It costs a position for each partition in every append and log write, and the check is one comparison. In
6,000 random runs, 639 declarations were accepted, 35 of them gave up commits, and the books balanced after all of them.
