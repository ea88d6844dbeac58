# operations-135: After a loss, a resent payment could reach another bank, and a member's block was gone

**Status:** Partly fixed. A lost block stays lifted until its member repeats it.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Member 2 opened account 555, and was paid. After a restore, member 3 opened 555. The payer resent, was told `settled` again, and member 3 had the money. A block that a member had made after the backup was lifted.

## Cause
A free number goes to whoever asks first, and a transfer does not name its payee. The members' steps covered only transfers.

## Fix
After a restore, or a recovery that may lose anything, members' own openings get `openings_paused` until an operator sets that member's quota again ([decision 346](../decisions/346-a-loss-withdraws-permissions.md)).

The ledger cannot bring a lost block back: its state is the same whether or not there was one. Only the member's own requests, or an operator's, can debit that account, and a member that sends `Meridian-Ledger` is refused until it
accepts the new ID. Step 2 now has it repeat its blocks at that moment. The commands also stop until their user says that step 2 is taken ([decision 740](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md)), unless they repeat a run that was answered. A program that sends no such header is not stopped.

That cannot change within the present interface. Take two histories that differ only in a block after the backup. The restored ledgers have the same bytes, and so has the member's next request.
So either both debits are refused or neither is. Refusing both means that the header becomes compulsory after a loss, or that an operator must release each member. The interface says that a request *may* carry the header, and that a restored ledger serves one without it.
Nor can the restore learn of the block today. It is for the case in which no node's disk is left, and a member's act never passes through an admin host.

We tried the compulsory header ([the patch](../experiments/compulsory-ledger-header/after-a-loss.patch)). The blocked account then pays nothing. But nor does any other program that sends no header: in a tester's script, a bank's rightful resend was refused,
and the invoice that it funded went unpaid. That breaks the published interface. It also leaves the block lifted, so other members' credits would still settle. We did not keep it.

We then tried the release by an operator ([the patch](../experiments/paused-debits/until-released.patch)). After a loss, every member's payments get `retry` until its quota is set again, as its openings do. On a lab, after a restore:

| Request | Answer |
|---|---|
| A debit of the account whose block was lost, with no header | `retry` |
| Another bank's payment, even with the header and `--reconciled` | `retry`, until an operator released that bank |
| That bank's credit to the account whose block was lost | `settled` |
| The first debit, once its bank was released | `settled` |

So the block is still lifted, and the answer is right only if the operator waits for each bank's word. The ledger has nothing by which to check that.
Meanwhile no program that follows the manual could pay after a restore, and a lost site would need one act of an operator for each member. We did not keep it.

One way is left, and only for ledgers with object stores. A block could be answered only once a store has it, and a restore could apply those that it finds, as it [looks there for a loss](operations-423-a-restore-hid-a-stored-loss.md).
An urgent block would then wait for a store, or stay unprotected while the stores are down. That was not built.

## Tests
`after_a_loss_no_member_takes_the_number_of_anothers_lost_account`, and `known_issues::a_block_that_a_restore_has_lost_lets_no_money_out`, which is expected to fail.

## Cost
An operator must set each quota again. The ledger's state has version 18, in data format 21.
