# 80 The third audit: maintenance, machine changes and backups

**Status:** A report on commit `6739bcb`. [82](82-fourth-audit.md) is the next audit.

- A reviewing model extended the independent checker to maintenance, machine changes, backups and `verify`, and added the Porcupine linearizability checker.
- Reading found one wrong answer after a restore, an attack added a machine at another's address, and runs found drained nodes that still served.
- The entry also lists where the audit itself was wrong.

In one afternoon the ledger gained planned work, changes of machines, backups and `verify`. The audit ([60](60-second-audit.md)) knew
none of them. A reviewing model who wrote none of that code extended it, and then ran it all on `6739bcb`. [testing/audit.md](../../testing/audit.md), at that commit, had the counts.

## Choices
| Question | Chosen | Why not the other |
|---|---|---|
| When to take backups | All the time, amid the faults, and restore the slowest and some drawn ones | A quiet backup never meets a cut that is slow to reach one partition. Restoring all 229 would take hours |
| What to hold a restore against | The first cluster's record | Its own books can add up and still contradict what a member was told, as bug 7 did |
| Porcupine | One model for each account, with the history split wherever nothing is under way | The whole ledger is not one instant and does not claim to be. An unsplit history of a busy account was not tried |
| Planned work and accidents | Two labs of 180 s | One lab for both lists would keep a record twice the size in memory |
| The attacks | Rewritten in Go, under the one command | They were scripts outside the repository |

Porcupine adds something: the bounds of P4 allow any balance between them, and a planted read of half a relay's sum is within them. It
ordered 1,018,964 reads, and ran out of its 200 ms for 12. It found no bug.

## What found what
- **Reading** found the one wrong answer. A restore finished a lone claim against the balance at the cut, so a transfer that had settled could be
  declined for ever ([72](../decisions/72-backup-is-the-archive-and-a-consistent-cut.md)). It was fixed before the driver could restore, and the faulty build was never run. So we know that
  the rule catches a planted outcome, and not that these runs reach that race.
- **An attack** got a machine in at another's address. A first fix missed the founders, whose addresses are not in the topology.
- **Runs** found three ways in which a drained node still served: 3 calls of 17,309, 13 of 21,117, and after the first fixes 3 of 19,134. Every
  answer was right, and a grace of 100 ms in the rule would have hidden them all. The rule stayed, and the system was mended.

## Where the audit itself was wrong
| What failed | Why | Now |
|---|---|---|
| `verify` called a cluster sound just after a bit was flipped | The node logged a repair meanwhile, most likely its scrub's. Three repeats by hand were all found | The bit is flipped on all six replicas, and each must be named |
| "A cut-off never changes", once in the power run | A member asked for a cut-off from 25 ms before its first account. The API says that it has no position, and the checker made one up | A member's rows must equal the operator's. The same record was judged again |
| A planted error was missed | It added 9 to `complete_through`, which is 0 on a fifth of the pages, so it could plant nothing | It is set beyond the page's own postings |
| Openings were "unreadable", and a member's probe got 400 | The new driver misread their `results`, and the probe lacked a new parameter | Mended |

Someone else checked the first two.

## Other people's tests
Nine changes to tests were reviewed. One was weaker: after a change of machines, the simulator no longer asked that leaders be balanced
between the sites. That was put back. The others were as strict, or stricter.

## Limits of the last pass
The first request for separate machines was refused for lack of room, so there was no trial on them before the last pass. The lossy plan is new,
and the older four are as they were. The power plan's failing record was too large to bring back, so only its verdicts were kept.
