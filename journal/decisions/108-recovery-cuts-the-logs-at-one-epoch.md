# 108 A disaster recovery cuts all logs at one epoch, and records the cut in the topology

**Status:** Current. It supersedes two choices of [87](87-offline-recovery-with-a-new-ledger-id.md): to read no payload, and to keep a record of the dependencies between partitions. It keeps the choice of [97](97-recovery-keeps-undecided-requests.md).

- The partitions execute each epoch together, so a recovery that keeps each partition's longest log whole can keep a credit whose debit is lost.
- The plan now finds the last epoch that every kept log reaches, and the last that is stable in them. Nodes drop later commands and receipts as they read the old entries.
- No log is rewritten. A copy whose checkpoint is later than the stable epoch is deleted and copied again, and the command refuses only if a partition has no other.

## The problem

A partition's log holds its own transfers, and a *receipt* for each epoch, with the messages that the other partitions sent it. If one
log has lost its last entries, the others' receipts still describe them. A replica that replays such a receipt posts a credit that has
no debit. The old commit protocol recorded which commits each entry depended on, and the plan refused when one was lost. Nothing fed
that record once transfers were executed in epochs.

A small model of the protocol had shown what is needed. The logs are cut at one epoch, the receipts that are not stable in what remains
are dropped, and the partitions execute those epochs again. The model also showed that the mistakes are rare enough to escape a short
test. Keeping the unstable receipts failed 23 of its 2,000 runs, and accepting any checkpoint before the cut failed 29.

A review of the design on paper then found two faults that the model could not have, because it had no Raft and no skipped epochs:

- **Truncating a log reopens epochs.** One log has entries for epochs 38 and 45, and another ends at 41 with a transfer that was declined
  for lack of funds. Cut at 41, the first log ends at 38. Its next leader may log a credit in 39, and the declined transfer then settles.
- **Raft does not spread an edit.** If the recovery removes a receipt from one survivor's entry, the term and the index stay the same.
  Another survivor that has the entry keeps the receipt, and posts the credit.

## The options

We argued about these, and built only the last.

| Option | What it needs | Verdict |
|---|---|---|
| Execute the logs offline as far as the cut, write checkpoints, and start with empty logs | Every partition's accounts and archive in one process, although they are on different machines | Rejected. Every other replica must then copy a whole checkpoint |
| Truncate every survivor's log to the stable epoch, and write the kept entries again in a new term | Lowering commit indexes, carrying over the changes of voters that were among the entries, and an empty entry for each log that ends before the cut | Rejected. It changes the part of the conversion that was hardest to get right |
| **Leave the entries as they are, and apply the cut when they are decoded** | Three numbers for each recovery, which every node must know before it reads an entry | Chosen. Raft's part of the conversion is unchanged |

With the last option both faults are impossible. An entry after the cut stays in the log without its commands, so the epochs before it
stay closed. Every replica decodes the same bytes in the same way, whether it had them before the recovery or is sent them afterwards.

The price is that a running node has a few lines for recovery again, in `node/src/entry.rs`. Unlike the online command that we
[gave up](17-online-unsafe-recovery.md), they do not depend on when any message arrives.

## The choices within it

**The cut is the latest epoch that the survivors can complete,** and not the latest that they know to be committed, for the reason in
[97](97-recovery-keeps-undecided-requests.md). A transfer is acknowledged only once every log has committed its epoch. So if no commit
is lost, the cut drops no acknowledged transfer, and execution gives each the same outcome again.

**The cut is stored in the topology.** A node already ignores every peer whose topology is newer than its own, and it stores the topology
no later than the entries that follow. An empty or lagging replica therefore cannot get an old entry without the cut.

**The cut applies to the entries of earlier terms.** Our first design stored the index at which each kept log ended. That fails when a
second recovery keeps a shorter log than the first, because the newest ledger's own entries then get indexes below the first recovery's.
A recovery's term already separates its entries from all earlier ones, and is one number for all partitions. We never remove a cut,
since each is three numbers, and it is hard to know when no log holds an earlier entry.

**An epoch is stable only if its receipts agree.** Receipts that do not agree halt every replica, and a recovery is the only way to remove
them. The plan therefore compares the last 4,096 receipts of each log. The admin partition has compared the earlier ones.

