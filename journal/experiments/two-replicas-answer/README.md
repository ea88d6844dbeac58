# Two replicas confirm each balance

A corruption that every check on one machine misses can reach a member ([ledger-7](../../bugs/ledger-7-flipped-bit-is-answered.md)).
With `balances.patch`, the gateway asks two replicas for a balance, and asks both again until they agree. `node_whose_wrong_balance_fits_its_check_value_does_not_report_it` then passes.

But both answers can be right and still differ, because each replica reads at whichever epoch it has reached. We ran `meridian bench --rate 4000 --seconds 10 --seed 22` once for each row, with a whole lab on three cores of a busy machine. So the counts say more than the times.

| Accounts | Build | Reads checked | Disagreements | p99 of reads |
|---|---|---|---|---|
| 20,000 | Without the patch | 20,845 | | 51 ms |
| 20,000 | With it | 20,843 | 924 | 82 ms |
| 20 | Without | 12,004 | | 1.3 s |
| 20 | With it | 10,743 | 21,943 | 5.1 s |

No memory was corrupt in any run. A busy account, such as a bank's settlement account, may thus never be read, and the repeats slowed the transfers too.
Reading both replicas at one epoch would need each row's earlier balances, which a replica does not keep. We did not build that, nor the same comparison for outcomes.

Neither would end the bug. The two answers are compared on one machine, and one thread then encodes the result. A flip in between leaves every replica in the state of a sound run, so nothing in the cluster can notice it.
