# 1491. Open holds are listed by two bytes a row, and a search filters in the command

**Status:** accepted.

When a bank defaulted, nothing listed its open holds, and finding a reference took `grep` over a CSV file. Now there are `GET /v1/members/M/holds`, and `--reference` and `--end-to-end-id`.
The query is an appended variant, and its index is derived, so no stored byte and no other message has changed.

## How a page finds its holds

Holds lie in [flat tables](../../crates/core/ledger/src/books/shared_rows.rs), in places that differ between replicas. A cursor must survive a failover, so it cannot be a place.

| Option | For | Against |
|---|---|---|
| An ordered map for each member | A page costs its length | Every hold and post pays for a tree, which the flat tables had just removed |
| A place as the cursor, bound to one replica | Any bound on a page | A failover or a restart ends the listing |
| Pass over all rows, and keep the next keys. This was built first | Costs a hold nothing | See below. A reservation has no member, so the payee's side looks up each owner |
| **The same, with each row's member in a separate array** | A page visits only that member's rows | A hold writes four more bytes, and looks up one account that is in the cache |

One read of one partition, for 1,000 holds at most, with a cold cache. It is the third best of nine, in the test profile, on a machine with a load average of 80 on 32 cores.
There were 140 members. The large one had a quarter of all holds.

| Holds in the partition | Member | Pass over all rows: payer, payee | Two bytes a row: payer, payee |
|---|---|---|---|
| 1,000 | Ordinary | 0.03, 0.15 ms | 0.01, 0.01 ms |
| 25,000, which is 150,000 in six | Ordinary | 0.5, 3.0 ms | 0.05, 0.07 ms |
| 25,000 | Large | 1.0, 2.6 ms | 0.4, 0.4 ms |
| 524,000, the most | Ordinary | 8.2, 10.5 ms | 0.6, 1.5 ms |
| 524,000 | Large | 8.4, 10.4 ms | 6.7, 5.5 ms |

**The wrong guess** was that a pass over 25,000 rows would take 0.1 ms. At the measured cost, 140 banks that each listed once a second would have taken 40% of every node's execution.
That design also needed bands of accounts to bound its lookups, since a cursor at the last row visited would have shown another member's hold.

A large member's page still visits all its own rows, so its whole listing is quadratic. The slots for holds bound that, and a page counts as 256 reads against a rate limit.
What the four bytes cost a hold was not measured. A plain transfer runs no new code.

The console shows how many holds are open, and no list: it has no page for one member's payments.

## Times

Whole commands on a lab, in the same conditions. Six listings were compared with the file that had made the holds, and were equal.

| With 150,000 holds open | Time |
|---|---|
| `holds`, 893 rows as the payer and 894 as the payee | 0.05 and 0.06 s |
| `holds`, 31,208 rows as the payer and 24,910 as the payee | 0.86 and 0.53 s |
| One page of 894 over HTTP, after the handshake | 0.02 s |
| `statement --reference`, over about 700 postings and over 72,678 | 0.09 and 2.4 s. The whole statement took 3.0 s |

A search reads every page of its period, as `grep` did. An index of references would make every transfer pay for a rare question.
