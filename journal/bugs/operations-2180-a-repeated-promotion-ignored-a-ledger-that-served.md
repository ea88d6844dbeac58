# operations-2180: A repeated promotion ignored an old ledger that served again

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
A power cut took the region and the standby's site b. The operator promoted `--without b`. The power returned, site b gave the old ledger the standby's word, and that resumed by itself. The repeat that the manual asks for exited with 0, and the same 100 settled in both ledgers.

## Cause
Only the first run looked for the old ledger, and only before it prepared the machines. A repeat finished the stored plan without a check.

## Fix
`Machines::finish`, through which every promotion passes, looks before it converts or starts anything. It takes the old nodes' addresses from the machines, since the promoted cluster file has lost them. A node that answers must show a final closure, as after a planned move, and no unconverted machine may get cuts.

A repeat does not ask for `--stopped` again. An old ledger that neither the admin host nor the standby can reach is still [the operator's word](../../docs/failures.md#the-fault-model).

## Tests
`a_repeated_promotion_stops_for_an_old_ledger_that_is_back_and_for_a_recovery`, on real processes.

## Cost
A promotion waits up to 3 s longer if the old addresses swallow packets. A planned move's pause grows by two handshakes and one call to each old node.
