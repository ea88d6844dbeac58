# 365 Every command of a call passes one gate

**Status:** Current.

Three tasks each tested the reserve of disk, and two each knew whether they had logged. Every other task did neither, so its commands filled the disks, and its refusals could be untrue.
A task now only stages its commands. The gateway takes them after each step, and drops, refuses, holds or batches them. It also sees each reply before it leaves.

## What full disks still take
| Option | For and against |
|---|---|
| Refuse every command that writes | Nobody could block a robbed account, and holds would expire while their posts were refused |
| Let operators' acts pass, as before | A script that proposed and cancelled filled 300 MB in 21 to 40 s |
| Let only blocks pass | An operator's block has an ID, so each one writes an audit entry, and a loop of them has no bound either |
| **A ration of bytes for each gateway, half of it kept for urgent acts** | Chosen. Six nodes add at most 48 MiB, and then 265 MB a day. The same script got 330 proposals, and every node went on |

Members get no ration, because one could spend the others'. A member's block needs none: with unblocks refused, each account takes one.

A cut-off is charged 1 MiB, whatever its size, because a gateway does not know how many members there are.

An opening has no ID to look up. The gateway could answer its replay from a read, but would have to repeat the ledger's rules for conflicts and batches. So the read only shows that the command
can change nothing, and the ledger still answers.

`unavailable` would be a truer mode than `degraded`, but fails `/readyz`, and load balancers would then leave the nodes that still answer reads.

## A refusal that is not stored
| Option | For and against |
|---|---|
| The ledger remembers each recent call's refusal | It needs new rules and more state, and a bound on how late a copy can be |
| Number the copies, and take the last one's refusal | An earlier copy may wait at a deposed leader that is elected again |
| Never log a copy | A response that is lost would cost the whole 1.5 s |
| **Answer `outcome_unknown` once there is a copy** | Chosen. By itself it would never give a refusal while commits take over 200 ms, so a copy also waits for four commits |

## What a call costs
A table by kind cannot know how many steps a payment has, or how often a rival wins. So a call is charged what is known at its start, and then one turn for every eight responses beyond its first
sixteen. One query for all of a payment's steps would make a late return cheaper, but would leave the next kind of call unbounded. It was not built.

The charge is kept apart from a call's size. If a flood's work counted against `calls_max`, it would fill the gateway, and the other members would be refused.
