# ledger-183: A payer could cancel its hold by filling the account that takes a fee

**Status:** Fixed, for holds that are opened from rules 5 on.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** A hold had a fee to the payer's second account. The payer moved 2^63 − 1 there, and the post was declined with `overflow`. Closing an account that a hold credits stopped the post too.

**Cause.** A hold reserved funds, but no room.

**Fix.** Each leg's partition keeps what open holds will credit. Transfers, holds and fundings must fit beside that, and such an account cannot be closed. See [355](../decisions/355-holds-reserve-room.md).

**Test.** `p10_a_payer_cannot_cancel_its_hold_by_filling_the_account_that_takes_a_fee`, `p10_neither_a_funding_nor_a_closing_stops_a_post` and `every_end_of_a_hold_releases_all_the_room_that_it_reserved`. The first two have the old outcomes by rules 4.

**Cost.** An entry in a persistent map for each account of an open hold, which checkpoints and backups store. Speed was not measured.
