# 92 Keep a suite of planted bugs, and check invariants in random runs

**Status:** Current. The command is `cargo run -p meridian-plants`, and the lists are in that crate. [109](109-test-the-executors-against-a-naive-ledger.md) adds the plants of the commit in epochs.

- Of 20 one-line bugs that a review planted, random simulator runs used to catch 12, and five were caught by nothing.
- Eighteen still apply. Each now has a script that catches it, and 2,000 random runs catch all 18.
- That gain comes from checking the design's invariants. Random runs go on to show real harm for only 10 to 14 of them.

## The problem
A safety review planted 20 bugs by hand, and gave each 2,000 seeds. Four of the 12 catches rested on one or two seeds. The simulator covered
96% of the lines of `replication`, so coverage had told us nothing. The experiment was a patch, which would have stopped applying within days.

We call those 20 the baseline. Numbers 15 and 16 were in fencing and eras, which [87](87-offline-recovery-with-a-new-ledger-id.md) deleted. Number 14
moved from the override to `recovery`.

## Where the plants live
| Option | Why, or why not |
|---|---|
| Switches in the source, like `Rule` | They ship in the product, and each makes a safety rule harder to read |
| A patch for each plant | It needs a build for each, and any change to a nearby line spoils it |
| A mutation tool such as `cargo-mutants` | We did not try it. It builds once for each mutant, and a mutant needs 4 CPU minutes of seeds |
| **A list of quotations, wrapped in a switch in a copy of the source** | Chosen. It builds once, and with every switch off the copy evaluates the product's own expressions |

The whole suite takes 7 minutes on 12 threads. An ordinary test checks that each quotation still occurs exactly once. Four quotations
went stale in the first hour, as other work landed.

Branches are probed in the same way. Coverage instrumentation needs an `llvm-cov` as new as the compiler, and for branches a nightly flag.
A probe can also ask for more than a branch can, such as "refused because of the floor alone".

## Making chance better
| Option | Result |
|---|---|
| More seeds | Six of the bugs failed in no run of 2,000, so we could not even say how many more it would take |
| Replay the scripts as random moves | It would catch these bugs and no others |
| **Check invariants** (`sim/src/invariants/protocol.rs`, `quorums.rs`) | Chosen. A lost transfer needs three or four faults in a row, and the invariant behind it breaks at the first |
| **Strike just after an event** (`sim/src/triggers.rs`) | Chosen, with a smaller gain. The kill that follows a vote is aimed at the voter or the candidate |

A broken invariant does not end the run. Otherwise it would hide whether a promise breaks too, and the test that removes each `Rule` would
prove less than it did. For the same reason, a plant's script must do more than break an invariant, unless the plant is listed as harmless.

Each cell counts the runs of 2,000 that failed. "Harm" is a broken promise, a broken guarantee of Raft, a panic, or a cluster that stays stuck.
"Invariant" is a run in which only an invariant broke. We tuned on seeds below 3,000, and changed no move after seeing those from 1,000,000.
The figures are from `87fafe1`, and include the gains from the fakes of [91](91-realistic-disks-in-the-simulator.md). "Before" is from `814882d`.

