# operations-2187: One rotten block at the standby stopped a recovery, or a promoted ledger

**Status:** Fixed in a recovery and a promotion. A standby is still not scrubbed.

**Found by:** A model acting as a tester, on real processes.

## How it showed
One bit had flipped in an old block on one machine. `recover --standby` sealed the survivors, failed on that block, and chose the same machine on every repeat.
A promotion from such a machine, with the others far behind, exited with 0 and set their intact archives aside. The new ledger served nothing.

## Cause
The check of a machine's books reads only the records after its last images.

## Fix
A new step reads a machine's records from given offsets. A recovery runs it on all that it will deliver, before it seals anything, and goes on to the next machine after damage.
A promotion runs it on the whole history if only one machine has the cut and another has an earlier one. With two that have the cut, the nodes repair each other. With no other machine there is nothing better to choose, so reading would only delay service.

**Still open:** nothing scrubs a standby while it follows, and a promotion does not repair the block from a machine that is behind. It offers that machine's earlier cut instead.

## Tests
`a_recovery_heeds_neither_an_earlier_standby_nor_a_standbys_revocations_nor_a_rotten_machine`, on real processes. `a_promotion_does_not_go_on_from_a_lone_machine_whose_old_records_have_rotted` has the promotion.

## Cost
A recovery reads the delivered records twice. A promotion from a lone machine first reads its whole history.
