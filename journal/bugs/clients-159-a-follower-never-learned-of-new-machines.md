# clients-159: A Rust follower never learned of new machines, and so could not fail over

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
Site B's three machines were replaced, and then site A was lost. `meridian feed --follow` went on trying the old addresses while the ledger served.

## Cause
The list of nodes was refreshed only when a node was chosen, which a follower does only once its stream has broken. By reading, a refresh that failed
at the certificate also kept the new topology without its routes, and so was never repeated.

## Fix
Every page of a feed refreshes the list when that is due. A refresh changes nothing unless all of it succeeds.

## Tests
`clients/rust/tests/client/new_machines.rs`.

## Cost
A follower asks for the status once a minute, and every five seconds while a node is down.
