# 2010: A lone site stops before its witness is full

**Status:** Current.

A lone site acknowledges nothing that only it has, unless operators set `witness_space_mib` to 0. The witness acknowledges an entry only if it has written it.

## Problem
The witness's acknowledgement meant either "I have the entry" or "I have its position". Three layers could choose the second in silence: the leader, the witness's replica, and its log.
"Protected" was then guessed from heartbeats. That caused [replication-2000](../bugs/replication-2000-the-witness-acknowledged-entries-that-it-dropped.md),
[replication-2004](../bugs/replication-2004-protected-was-guessed-from-heartbeats.md) and [replication-2006](../bugs/replication-2006-a-lone-site-outran-its-witness.md).

## Options
| Question | Option | Result |
|---|---|---|
| A write without room | The store tells replication in advance how much it can take | Not built. Two ready segments may be 4 MiB, and a burst is that much for each partition |
| | It stores the write without its entries, and reports that | Not built. The stored state would name entries that are not there |
| | **It fails whole, and the witness goes back to what its disk has** | Kept. Votes and bare positions are written again |
| Who enforces the setting | The witness rejects entries, as before | Not kept. No change of voters, and no replacement of a machine, could then commit |
| | **The leaders stop logging requests** | Kept. The witness exceeds the setting by what was in flight |
| What ends the wait on a full disk | Only freeing space | Not kept. The other site's return must be enough |
| | **Also a bare position of what two replicas of the other site have** | Kept |
| Where "the other site has the start" is kept | A new field | Not built. It would need version 10 |
| | **The stored `shared` index, with 0 for "no copy"** | Kept. No format changes, and a leader only waits more, so nothing is gated |
| If the other site has lost its disks | Stop, as for any unprotected site | Not built. Replacing a destroyed site would be an outage |
| | **Go on, and say so** | Kept. The witness's space still counts, since those disks may only have failed to mount |
| The default space | As much as the witness's disk has | Not built, until [recovery-2009](../bugs/recovery-2009-a-recovery-holds-all-the-witnesss-entries-in-memory.md) is fixed |

## Wrong guesses
- We began every new run where the leader's log did. After a recovery from a full witness, that sent the whole outage to the witness again, and filled it at once: 4 of 4 simulated runs stopped. A run now begins at the present commit if the other site has no copy.
- We used index 1 for "no news" of the other site, because every log reaches it. A run that began at index 1 took that for proof. The simulator's new check found it in 2 of its first 150 random runs.
- We took the other site's last heartbeats for all that it had. A leader whose log began after those saw a gap, and stopped, although the witness had lost nothing (seed 52000016, with 500 bytes of retained log). Every commit from before the grant now counts as shared.
- We let one replica of the other site make a run count again. A model then lost 1,797 of 1,803 transfers with a protected site and that one machine, which the manual rules out. It takes two.
- The witness still evicted a site while its disk was in its reserve, which now stopped every payment with all machines up. The same model found that. The eviction waits for room.

## What it costs
| | Before | Now |
|---|---|---|
| The other site is down for longer than the witness's space lasts | Service, unprotected | `retry`, until someone acts |
| The witness's disk is full, and a site is lost | Service, unprotected | `retry` |
| The witness loses entries that no leader has any more | Service, unprotected | `retry`, until the other site is back or protection is waived |
| The holder is lost while the witness is full | A wait, and a recovery with a loss | A handover |

After a disaster recovery the lost site has no copy, and the witness still fills. Operators must bring that site back in time, or waive protection.