**A copy that cannot start from the stable epoch is given up.** Its checkpoint is later than that epoch, or it is the longest log and
lacks the receipt of its own checkpoint, as it does just after a state transfer. The old command told the operator to give up the whole
machine. Now the conversion deletes that one partition's log and checkpoint there. A shorter log may then be the longest, so the plan
repeats until no such copy is left. This can happen only if commits are lost, so the verdict is then always a warning, even when
the lost machines could not have committed anything by themselves. So is it when a survivor has the receipt of an epoch after the cut.

**A lookup counts only for stable epochs.** A request says how far the gateway searched the archive for its ID, and the dedup window
covers the rest. After a recovery, the epochs after the stable one may write other records at the same offsets. An ID that is decided
there can leave the window while a request from the old ledger still claims to have searched that far, and is then decided twice.

| Repair | Verdict |
|---|---|
| Treat the lookups in all epochs that are executed again as too old | Rejected. It would undo acknowledged transfers even when nothing is lost |
| Lower each lookup to the archive's end at the stable epoch | Rejected. The partition that decodes the request does not know that offset, because it is in another partition's archive |
| Put the stable epoch in every request | Rejected. It adds bytes to every transfer for the sake of a rare event |
| **No ID is new while a decision that is not stable has left the window** | Chosen. It is a rule of ordinary execution, and needs no knowledge of the recovery |

Without a recovery the chosen rule changes nothing, because an archive holds only stable epochs. A lookup can reach the start of the
window only if everything before it is stable.

**The epochs after the stable one wait for a commit in every log.** The conversion marks the kept log as committed, although its last
entries may be on one disk. A replica therefore sends nothing for those epochs until its log has committed an entry of the new ledger.

**The time in the verdict needed no change.** It was already the earliest over all partitions, and every log had committed the epoch of
a transfer that was acknowledged before it. Only the copies that are given up must not count towards it.

**The archives needed no change either.** The store already shows only the bytes that a checkpoint or a replay has confirmed, and replaces
the rest where it differs.

## How we know

Each of these scripts fails in all five runs that we made with its rule broken.

| The script | What we broke | What went wrong |
|---|---|---|
| `recovery_does_not_reopen_an_epoch_that_a_log_skipped` | Entries after the cut are dropped whole | A leader logged an epoch that was closed |
| `recovery_drops_a_lost_credit_from_every_replica` | One survivor ignores the cut | Its result differed from the others' |
| `recovery_drops_the_receipts_of_entries_that_another_log_has_lost` | All receipts before the cut are kept | A receipt contradicted the execution of the logs |
| `recovery_gives_up_a_checkpoint_between_the_stable_epoch_and_the_cut` | Any checkpoint before the cut is accepted | That replica's result differed from the others' |
| `recovery_does_not_trust_a_lookup_in_an_archive_that_it_gave_up` | The rule on lookups | An ID was decided twice |
| `recovery_does_not_execute_an_epoch_that_another_log_has_on_one_disk` | Replicas do not wait for a commit | A transfer was acknowledged from one disk |
| `later_recoveries_keep_the_first_cut` | A recovery forgets the earlier cuts | The dropped receipts came back |

We then made 3,000 random runs with recoveries: 2,700 with three to six machines in a site, and 300 with six. They completed 3,982
recoveries. Three runs failed, and none for a reason that we could trace to the cut. In two, the check of settlement times had forgotten
the wrong clock of a machine that was replaced, and they pass now that it remembers. In the third, nine partitions on separate machines
never came within that run's tiny bound of four unstable epochs, so their leaders logged receipts for ever. Only three of the first
2,700 runs' recoveries gave up a copy, so that path rests mainly on its script.

## What we got wrong

We first let replicas execute the kept logs at once, as they had under the old commit protocol, where a partition answered nothing
until it had a leader. Now a transfer's outcome depends on every log, and not only on those that it involves. A random run found
a transfer that was acknowledged while another partition had its epoch on one disk, which breaks promise P1.

Our first form of the rule on lookups used the epoch in which the window's older generation began. That also postponed requests that
had no need of it, when the generation began with the first decision after the stable epoch. We also updated the window's stable epoch
after the images for a verification had been taken, so that those differed from a checkpoint of the same epoch. The simulator found that.

## What is left

If one surviving log is far ahead of the cut, all the epochs in between are executed as empty ones before the new ledger serves. They
are at most the epochs since that log's checkpoint, so the time does not grow with the history. We have not measured it.

The command still refuses if every copy of some partition has a checkpoint after the stable epoch. That takes a site that was lost while
the other was catching up, and only a backup helps then.
