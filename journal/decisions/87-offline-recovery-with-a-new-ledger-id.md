# 87 Disaster recovery is offline, and starts a ledger with a new ID

**Status:** Current. It supersedes the override of [17](17-online-unsafe-recovery.md) and [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md), whose last commit is `814882d`. [93](93-simulate-recovery-with-a-history-per-ledger.md), [94](../reports/94-recovery-drill.md) and [95](../reports/95-fifth-audit.md) test it, and [96](96-tell-log-corruption-from-a-torn-write.md) and [97](97-recovery-keeps-undecided-requests.md) correct it. [101](101-recovery-requires-a-witness.md) supersedes its choice to run without a witness, and [108](108-recovery-cuts-the-logs-at-one-epoch.md) its choice to keep each log whole.

- The online command for unsafe recovery, `declare-lost`, could spend money twice, and three rounds of patches had not converged.
- `meridian recover` stops the survivors, appends an ordinary Raft membership change to their logs, and gives their data directories a new ledger ID.
- A running node has no recovery code at all. Declarations, pledges, eras, fencing and refounding are deleted.

## The problem

When the machines that hold a quorum are destroyed, an operator must be able to go on with the survivors. Our first tool
for that was `declare-lost`, which we called the override ([17](17-online-unsafe-recovery.md)). It sent the running
nodes a *declaration* that certain nodes were lost.

A safety review of commit `814882d` listed eleven ways in which things could still go wrong. Ten of the bugs that the
audits had found earlier were in the override too. On real processes, the same 1,000 was spent at both sites after a
successful override. After another, an empty account paid 900.

Four of the cases had one cause. A declaration was a message, so it took effect whenever a node happened to receive it.
That could be days later, from a volume that had failed to mount.

## The options

| Option | Verdict |
|---|---|
| Go on patching the override | Rejected. Each patch added a state, such as pledges and rival declarations ([83](../reports/83-review-of-the-grant-and-unsafe-recovery.md)), and each new state interacted with the grant, with replica moves and with bad disks |
| Restore from the survivors, as from a backup | Rejected. It reads the whole archive again, which takes over four hours for a terabyte |
| Replay each log offline, write a checkpoint, and start with empty logs | Not built. It shares more code with `restore`. But every replica that lacks a few entries must then copy a whole checkpoint, and the recovery must understand the ledger's commands, which are about to be rewritten |
| **Keep the Raft logs, and append a change of voters** | Chosen. The recovery reads no entry's payload, and Raft catches the other replicas up |

We argued about these options and did not benchmark them, since they differ in what they can promise and not in speed.
The recovery shares several things with `restore`: the ledger ID, the checks that keep data directories and peers of
different IDs apart, the record of the preceding ledger, and everything that member banks must do.

## How it works

The command reads the survivors' data directories, and makes a *plan*. The plan keeps each partition's longest log,
chooses new voters, and says what may be lost. The command then stops and *seals* every survivor, and only after that
*converts* each directory to a new ledger ID ([88](88-ordered-ledger-id-in-every-answer.md)).
[docs/recovery.md](../../docs/recovery.md) is the operator's guide.

## The choices within it

**There is no new kind of log entry.** The conversion appends the entries of an ordinary membership change (then named
`Voters`, `Voters` and `Settled`). They are in a new term, are marked as committed, and go only to the longest logs. A
shorter log still names the old voters, so its replica must not lead, and must not decide whom a restarting replica
polls ([03](03-restarted-node-votes-only-after-recovery.md)). The topology already had a log position for this,
`changed_at`, which replica moves used for a similar purpose. It is now a lower bound on the vote floor of every replica
that restarts.

**The steps run through a shell, and not through the nodes' API.** A call that seals or converts a node would be one
more message that can arrive late. It would also need a node that is well enough to answer, and a node cannot write its
own cluster file. The price is that the operator needs root on the survivors. Anyone who may give up a data center
should have that.

**The dry run reads the log of a running node.** We first meant to ask running nodes through the API, and to read
stopped ones from disk. That makes two code paths. Also, opening raft-engine truncates a torn write at the end of the
log, so the dry run would have changed the disk. The library is now given a directory of links, and a file system that
ignores writes. Running nodes are read at different moments, so we read them twice: first each partition's references to
other partitions' logs, and then the logs.

**There is no prepare phase.** A phase that stores the plan everywhere before any directory changes would only move the
commit point. The recovery is committed when the first directory stores the plan. Every survivor's cluster file changes
before that, so a survivor that is later given an old volume does not start.

