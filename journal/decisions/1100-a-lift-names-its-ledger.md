# 1100. A request that may lift a restriction names its ledger

## The problem
A loss forgets the IDs of operators' acts, the revisions of members' blocks and the numbers of proposals. A program that repeated a lost unblock, and sent no `Meridian-Ledger`, lifted a newer block
([clients-813](../bugs/clients-813-a-revision-was-used-again.md), [clients-852](../bugs/clients-852-a-repeated-act-undid-a-newer-one.md)). Three expected failures showed it on real processes.

## Options

| Option | What came of it |
|---|---|
| Demand the header for every write, but only after a loss | [Tried earlier](../experiments/compulsory-ledger-header/after-a-loss.patch). It stops banks' rightful resends on the day of the disaster |
| Demand it for every write, always | Not built. It breaks every program that pays with plain `curl`, although a transfer lifts nothing |
| **Demand it for what may lift a restriction, always** | Chosen. A program fails in its first test, and never first in a disaster |

`Operation::spec` has a column for it, and `Operation::of_change` has no wildcard, so a new operation or change does not compile until it says which it is. The check is part of `Session::check_permission`, which every call and route passes.
The commands had a list of their own. It lacked `approvals off` and `approvals approve`, and is gone.

## The details
- **A lower limit needs the header too, unless it is 0.** An old "lower it to 500" is a raise after a newer "lower it to 100". The API could read the limit first, but a lower one could come in between.
  An exact check in the ledger would need another kind of mandate in the log. Setting 0, and blocking, need no header, so an urgent restriction never fails for want of it.
- **A rate limit is compared exactly,** because the node holds the policy's lock as it amends it.
- **The clients take the ledger as an argument.** Our first plan was to rely on the header that they send anyway. But that names the ledger which the program has accepted since, so its repeat would have passed.
- **The commands keep their rule.** We considered making `--ledger` compulsory beside `--id`, which would have deleted 20 lines. It would break scripts on ledgers that have never lost anything, and the present rule already fails closed.

## Cost
A plain transfer takes no further step, apart from one comparison. Programs that lift restrictions must send the header, and the clients' unblock has a new argument.
