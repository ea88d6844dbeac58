# replication-22: A node that had got all its replicas in a lost history deleted the only copy of that history

**Status:** Fixed. The node keeps its disk and is named. So is a machine that was added only in the lost history, if [the ledger has recorded its version](#the-list-is-complete).

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of [replication-20](replication-20-the-ledger-adopts-a-lost-topology.md), and then in the replication scenarios. We added a4, let four replicas move to it, and put every other disk back to a time
between the addition and the moves. When a4 returned, it deleted its logs and joined the ledger, and nothing said that transfers were lost. With that fix taken out, a4 kept its logs and was named.

## Cause
The leader now logs the present topology under a later version, which the returning node adopts. That topology gave a4 no replica, so it had no log to compare, and a node without replicas deletes its old logs at once.

## Fix
The first fix made a node refuse a topology that took away all its replicas, if the `changed_at` of one of those groups was earlier than in its own. The node then looked as if it were down.
It also still deleted its logs once the ledger had made a later move in each of its groups, which we have now reproduced. A topology cannot show which history a log is of, so that refusal is gone.

The logs are now compared instead. A node names the last commit and the fingerprints of each *former log* in its heartbeats, and the group's leader confirms or contradicts them, by the rule for stranded logs.
The node believes only a leader that can commit, and only an answer that repeats those marks. Until all its former logs are confirmed it deletes none. It also starts no replica, and no move to it begins,
because catching up from an empty log would pass for proof of its history. If a log is contradicted while every group serves, the node withdraws and says so in its heartbeats.
A node with no replica does not store that. It need not, because it has no vote, and keeps its logs until they are compared again.

A log without commits needs no answer, and nor does one from before a disaster recovery. A machine that is being removed is dismissed only once its logs are confirmed, or it is down or has withdrawn.

**What is left.**
- A machine that was added only in the lost history exits as if it had been removed, and keeps its disk. The status names only the topology's machines, and listening to others would undo the fence around replaced ones.
- By reading, a former log that is longer than the ledger's and ends in a later term is contradicted only when the ledger has grown as long, because a deposed leader sees the same in an honest log. It is kept, and the status says that its node waits for the leaders.
- By reading, the marks do not tell apart the two histories of a leader that was [reverted with its memory](promises-2-a-node-with-lost-commits-waited-silently.md).

**We looked again for a small way to name that machine, and found none.** Nothing was built.

- The machine cannot tell by itself. One that was removed while it was down also has its logs, and is also shown a later topology without it.
- The ledger's nodes cannot tell from their topology, which keeps no former machines. If the ledger has made as many changes as were lost, the returning machine's version is not even later than theirs.
- Otherwise partition 0's leader does see a topology that its log lacks, and could name the added machines from its memory. That would pass the test, which asks that leader. But no other node's status would say it, and a restart
  would end it for good, because the machine has exited by then.

A real fix would log such machines in the topology, and needs a new command with which an operator dismisses them. It would also need a list of all former machines, for the case in which the version is not later.

## Tests
`a_node_keeps_its_lost_commits_although_it_got_all_its_replicas_in_the_lost_history` failed without any fix, and `a_node_keeps_its_lost_commits_although_the_ledger_has_since_made_later_moves_in_every_group` with the first,
both with "a4 has deleted its logs". `the_status_names_a_node_that_got_all_its_replicas_in_a_lost_history` failed with the first fix too.
`a_node_deletes_the_logs_that_have_moved_away_once_their_leaders_have_compared_them` and `a_machine_that_is_removed_deletes_all_its_logs_first` check that an honest node is not held up.
`the_status_names_a_machine_that_was_added_only_in_a_lost_history` is expected to fail. We did not run any of them on real processes.

## Cost
A heartbeat has three more fields, which take three bytes while no log waits. A log that has moved is deleted about two heartbeats later, and a running machine is removed that much later.
A node that cannot reach the leader of a former log starts no new replica meanwhile. One whose former log is more than 8,000 leaders old must now be emptied by an operator. Speed was not measured.

## Review
A second model read the first fix, and found no honest history in which `changed_at` falls. That model wrote the second fix.

A second model, who wrote neither, found by running that the second fix made a voter with an old disk and the leaders wait for each other: see [replication-41](replication-41-a-voter-and-the-leaders-wait-for-each-other.md).
Without old disks, 90 random scenarios of removals, power losses, cuts and pauses, half of them with six machines a site, left no node withdrawn, no removal unfinished and no log undeleted.
On real processes under load, with kills, power losses and a cut, three additions, two removals and a replacement ended, left no archive behind and broke no promise. The process tests of machines and recovery passed.
By reading, the witness's new fields are dropped or never read, and a recovery's term exceeds that of every survivor's former log. `World::add` now starts the machine that it has added, which weakens no test, and the new plant guards the same harm as the old one.

Two things remain by reading. A restart starts the replicas of the stored topology although former logs are unconfirmed, but it deletes none and does not load their epochs.
And a verdict lacks the guard of `has_rival_leader`, so a just-woken leader of a lost history could contradict an honest log. It would have to have the ledger's topology and the highest term, and to have heard none of its group's other replicas yet.

## The machine is named
Partition 0's leader stores the names once the version with which it outbids the lost topology has committed in its own term, and [every data node keeps them until a recovery](../decisions/405-every-node-stores-that-a-history-was-lost.md).
`the_status_names_a_machine_that_was_added_only_in_a_lost_history` now passes, after a restart and at every data node. It was not run on real processes.
That test had never reached its situation, because the scenarios started every node with a topology that had a4. It now checks that the ledger lacks it.

If the machine's version is not the later one, the ledger sees only a machine that was removed while it was down. Its last log line no longer tells the operator to erase the disk in that case.
`the_status_names_a_machine_of_a_lost_history_although_the_ledger_has_a_later_topology` is expected to fail. Closing it needs a list of former machines in the topology, which earlier ledgers lack.

## An earlier topology names a commit
No list of former machines is needed. A machine has a replica only after a move, and its topology names the commit at which that move ended. In one history, each group's leader has that commit, and its own topology names the same one or a later one.
So a node now passes on the topology of a machine that it does not know, and a leader that finds either untrue stores the loss and the machine's name. Topologies from before a recovery are not compared.

That test has left the known issues, and now also asks a node that does not lead. `a_machine_that_was_removed_while_it_was_down_shows_no_loss` guards against a false alarm. Neither ran on real processes.

Two cases remained once the ledger's version is as high. One is a machine that never had a replica, and so holds no transfer: `the_status_names_a_machine_of_a_lost_history_that_never_had_a_replica` was expected to fail.
The other has no test: both histories have the same term at each of those commits, and the ledger has made a later move in each of those groups.

## The machines are compared too
In both cases the ledger has made changes of its own, which the returning topology lacks. Every data node now checks two things, which hold between any two versions of one history without a recovery:

- A machine that is there now, and had joined by the earlier version, is in that version under the same name.
- There are enough versions in between. Each arrival takes one, and each removal two, because `Change::apply` and `rebalance::dismiss` change one machine at a time.

That also shows a machine that was *replaced* only in the lost history, which no move gave away. The status then tells of the loss without a name, since the name is in use.
`the_status_names_a_machine_of_a_lost_history_that_never_had_a_replica` passes with the same steps. `the_status_names_a_machine_whose_topology_lacks_one_that_had_joined_by_then` covers the first check.

**What no comparison can show.** Take these two histories, which both begin by adding a4 as version 1.

1. a4 is removed while it is down, in versions 2 and 3. b3 is replaced in version 4.
2. Version 1 is lost. b3 is replaced four times.

a4 has the same disk in both, and the ledger the same topology, so whatever names a4 in the second raises a false alarm in the first.
Only a list of former machines differs. Each process now keeps one, of the versions that it has adopted, and other machines under one of those numbers prove a loss. That needs no new format or protocol.
`the_status_names_a_machine_without_replicas_although_the_ledger_could_have_removed_it` has left the known issues with the same steps. It was not run on real processes.

The list is not stored, so the case stays open once every data node has restarted: `the_status_names_a_machine_that_could_have_been_removed_although_every_node_has_restarted` is expected to fail.
A log entry would not do, because logs are compacted. The node's state, the topology and a checkpoint's header would each need a new format, which we did not build.
The machine keeps its disk. It holds transfers only if, besides, both histories have the same term at each of its moves, and the ledger has made a later move in each of those groups.

## The list is stored
Each data node now keeps that list in its stored state, behind a tag that earlier states cannot have. That test has left the known issues with the same steps, and still checks the honest history for a false alarm. It was not run on real processes.
A recovery clears the list. It takes about 40 bytes for each change of seven machines, by calculation, and keeps the last 64.

What is left needs every data node to have missed that version or forgotten it: by an empty disk, by 64 later changes, or because an earlier release adopted it. The two histories above then again leave the same disks.
No bounded list can do better, since the returning machine may be of any version.

## The list is complete
That proof covers only a bounded list, and nothing forces the bound: the list grows by one entry for each act of an operator. So nothing is dropped any more.
From version 10 on, each data node also sends its list to the others every 5 s, and they take the versions that they lack. An emptied or new machine thus soon knows all that any peer does.
A peer of another history, or with another version of the topology, is not believed, and a node's own entry always stands.

`the_status_names_a_machine_that_could_have_been_removed_after_any_number_of_changes` and `the_status_names_a_machine_that_could_have_been_removed_although_a_node_has_started_empty` fail without these two changes. Neither was run on real processes.

What is left is a version that no data node has a record of, because an earlier release adopted or dropped it. The cost is about 40 bytes in each write of a node's state for every change of machines.

## Evidence from outside
A follower of a feed or a standby now stops the ledger as soon as its disks have gone back ([decision 1080](../decisions/1080-a-feed-cursor-proves-a-loss.md)). The cases above then need a loss that neither has seen.