**We keep the record of dependencies between partitions** (then named `Causes`). Each message between partitions names
the log position that produced it, so the plan can tell whether a surviving credit depends on a debit that is lost. We
had meant to delete this record, and to compare the channels' sequence numbers instead. That needs every checkpoint
loaded, and it is not exact: the uncommitted tail of a deposed leader can send other messages under the same numbers.
The override's check had a similar flaw. It compared positions in Raft's order, so a dependency on (term 4, index 20)
passed against a log that ended at (5, 10). The plan now asks whether the log holds that entry.

**The warning of data loss is derived, and not looked up in a table.** Consider the first committed entry that the kept
log lacks. It was committed by voters that this log names, and only on disks that are lost. The code (then
`recovery/src/risk.rs`) asks whether the lost disks could have committed anything by themselves. This showed that our
old table was wrong to say that one site and the witness can be lost at no cost. The witness can give that site the
grant, and the site can commit alone, in the moment before both die.

**The time from which transfers may be lost comes from a file.** Log entries have no timestamp yet. The time at which a
survivor received an entry would be wrong in the dangerous direction, because a replica that is catching up receives old
entries late. So once a second, each node records a time before which it is known to have had every commit.

**A lost witness does not block service.** (Superseded by [101](101-recovery-requires-a-witness.md), because this let a site serve a fork.) Requiring a new witness first would keep promise P1 to the letter, and would
need no flag. But the operator would have to find a machine in the middle of a disaster. Instead, the grant now says
whether a witness has recorded it. Until one has, a restarted site does not wait for a witness. As soon as one has, it
waits again.

**The command refuses too few survivors.** With one replica in each site, the override used to commit on only two disks.
An empty machine counts as a survivor, so the operator can always make up the numbers, even if only one machine has
data.

**A replica that is down is never made a voter.** The override kept a list of lost machines to keep them out of the
voters. This general rule needs no list.

## Two tests that were wrong

`three_voters_restart_without_the_witness` and `three_voters_restart_and_one_has_a_bad_disk` demanded that a site serve
alone after a power loss, while the witness is down. But that site cannot tell this situation from one in which a
recovery has given it up. Both tests now demand that it refuses until the witness is back, and then serves as before.
The price is a wait when the only serving site loses power while the witness is also down.

## What is left

The command refuses if the surviving site was still catching up, so that its partitions do not add up. Truncating all
the logs to a consistent point would end that refusal. That work belongs with the next commit protocol, whose epochs
give such a point.

## What an attack on real processes found

A reviewing model who had not written the command ran 128 random disasters against it, and killed it 215 times. None of its
verdicts was broken. About 55 directed runs then found the faults below. Nearly all concern what the command believes
about its inputs, which the simulator takes on trust.

| What went wrong | Why | The fix |
|---|---|---|
| Given an old cluster file, the command started a second ledger beside one that was serving, and the same money was spent in both | It treated a node's answer `ledger_changed` as no answer | The command refuses if any node or data directory names a newer ledger |
| Given an old cluster file, a dry run printed the verdict of the previous recovery | A finished plan looked unfinished when compared with that file | The command moves on to the plan's ledger, and judges the present disaster |
| A log whose newest file was truncated or deleted counted as whole | Nothing outside the log said how long it had been | The file `up-to-date` now also holds each partition's log index. Damage inside a file is the subject of [96](96-tell-log-corruption-from-a-torn-write.md) |
| The empty log of a replica that had just moved in was kept, and the partition lost its accounts | An empty log on one of the cluster's initial disks was taken for a partition that had never been written | That inference is now made only until the partition's replicas first change |
| Two operators at once left the survivors split between two ledger IDs | Each could overwrite the ID that the other had written to a machine | A machine refuses an earlier ID, as a Paxos acceptor refuses an earlier ballot |
| A second run with other survivors went on without asking | We thought that one confirmation covered whatever followed | The command asks again, and refuses a machine that has returned too late before it changes anything |
| The refusal advised a restore where giving up one survivor was enough | The plan stopped at the first survivor whose partitions did not add up | It tries again without that survivor, and names the ones to give up |

Our wrong guess was that an old cluster file could only cause a refusal. One limit remains, and no command can remove
it. An operator who has an old cluster file, and who can reach no machine of the newer ledger, can still start a second
one.
