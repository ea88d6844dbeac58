# 1612: A whole day from the manual, and the cap under faults

**Summary.** A model that wrote none of the code ran a day as the house and as banks, and raced debits at caps on real processes, on `e209c65c`. P14 and P15 held in every run.
Reading the code then showed [a needless decline in an operator's ordered batch](../bugs/ledger-1610-an-ordered-row-lacked-its-batchs-headroom.md), and two messages misled.

## The day

It used only the manual and `--help`: onboarding, caps, holds, an ordered batch, a default, cut-offs, a settlement under the two-person rule, three seals, and searches by reference.

- `book` was killed five times, after 50 to 250 ms, and then run twice at once. Every net was booked once. No kill fell between two of its acts, and the two runs at once had only a refused member left.
- Seals held for members and for a viewer, also after a restore, and as UTF-16 or with a byte order mark. An edited seal and a wrong signer failed.
- Of 60 variants of the directory, 41 gave the same report, and 19 were refused with a cause. None was misread.
- Caps of 2^63 − 1, positions beyond 64 bits, and `stop-debits` while the disks are within their reserve all worked.

| What misled | Now |
|---|---|
| After a restore, the list of what to repeat lacked stops of debits and caps | [Fixed](../bugs/operations-1611-the-list-after-a-loss-lacked-stops-and-caps.md) |
| `settlement book --member 7` said that the nets do not add up | [Fixed](../bugs/operations-1613-a-members-settlement-did-not-add-up.md) |
| The steps of a default left out `--propose`, which two of them need by default | The manual says so |
| Under the two-person rule, `book` says of a refused member only that it needs an approval. `report` gives the cause | As it was |
| An approved `resume-debits` that is run without its `--id` says to propose it again | As it was |
| `seal check --previous 2.json 3.json` takes both files for the option, and asks for a seal | As it was |
| `lab restore` printed "waiting for the standby" in a lab that has none | As it was |

## The races

In [the recorder](../experiments/cap-race/README.md), 32 threads fire together at one member's ten accounts, through every node. They send payments, linked legs, holds, batches, partial posts, voids and returns, and let holds expire.
Meanwhile operators fund, withdraw, change and clear caps, and stop and resume debits. Each grant and each decline is judged by the bounds of P14 and P15, every request is sent again, and `verify` runs last.

| Run | Faults | Operations | Declined for a cap, and of those with no certain deficit | For a stop | Problems |
|---|---|---|---|---|---|
| 1 | A node killed | 3,585 | 704, 32 | 52 | One, of the recorder: its first change named no ledger |
| 2 | Nodes, sites and all killed, cuts, a wipe, a pause, a backup | 19,077 | 4,203, 2,339 | 799 | 0 |
| 3, restored from that backup | A node and a site killed, a cut | 6,951 | 1,804, 1,151 | 72 | 0 |
| 4, `--machines 5` | As in 2, without the backup | 8,442 | 2,613, 480 | 209 | 0 |
| 5, now with operators' ordered batches | None | | | | At least five needless declines: ledger-1610 |
| 6, as 5 with that bug's fix, `--machines 5` | As in 2, without the pause | 14,405 | 2,329, 291 | 314 | 0 |

When the recorder was made to send caps 150 higher than it noted, and no stops, the checker reported 221 grants past a cap and 41 breaches of P15.

**Not tried:** a disaster recovery, a standby, gRPC, ISO 20022 and `--end-to-end-id`. Killed nodes were drawn at random, so leaders died for certain only with their site. The rate was about 200 operations a second, on a starved machine.
