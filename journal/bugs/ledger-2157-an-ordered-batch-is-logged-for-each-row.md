# ledger-2157: An ordered batch is logged again for each of its rows

**Status:** Fixed for the log and for other members. A batch whose rows alternate between accounts still takes two rounds for each row while its member has no slot for a hold.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
A member at its limit on holds sent an ordered batch of 1,000 holds from two accounts. It took 16 to 19 s, and twelve such batches a second raised another member's median from 6 to 48 ms.

## Cause
Without a sure slot, a row of a batch with several debit accounts stays undecided. The gateway logged it alone, and then the whole rest again, so the work grew with the square of the length.

## Fix
After an undecided row, the gateway logs eight rows for each that has been answered since. If a quote has failed, it also logs together all the next rows of one account, which need no quotes. The same batch now takes 0.16 s and one call.

One round for every such batch needs a new kind of quote, and so a change of the rules. A quote that simply declines with `too_many_holds` was rejected: it would hide `insufficient_funds` and the payee's reasons, which come first when the rows are sent one by one.

## Test
`a_chain_whose_transfers_are_decided_only_alone_is_not_logged_again_for_each`.

## Cost
A batch of 1,000 that loses one race at its start takes up to three more rounds.
