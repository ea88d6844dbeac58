# 1761 A verdict on each known loss and wrong answer

A model read the bug file of each line under *Lost transfers* and *Wrong answers* in the README, and asked whether it has an argument that no fix exists, or an attempt that failed.
Three had a small fix left to try, and all three were built. One large one was not. Two lacked the argument, and now have it. The arguments are that two histories give the nodes the same inputs, and none is machine-checked.

| Line | Verdict | Where |
|---|---|---|
| Every disk goes back | **Narrowed:** the ledger can wait for named followers. Impossible for what nobody outside has seen | [1760](../decisions/1760-wait-for-named-followers.md), [replication-2](../bugs/replication-2-a-quorum-of-empty-disks.md#why-old-disks-can-pass) |
| `recover` then reports no loss | **Narrowed:** a cursor now contradicts it, and stops the new ledger. The report itself cannot be better | [operations-47](../bugs/operations-47-a-recovery-trusted-the-outbid-copy-of-a-disk.md) |
| The same with an old witness | The same. The argument was missing, and is new | [operations-1171](../bugs/operations-1171-recover-trusted-an-old-witness.md#what-is-left) |
| A machine that only the lost history added | **Fixed** for restarts, which had been neither tried nor impossible. Impossible once no node remembers that version | [replication-22](../bugs/replication-22-a-node-deleted-the-only-lost-commits.md#the-list-is-stored) |
| A replica that has moved, or cannot replay its log | No bounded record can tell, and an attempt failed. Comparing such a replica's archive, which is not bounded, was **not tried** | [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md#pins-and-check-values), [the attempt](../experiments/lost-histories/README.md) |
| A transfer of a replica's last milliseconds | Impossible: its disk is that of an entry which never committed | The same |
| A restore that knows of no loss | Impossible | [operations-423](../bugs/operations-423-a-restore-hid-a-stored-loss.md#why-no-more-is-possible) |
| Two reverted machines | Impossible, while a site and the witness can take over | [replication-531](../bugs/replication-531-what-a-copy-can-still-do.md#two-machines) |
| A cloned or reverted witness | Impossible. The argument for a handover is new, and that case still has no test | [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md) |
| A lone site is destroyed with the witness, or beside one that is full or emptied | Impossible: no copy survives. For a full or emptied witness the only other course is to stop the one site that serves, which the promises rule out | [The promises](../../docs/promises.md#when-a-site-is-lost) |
| A reverted leader's early time | Three attempts failed. Impossible if every timer stops | [replication-531](../bugs/replication-531-what-a-copy-can-still-do.md#if-the-wall-clock-goes-back-too) |
| Fault B | Impossible while the old site reaches nobody who knows. What a standby can add is not judged here | [operations-421](../bugs/operations-421-a-site-that-was-given-up-took-a-new-witness.md#why-nothing-is-left-to-try), [operations-67](../bugs/operations-67-recoveries-with-different-witnesses.md#why-the-rest-is-open), [clients-1](../bugs/clients-1-paying-into-an-obsolete-site.md#what-no-client-can-prevent) |
| Fault C | Impossible from the survivors' disks, and an attempt failed. The same about a standby | [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md#why-the-senders-must-be-trusted) |
| Fault D | Impossible on one machine | [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md) |
| Clocks that read alike | Impossible, and two attempts failed | [ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md), [ledger-442](../bugs/ledger-442-small-jumps-pass-the-promised-200-ms.md), [ledger-703](../bugs/ledger-703-a-slow-report-confirms-wrong-clocks.md) |
| A hold keeps an account open | Three promises contradict each other, and the refusal is true | [promises-556](../bugs/promises-556-a-hold-keeps-an-empty-account-open.md) |
