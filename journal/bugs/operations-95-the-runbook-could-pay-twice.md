# operations-95: Three procedures of the runbook could pay twice

**Status:** Fixed.

**Found by:** A model's review of the known issues.

## How it showed
By reading. The procedures for a node with lost transfers, two histories and two branches told members to resend every unknown transfer. A lost decline that its bank had paid again under a new ID could then settle too.

## Cause
They kept the ledger ID, so no member took the steps that use up replaced IDs. `recover` could not announce a loss that its survivors did not show.

## Fix
All three end with `recover --announce-loss`: see [142](../decisions/142-every-known-loss-gets-a-new-ledger-id.md).

## Tests
The three tests `the_procedure_for_..._ends_with_a_new_ledger_id` follow them on real processes. The one for two branches writes its forked logs by hand.

## Cost
The ledger stops for one recovery.
