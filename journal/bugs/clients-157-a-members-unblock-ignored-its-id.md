# clients-157: A member's `accounts unblock --id` ignored the ID, and a repeat lifted a newer block

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
A script blocked an account, unblocked it with an ID, blocked it, and repeated the unblock. The account was open, and a debit settled.

## Cause
A member's own change has no ID, and is made safe by the account's revision. The command dropped the ID, and read the newest revision on every run.

## Fix
With `--member`, `block` and `unblock` refuse `--id`, and take `--revision`. Without either, each run is a new request, as an operator's is without `--id`.

## Tests
`a_members_repeated_unblock_does_not_lift_a_newer_block`.

## Cost
A script that passes both `--member` and `--id` must be changed.
