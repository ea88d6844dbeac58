# operations-135: After a loss, a resent payment could reach another bank, and a member's block was gone

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Member 2 opened account 555, and was paid. After a restore, member 3 opened 555. The payer resent, was told `settled` again, and member 3 had the money. A block that a member had made after the backup was lifted.

## Cause
A free number goes to whoever asks first, and a transfer does not name its payee. The members' steps covered only transfers.

## Fix
After a restore, or a recovery that may lose anything, members' own openings get `openings_paused` until an operator sets that member's quota again ([decision 346](../decisions/346-a-loss-withdraws-permissions.md)).

The ledger cannot bring a lost block back: its state is the same whether or not there was one. So it now pauses each member's debits and credits until its blocks are confirmed.
[Decision 1101](../decisions/1101-payments-wait-until-blocks-are-confirmed.md) has that, and the two earlier attempts that we did not keep.

## Tests
`after_a_loss_no_member_takes_the_number_of_anothers_lost_account`, and `a_block_that_a_restore_has_lost_lets_no_money_out`, which was an expected failure until the pause.

## Cost
An operator must set each quota again, and nobody pays until the blocks are confirmed.
