# 1160 Breaking the standby, proved losses and restrictions

**Status:** A report. A model that wrote none of this code tested it on real processes. Six of its eight findings are fixed.

- No promotion or planned move changed an answer from before its time, however often it was killed. No payment passed the pause after a loss, and no cursor stopped a sound ledger.
- A standby could stop a sound ledger for good, and a promotion could discard the only copy of an acknowledged payment. Reading the code suggested both, and each took under twenty lines to show.

## Method
Clients sent transfers, holds, linked legs, posts, voids and returns over HTTP, at 100 to 200 requests a second, and recorded each answer. Afterwards every request was sent again, and had to get the same outcome and time.
The feeds had to add up to the balances, with no posting twice, and `meridian verify` had to pass. The machine was overloaded, so no time was judged.

The first runs were at `eeebd691` and `219eabb3`. Those marked * were repeated with the fixing models' own builds, which had the changes of `0aeb7be5` and `42344c94`.

## What broke

| Finding | Now |
|---|---|
| One old record was damaged on every replica. A new, empty standby took that for another history, and the ledger stopped for good * | Fixed in `0aeb7be5` |
| After that fix, it still did so if the damage lay where the standby's cut ended | Fixed in `1fd90bcc`: only a sound record that differs counts. The case was repeated with that change, and a true loss still stopped the ledger |
| Every disk went back. One machine of the standby had been down, and followed the new history. The promotion chose its later epoch, and the payment that the others had was gone * | Fixed in `42344c94` |
| Every disk went back by a few epochs. The standby waited for an audit entry, which the waiting ledger refused, so the loss was never proved * | Fixed in `0aeb7be5`. The repeat may not have met the race, which three runs of eight had met |
| A machine that a promotion had left out was ahead of its cut. When it joined, its later records were truncated * | Fixed in `42344c94`: they are set aside |
| One machine was converted, and then left out of a second promotion. A third run printed its dead ledger ID as the new one * | Fixed in `42344c94`: the command refuses, and names the machine |
| Without `a1` or the witness, a promoted ledger waits for `meridian vouch` | Open. The command and the manual now say so |
| An emptied machine of the standby ends the wait after a full stop, while those that have the lost payment are down. The money is then spent twice before the ledger stops | [Open](../bugs/replication-1161-a-standby-machine-that-is-behind-ends-the-wait.md) |

In the repeat of the third case the promotion kept the payment, but announced a loss of unknown age. That is safe, and asks more of the members than it need.

## What held

| Tried | Result |
|---|---|
| A promotion after site failures, a cut, a pause and an emptied node. The command was killed 12 times * | 2,465 and 2,864 answers from before its time were unchanged |
| A planned move under load, killed 7 times, with `reopen` between * | Nothing was lost. Cursors went on, and the old ledger stayed closed after a restart |
| A move and the way back under load, on machines installed from bundles | Nothing was lost |
| A standby with old, damaged or foreign data, or one that was given up, around full stops | The ledger served. The foreign data was refused, and unchanged |
| A false `--stopped`, while the ledger answers | Refused |
| Object stores that were down, or lacked or had damaged an object, while a standby filled | It waited. After the move, the new ledger needed no store |
| Every disk went back to before a confirmed block, or a revocation | The ledger stopped before the next payment |
| Followers, and their old, altered and other members' cursors, through failovers, full stops, emptied disks and a restore *. The repeat added a lossy recovery | About 27,000 and 18,000 calls stopped nothing |
| Transfers, holds, linked legs, posts, returns, both kinds of batch, fundings and withdrawals, after a restore, a lossy recovery and a promotion | All were paused, also after a full stop. The restored ledger kept its pause through a planned move. Confirmed members paid each other, and an unblock for the old ledger was refused |
| A lab of `aa855f65`, killed under load with open holds, then migrated, followed and moved | Every answer and cursor stood |
| `meridian backup fill`, after the oldest 4 MB were erased on the five other replicas | It refused a running node and too early a backup, filled the gap, and `verify` passed |
| Each release's command line against the other's server * | It worked, but for a backup of today's ledger by the earlier program, which says that it cannot read the format |

## Not tried
Power loss, rates above those named, gRPC in the record, the Java and Python clients, rules older than those of `aa855f65`, proposals across a promotion, and the way back with object stores.
No run had a cursor prove a true loss, and none ended the promoted ledger's wait with `meridian vouch`.
