# 115 Attacks on the epoch commit

**Status:** A report on `9ecd066`, by a reviewing model who wrote none of it. The repairs are in `fc857c9`, `a0e1607` and `5ab4817`.

- A hostile reading found no way to lose, double or misdecide a transfer, to read a stale balance, or to halt a node with a request.
- It found four faults, in what happens once memory is corrupt or an archive cannot be read. Each has a script that failed in 12 of 12 runs before its repair.
- A rolling upgrade cannot change the rules of execution, although the guide promised that consecutive releases work together. A test now notices such a change.

## The review before the code

Another reviewing model attacked the design in writing before it was built. That text is lost, and this is what other entries show of it.

| What it found | Entry |
|---|---|
| A replica with a stalled disk could count the acknowledgement of a former voter | [107](../decisions/107-every-replica-learns-commits-from-the-voters.md) |
| Truncating a log in a recovery reopens epochs, and Raft does not spread an edit to an entry | [108](../decisions/108-recovery-cuts-the-logs-at-one-epoch.md) |
| A corrupt dormant account could reach a second replica in a checkpoint, and the two would confirm each other | [109](../decisions/109-test-the-executors-against-a-naive-ledger.md) |
| The two legs of a transfer could get different times | [110](../decisions/110-one-settlement-time-for-each-epoch.md) |

A first review of the code was cut short after two repairs. `0fcf058` takes the leadership from a replica whose execution lags, and we found no fault in it.
`fc517d1` passes a lookup to the next replica when an archive cannot answer it, and had the first fault below.

## What we found

| Fault | Its effect | Script |
|---|---|---|
| A lookup was passed to the next replica that was alive, even one that was copying the partition | That replica's answer was too old to use, so the gateway settled nothing until the copy ended | `lookups_pass_over_a_replica_that_is_copying` |
| Any replica halted when two others contradicted it | Two replicas that share a corrupt sender halted each healthy one that heard them first. systemd does not restart a halted node | `two_followers_with_the_same_wrong_result_halt_nobody_else` |
| With two replicas left, a disagreement halted neither | Both went on answering their clients, one of them wrongly, for up to 2,048 epochs. In a quiet ledger that can be hours | `last_two_replicas_decide_nothing_while_they_disagree` |
| The status knew nothing of execution | A ledger that had stopped for lack of a confirmation was reported as serving. `MeridianUnavailable` would not fire, and `meridian recover` would refuse to run | `only_other_replica_has_a_stalled_archive` |

The runbook also had nothing on a node that halts. The node's last message advised a restart, which cannot help once a wrong receipt is in the log.

We argued about these repairs for the second and third faults, and built only the last.

| Option | Verdict |
|---|---|
| Wait a few ticks for a confirmation before halting | Rejected. A corrupt leader would give wrong answers for that much longer |
| Let a contradicted leader transfer its leadership, and let the next receipt decide | Rejected. It could hand over to one of the two wrong replicas, which would then log a wrong receipt |
| Let a contradicted leader refuse commands | Not enough. The other logs would go on, and its partition would go on voting on their transfers |
| **A contradicted leader logs nothing, and halts only if most of the working replicas contradict it. Followers are judged by the receipts alone** | Chosen. The first contradiction stops every log, and a healthy replica's next report, normally within 10 ms, starts them again |

## Upgrades

The design asked that execution change only at a logged entry, which would switch all replicas at one epoch. That entry does not exist. We worked out
from the code what mixed releases would do, and did not run any.

- The last release with two-phase commit and this one refuse each other, and each other's data directories and backups. Nothing converts a ledger.
- Two releases with equal format versions and different rules would run together. They would answer one transfer differently, until those that
  disagree with the leader halt. An upgraded node would also halt when it replayed an entry whose result had changed.
- A new version of `postcard` could do the same, because a message's checksum depends on the pieces in which the message is serialized.

