# security-65: Revoking a misspelt name succeeds

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
`certs revoke --operator bbo` printed `Revoked` and a note, and exited with 0. It left bob's key valid.

## Cause
A revocation by name had stopped needing a copy in `issued/`, which had also been the check of the name.

## Fix
A holder that neither this host nor any node knows is refused without `--force`.

## Tests
`a_holder_that_nobody_knows_of_is_revoked_only_by_force`.

## Cost
A holder that only another host knows, and that has not called since the nodes started, needs `--force`.
