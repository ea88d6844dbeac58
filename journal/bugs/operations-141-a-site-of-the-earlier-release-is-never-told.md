# operations-141: A site that was given up amid an upgrade never learned of its successor

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Site A ran `d1827beb`, and the others were migrated and recovered. Ten seconds after it could reach them again, it still answered stale balances.

## Cause
A node reads the ledger ID in a handshake only if the protocols fit.

## Fix
A successor that has met an earlier ledger's node in protocol 14 to 18 answers its next call in that protocol, as far as the news, and hangs up.

## Tests
`a_node_of_an_earlier_release_and_ledger_is_told_of_its_successor_in_its_own_protocol`.

## Cost
A later protocol must keep the handshake's first fields, or add its own case.