`this_release_executes_a_history_exactly_as_the_last_one_did` now compares the logs of a fixed history, with their receipts, against a stored hash. It failed
for both changes that we tried: declining a postponed credit, and choosing the time differently. It sees only the rules that its history uses.
[The guide](../../docs/operations.md#upgrade) now says what an upgrade cannot change.

## What held, and why

These are arguments from reading the code.

| Attack | Why it fails |
|---|---|
| A learnt commit, and then a power loss with one member absent | Three voters have the entry, the poll hears two of them, and the vote floor is the longest log |
| A learnt commit during a change of voters, or under a grant | Counting stops at the first control entry that has not taken effect. Three of four data voters are a quorum whoever holds the grant |
| An acknowledgement for a log that has since been truncated | A replica acknowledges only while its last fsynced entry is of its current term, and a leader never replaces its own entries |
| Some replicas resume after a power loss, and the rest then see a leader and may not | Nobody campaigns unless it could commit, so the rest get recovery entries |
| An ID is decided between its lookup and its execution | The lookup names the offset to which it searched, and the request is not new unless the dedup window begins at or before it. The window is in the checkpoint |
| A restored ledger has an empty dedup window | The window begins at the archive's end, and a lookup that ends earlier is not used |
| A barrier from before a restart, or from an earlier read | Each process numbers its barriers from a random start, and a read accepts only the numbers that were sent after it arrived |
| A command is logged twice, or after its call got `forbidden` | The second request for an ID stays undecided. Nothing is logged before the owner is known, and owners never change |
| A copy of a chain overtakes, or admission cuts a chain to one transfer | A transfer is logged only behind final answers or in the same entry. The API returns one reply for each transfer that it admitted |
| Every replica of a partition restarts or is copied while another partition needs its votes | Checkpoints are of stable epochs, so a replay computes all later messages again |
| A recovery that loses nothing changes an acknowledged outcome, because it drops receipts and the dedup window depends on the stable epoch | It keeps every receipt up to the last epoch that all logs have one for, so the same epochs are announced as stable |
| A recovered ledger is backed up and restored, and its old cut applies to the new logs | A restore makes a new topology, which has no cuts |
| A cut-off, a backup or a change sees half a transfer | All act after the third pass of one epoch |
| A result arrives for a replica that has moved away | A replica is dropped only once its lookups, scans, checkpoint and copy have ended |
| A request causes a panic | Every sum is checked or 128 bits wide, and a credit is accepted only if it fits together with all the others |

Gateways do not forward calls, as the design had planned. A node takes a stalled partition's messages from another replica, so it holds up no log, and its own clients get `retry`.

## Faults that last

The simulator's random runs require service only after every fault has been healed. One stalled log now stops every transfer, so we also tried faults that stay.
A temporary script drew from fifteen kinds: cut links, dead, paused or slow machines and sites, lossy networks, wrong timers, and slow, hung, unreadable or
stalled disks. It waited 2.5 s after the last, and then required a transfer in every partition. The bound on unstable epochs was 128.

| Machines in a site | Faults | Runs | Runs with no service |
|---|---|---|---|
| Three | 1 | 450 | 0 |
| Six | 1 | 150 | 0 |
| Three | 2 | 900 | 7 |
| Six | 2 | 500 | 2 |
| Three | 3 | 1,200 | 40 |

No run broke a promise, and every one recovered once it was healed. We judged the 49 from their lists of faults, and did not trace them. In 46, the faults had left no quorum, or had
taken the witness before a failover that needed it. The other three had two replicas left, one with a stalled archive. That led us to the fourth fault above.

## What we left

- **One corrupt machine can still stop others.** With six machines in a site, a corrupt balance on one leader halted the other leader too in 24 of 24 runs, and the other ten machines took over.
  If a leader and one more replica take the same wrong message, the whole ledger stops until a disaster recovery. A unit test covers the plan of that recovery, and nothing runs it from end to end.
- **The messages in a receipt are checked only when it is replayed.** If they are corrupted in the leader's memory, a later restart halts on them.
- **The leader of a stalled log goes on starting epochs,** because it counts only its committed epochs as waiting. A stall of 0.6 s left about 640 epochs to execute, where the design page
  had promised 32. Each takes two hops when partitions are on different machines, so this lengthens an outage there. We corrected the page, and did not measure the delay.
- **A recovery keeps in memory every epoch between its stable epoch and the end of the longest log.** We estimate 13 kB an epoch for a node with six partitions, and so 2 GB if one log is 90 s ahead at full load.
- **A corrupt epoch number is believed.** If one node's memory raised the latest epoch by billions, every leader would log it, and every replica would execute all the epochs in between. Only a backup would help.
- **A large call that opens accounts is not sent again** if a leader drops it after 200 ms in its queue. It gets `retry` after 1.5 s.
