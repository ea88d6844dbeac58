# ledger-60: A displaced row made an account seem unknown

**Status:** Fixed, before any release had it.

**Found by:** A model's review, by comparing the one account index with the two that it replaced.

## How it showed
After one flipped bit in the place that an overlay's row has, another account was not found, and no alarm was raised. Its transfers would have been declined as `unknown_account`.

## Cause
A search that met an intact row of another account took that for a collision of hashes. The earlier index had also asked whether that row belonged there.

## Fix
The other account must have the same shard and the same tag.

## Tests
`an_account_whose_row_another_has_displaced_is_not_taken_for_unknown` failed without the fix. `accounts_whose_hashes_collide_raise_no_alarm` guards the other side.

## Cost
Two hashes for each collision.

## The row that has moved
Its account was read from its page, as it was when the checkpoint began. An overlay now keeps each place twice, and a search compares those that it visits. That takes no more memory.
The test is `an_account_whose_changed_row_has_moved_is_not_read_as_it_was_before`.
