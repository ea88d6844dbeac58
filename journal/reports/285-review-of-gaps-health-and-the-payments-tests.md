# 285: A review of gaps in the history, the judgement of health, and the payments' tests

Model-reviewed, by a model that wrote none of this code. It found no way to an old ID that looks new, or to a short answer that passes for whole.

## A new machine votes before it has the history

| Found | State |
|---|---|
| [replication-77](../bugs/replication-77-the-last-whole-copy-is-replaced.md): the last whole copy could be replaced | Fixed |
| [replication-78](../bugs/replication-78-a-recovery-gives-up-a-copy-that-it-could-fill.md): a recovery emptied a voter that it could fill | Fixed |
| [replication-79](../bugs/replication-79-a-copied-run-covers-unsynced-records.md): a copied run covered unsynced records | Fixed |
| [replication-80](../bugs/replication-80-no-alert-for-missing-history.md): no alert for missing history | Fixed |

One lab of real processes had 7.4 million accounts and 186 MB of history. The first segment was hidden on every source, so that no gap could close.

| Step | Result |
|---|---|
| a1 and a2 are wiped in turn | Both are ready, and lack 155 MB. An old retry, a lookup and a feed are right. A statement whose opening is in the hidden segment gets no answer |
| Site B and a3 are killed | None of those four is answered. No backup is made, and `verify` says that it could check nothing |
| The segments are put back, all are killed, and the ledger is recovered without site B | Nothing is lost, both gaps close, all four are right, and `verify` finds the three copies identical |

The simulator's check of a refused recovery was wrong at seed 159. It counted a survivor with every commit whose old history no survivor had. It now counts a copy with a gap only if a whole survivor has committed that far.

Crashes within each step, a fetch from a source with a gap, and a fallback beside a gap were read, and not tried beyond the existing tests. One lead was not tried:
if the only whole copy ends exactly at a gap's end and cannot replay, it has no bytes by which to compare histories, and cannot fetch from the other either. Both would wait.

## The judgement of health

- A verdict still acts only by sidelining a node or through the grant. The earlier campaign goes through the same checks as any other.
- Every probation ends within ten minutes of the last fault.
- A slow node can hide among busy ones: [replication-81](../bugs/replication-81-a-slow-disk-hides-among-busy-nodes.md), which is open.
- The changed scripts and the black-box limit are as strict as before, or stricter. Promise F18 has gained an exception, which describes less than the old miss did.
- `short_stalls_cause_no_election` fails at seeds 8, 12, 16 and 17 of 18, and passes at CI's six. At seed 8, a1 stalls 15 times in 3.3 s, is sidelined, and hands over its leadership.
  F25 demands that of a machine that stutters, so the two conflict. The script is unchanged.

## The payments' tests

`check_steps` is back. It judged the reference's steps, and the checker sees only those that a client was shown. The rewritten checks of statements and of the audit log's count have lost nothing.
A listing must still have every given account, and now every acknowledged opening too.

`verify/totals.rs` was read for false findings: a cut-off in the checked epoch, one in the archive, a change of the rules within a period, a second reading for returns, and skipped old records. None was found.

## Not read

Object storage, the merging of the index, and the checker's `story`, `effects` and `feeds`.