| | Bug | Before | From seed 0: harm | invariant | From 1,000,000: harm | invariant |
|---|---|---|---|---|---|---|
| 1 | A spare stands in for a live voter | 0 | 0 | 1,198 | 0 | 1,213 |
| 2 | Two copies pass the gate | 167 | 213 | 737 | 214 | 743 |
| 3 | The witness votes twice | 33 | 19 | 396 | 30 | 441 |
| 4 | The witness votes before its sync | 0 | 0 | 1,999 | 0 | 1,999 |
| 5 | The witness tells of a grant before its sync | 0 | 0 | 1,542 | 0 | 1,562 |
| 6 | The grant is released when one group has closed it | 346 | 414 | 0 | 428 | 0 |
| 7 | The grant is released before its closing commits | 36 | 12 | 0 | 14 | 0 |
| 8 | The vote is not spent at admission | 0 | 0 | 63 | 1 | 70 |
| 9 | A census leaves one voter out | 1 | 2 | 9 | 4 | 6 |
| 10 | A replica acknowledges before its sync | 1,653 | 1,690 | 310 | 1,704 | 296 |
| 11 | Changes of voters overlap | 1,735 | 1,819 | 0 | 1,846 | 0 |
| 12 | A read joins a round that has begun | 0 | 0 | 1,999 | 1 | 1,999 |
| 13 | Packets for an earlier boot count | 2 | 0 | 947 | 1 | 955 |
| 14 | A recovery keeps an effect without its cause | 1 or 2 | 12 | 0 | 6 | 0 |
| 17 | The expected accounts age early | 1 | 0 | 44 | 0 | 33 |
| 18 | The commit index is not stored | 42 | 27 | 0 | 20 | 0 |
| 19 | A fetch drops acknowledged entries | 0 | 0 | 3 | 1 | 6 |
| 20 | A closed epoch is used | 73 | 57 | 0 | 57 | 0 |
| | Boots are not compared ([89](89-heartbeats-carry-incarnations.md)) | | 0 | 1 | 0 | 1 |
| | Two narrower mistakes in that rule | | 0 | 0 | 0 | 0 |

The table leaves out one stuck run under bug 9, which was a backlog under tiny bounds and seems to have nothing to do with the bug.
The harm columns have hardly moved, and bugs 7 and 18 are caught less often than before, probably because the new moves take time from the old ones.
The last three plants depend on their scripts.

## The five that nothing caught
**19 loses a transfer.** A fetch must outlast a change of leader, and end while the new leader's entries wait for the disk. The fake fetch
took at most 80 ms, where a real one takes minutes, so a fault can now stretch it.

**8 elects two leaders of one term.** The winner's disk hangs, so no log shows its term, and one of its voters loses its disk.

**4 does too, although we first took it for harmless.** Our first script crashed only the witness, and passed, because admission spends the
vote. But admission learns the term from the other disks. The bug turns an ordinary crash into a third bad disk, and with two real ones the term is forgotten.

**5 is harmless.** Hearing of a grant lets a leader log `Open`, and nothing else. To commit in one site or to shrink the voters, it needs the
witness's acknowledgement under that epoch. That acknowledgement waits for a write which holds the grant too. So a grant that a crash erases was
never used, which is the case that the witness's filter and outbidding already handle ([83](../reports/83-review-of-the-grant-and-unsafe-recovery.md)). A release that is told early is
true anyway, since it follows from committed entries. The rule stays, because without it every crash of the witness could need those rare paths.

**1 is harmless.** The rule lets a spare stand in only for a voter that the leader believes to be down. That belief comes from a timeout, and may
be wrong at any moment. So whatever the bug lets through the gate, the correct code lets through after a false alarm, and no safety can rest
on the rule. The entry is still on two disks of the holder, and the spare can be elected (`learner_holds_the_only_full_log`). The rule only
spares a failover from waiting for that.

## Branches that chance does not reach
The list has 49 branches. Seven are marked as rare, each with its reason, and the suite fails if 2,000 seeds miss any other. These four were
missed in both ranges of seeds:

| Branch | Reached by a script? |
|---|---|
| The witness outbids a grant that it has forgotten | Yes |
| A packet from before a replica left the group is dropped | Yes |
| A start drops entries that do not continue the checkpoint | Yes, by a new one. It passes even if the entries are kept, so nothing shows that this rule is needed |
| A replica below its floor refuses a hand-over | No. A leader makes the offer only to a replica that has its whole log |

## What we got wrong
- "No node votes twice in a term, across its disks" is not an invariant of this design. A forgotten vote may be cast again once nobody can count
  the first. We check instead that a member never votes in the term of its admission.
- We also assumed that votes leave in the order of their terms. One write can release two in either order, and 4 runs in 3,000 were false alarms.
- When the census gained a second check, bug 9 had to change both. Its quotation still applied, so the cheap test could not notice.
  Only the count of a probed branch, which fell from 3,000 to 14, gave it away.
