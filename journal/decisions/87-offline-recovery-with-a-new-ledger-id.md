# 87 Disaster recovery is offline, and starts a ledger with a new ID

**Status:** Current. It supersedes the override of [17](17-online-unsafe-recovery.md) and [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md), whose last commit is `814882d`. [93](93-simulate-recovery-with-a-history-per-ledger.md), [94](../reports/94-recovery-drill.md) and [95](../reports/95-fifth-audit.md) test it, and [96](96-tell-log-corruption-from-a-torn-write.md) corrects it.

- The online command for unsafe recovery, `declare-lost`, could spend money twice, and three rounds of patches had not converged.
- `meridian recover` stops the survivors, appends an ordinary Raft membership change to their logs, and gives their data directories a new ledger ID.
- A running node has no recovery code at all. Declarations, pledges, eras, fencing and refounding are deleted.

## The problem
A safety review of `814882d` listed eleven ways in which things could still go wrong, and ten of the audit's earlier bugs were in the
override too. On real processes, the same 1,000 settled at both sites after a successful override. After another, an empty account paid
900. Four of the cases had one cause: a declaration was a message, and it took effect whenever a node happened to hear it, perhaps days
later from a volume that had failed to mount.

## The options
| Option | Verdict |
|---|---|
| Go on patching the override | Each patch added a state (pledges, rival declarations), and each new state met the grant, the moves and the bad disks. Rejected |
| Restore from the survivors, as from a backup | It reads the whole archive again: over four hours for a terabyte. Rejected |
| Replay each log offline, write a checkpoint, and start with empty logs | This shares more with `restore`. But every replica that lacks a few entries must then copy a whole checkpoint, and the plan must know the ledger, which is about to be rewritten. Not built |
| **Keep the logs, and append a change of voters** | Chosen. The plan reads no payload, and Raft catches the other replicas up |

These were argued and not raced, since they differ in what they can promise rather than in speed. What the recovery shares with `restore` is
the ledger ID, the checks that keep folders and peers of different IDs apart, the record of the predecessor, and all that members do.

## The choices within it
**No new kind of log entry.** The conversion writes `Voters`, `Voters` and `Settled` in a new term, marked as committed, and only to the
longest logs. A shorter log still names the old voters, so it must not lead or guide a census. The topology already had a position for this,
`changed_at`, which moves used for a similar purpose. It now bounds the floor of every admission.

**The steps run through a shell, not through the nodes' ports.** A call that seals or converts would be one more message that can arrive
late. It would also need a node that is well enough to answer, and a node cannot write its own cluster file. The price is that the operator
needs root on the survivors, which anyone who may give up a data center should have.

**The dry run reads the live log.** We first meant to ask running nodes through the API, and read stopped ones from disk. That is two paths,
and opening the log's engine cuts off a torn tail, so it would not have been dry. The engine is now given a folder of links and a file system
that ignores writes. Running nodes are read at different moments, so they are read twice: references first, and logs second.

**There is no prepare phase.** A phase that stores the plan everywhere before any folder changes would only move the commit point. The first
folder that stores the plan commits to it. Every cluster file changes before that, so a survivor that is given an old volume does not start.

**`Causes` stays.** We meant to delete it, and to compare the channels' counters instead. That needs every checkpoint loaded, and it is not
exact: a deposed leader's tail can post other messages under the same numbers. The old check had a like flaw. It compared positions by
Raft's order, so a cause at (term 4, index 20) passed against a log that ended at (5, 10). The plan now asks whether the log holds it.

**The warning is derived, and not a table.** Consider the first committed entry that the kept log lacks. It was committed by voters that
this log names, on lost disks only. `recovery/src/risk.rs` asks whether those disks could have done so. This showed that the old table was
wrong to call a site and the witness free to lose: they can grant and commit by themselves in the moment before they die.

**The time of a loss comes from a file.** Entries have no time yet. The time at which a survivor received an entry would be wrong in the
dangerous direction, since a replica that is catching up receives old entries late. So each node notes, once a second, a time before which it
is known to have had everything.

**A lost witness does not block service.** Requiring a new witness first would keep P1 to the letter and need no flag, but it would make the
operator find a machine in the middle of a disaster. The grant now says whether a witness has recorded it. Until one has, a restarted site
does not wait for a witness; as soon as one has, it does again.

**Too few survivors are refused.** One replica in each site used to commit on two disks. An empty machine counts as a survivor, so the
operator can always make up the numbers, even if only one machine has data.

**A member that is down is never given a vote.** The override kept lost machines out of the voters with a list. The general rule needs no list.

## Two tests that were wrong
`three_voters_restart_without_the_witness` and `three_voters_restart_and_one_has_a_bad_disk` demanded that a site serve alone after a power
loss, with the witness down. To that site, this is the same as having been given up. Both now demand refusal until the witness is back, and
then the same service as before. The price is a wait when the only site loses power while the witness is also down.

## What is left
Cutting all logs back to a consistent point would end the refusal when the surviving site was still catching up. It belongs with the next
commit protocol, whose epochs give such a point.

## What an attack on real processes found
A reviewer who had not written the command ran 128 random disasters against it, killing it 215 times, and no verdict was broken. About 55
directed runs then found the following. Nearly all concern what the command believes about its inputs, which the simulator takes on trust.

| What went wrong | Why | The fix |
|---|---|---|
| With an old cluster file, the command founded a second ledger beside one that served, and the same money was spent in both | A node's answer `ledger_changed` was treated as silence | The command refuses if any node or folder names a newer ledger |
| With an old cluster file, a dry run printed the verdict of the previous recovery | A finished plan looked unfinished to that file | The command moves on to the plan's ledger, and judges the present disaster |
| A log whose newest file was cut short or deleted counted as whole | Nothing outside the log said how long it had been | The file `up-to-date` now also holds each partition's index. Damage inside a file is the subject of [96](96-tell-log-corruption-from-a-torn-write.md) |
| The empty log of a replica that had just moved in was kept, and the partition lost its accounts | An empty log on a founding disk was taken for a partition that had never been written | That holds only until the partition's members first change |
| Two operators at once left the survivors split between two IDs | Each could overwrite the ID that the other had written to a machine | A machine refuses an earlier ID, as a Paxos acceptor refuses an earlier ballot |
| A rerun with other survivors went on without asking | We thought that one confirmation covered whatever followed | It asks, and a machine that has returned too late is refused before anything changes |
| The refusal advised a restore where giving up one survivor was enough | The plan stopped at the first survivor that did not add up | It tries again without that survivor, and names those to give up |

Our wrong guess was that an old cluster file could only cause a refusal. One limit remains, and no command can remove it: an operator who has
an old file, and who can reach no machine of the newer ledger, can still found a second one.
