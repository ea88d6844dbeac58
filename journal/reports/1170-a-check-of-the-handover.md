# 1170: A check of the handover

A model that wrote none of it read [the argument for the handover](../../docs/design/replication.md#why-it-is-safe) against the code at `98cfd300`, and attacked real processes of `219eabb3`.
It found no schedule in which the running ledger loses an acknowledged transfer, reads a stale balance or commits in both sites. It found a silent loss in `recover`, a wait without end, and a wait that the status did not explain.

## The claims
| Claim | Verdict |
|---|---|
| 1. Answers are at or below the witness's position | Holds. The entries before a replacement of the witness are the stated exception. `recover` relied on it even for a disk that was seen to be old: see below |
| 2. Quorums share the witness or two replicas | Holds |
| 3. While an heir is named or ended | Holds. A sealed entry carries its leader's commit index, so the heir cannot have a later control entry without knowing the earlier one to be committed |
| 4. Across changes of voters | Holds. A move in the heir's site changes its voters without joint consensus, but every such quorum has the witness. A move together with a witness that goes back was not worked through to the end |
| 5. The former holder commits nothing | Holds |
| 6. The witness cannot alter the log | Holds for forgery, and was too strong. The end of its run is not sealed, so a false witness could offer a deposed leader's entries to a replica that knows of no commit there. A false vote does as much harm. The claim is reworded. This was read, and not run |
| 7. A witness that has lost its disk | Holds for safety. The new floor could strand a handover: see below |
| 8. A full or damaged witness | Holds |
| "When there is none" | Each case is as stated. The stranded handover was a fifth |
| A truthful vouch under an heir | Holds. It ended the wait for a dead heir, and had no effect while the new holder was away |

[Decision 1060](../decisions/1060-operators-vouch-for-the-disks.md) argues that a started witness must wait for a dead site. That holds: site A and the witness read the same in both histories, and both are within the fault model.
It proves only that no rule serves after the death of *either* site. As the decision says, a rule for one chosen site is possible, so waiting in that half of the cases is a choice.

## What broke
| Find | Now |
|---|---|
| [`recover` reported no loss beside an old witness](../bugs/operations-1171-recover-trusted-an-old-witness.md), and lacked 101 of 252 transfers | Fixed where a survivor shows the disk to be old. Where none can, it lacked 20 of 61, which is the documented limit |
| [A restart of the witness stranded a handover](../bugs/replication-1172-a-restart-of-the-witness-stranded-a-handover.md) | Fixed |
| While a restarted witness waited for a dead heir, the status said "an election", and advised no vouch | Fixed by the handover's author, with the script `witness_restarts_as_the_heir_dies` |
| `automatic_handover` was true while the heir's machines reached the witness but not each other, and so could not take over | [Open](../bugs/replication-1173-the-status-promises-a-handover-to-a-split-site.md). Nothing is lost, and the status gives the reason once the holder is gone |

## What ran
Four random runs had every kind of request, holds among them, and an independent checker of the record. Each also checked that a site which was cut from the other and from the witness gave no final answer. Every promise held.

| Machines | Faults, besides cuts and pauses of the holder | Handovers | Steps of payments |
|---|---|---|---|
| 6 | An emptied witness, and three old disks of it | 7 | 13,187 |
| 6 | 14 power losses, an empty and two old disks in the heir's site, and a full disk at the witness twice | 5 | 12,646 |
| 6 | 31 power losses, and an eviction | 11 | 6,125 |
| 12 | One machine added and two removed, between the cuts | 6 | 11,377 |

25 directed schedules ran under a light load, and afterwards every acknowledged transfer was looked up. They include the death of the heir, or of one of its machines, at the handover; restarts of either site, of the witness and of everything;
a replaced witness; an evicted and a drained heir; and `recover` after half a handover and after a whole one. With an heir, the witness could be replaced only once the link was back, as documented.

## What did not run
- The two fixes ran only in unit tests and in the simulator's scripts, and not on real processes. No random seeds were run.
- The full disk was `lab fill-disk`, and no real file system. No move was under way during a handover. No clones, no false witness, no generation counter, and no rate above a few hundred a second.
