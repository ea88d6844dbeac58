# 1101. After a loss, payments wait until blocks are confirmed

## The problem
A restore lifted every block that it had lost, and the account paid ([operations-135](../bugs/operations-135-a-resent-payment-reaches-another-bank.md)). Two histories that differ only in a block after the backup restore to the same bytes.
So the ledger must stop both or neither, and only people know which history was real.

## Options

| Option | What came of it |
|---|---|
| Demand `Meridian-Ledger` with every write after a loss | [Tried earlier](../experiments/compulsory-ledger-header/after-a-loss.patch). Other members' credits still reach the account, and accepting an ID says nothing about blocks |
| Pause debits until an operator sets the member's quota | [Tried earlier](../experiments/paused-debits/until-released.patch). Credits settled, no member could speak for itself, and each needed an operator's act |
| Answer a block only once an object store has it | Not built. It covers only ledgers with stores, and an urgent block would wait for one |
| **Pause debits and credits until the blocks are confirmed** | Chosen. It changes the steps after a loss, which is what we had refused before |

## The details
- **It takes two words.** Our first sketch let a member's word end its pause. But a member whose suspension was lost would then release itself. So its word counts only once the operators have given theirs, which is one act for all members.
  An operator can also speak for one member or for all, so a member that is away stops nobody for good.
- **The ledger decides, and not the gateway.** Every partition has the same pause, which changes between two epochs. The credit's partition votes `Paused`, as it can already vote to postpone, so no pass is added.
- **It lists who has confirmed,** and not who must. No partition knows every member, and one may have been lost with all its accounts. A member that joins during a pause is therefore paused too.
- **The pause comes before any decline.** A block that had been lifted may be back, and a decline would use up the ID of a rightful resend.
- **The note of the loss says whether it pauses.** The rules in force cannot, since a loss may take the switch of rules back. A note from before rules 9 replays without a pause.
- **The clients do not retry a pause.** It lasts until people act. A thousand payments to one absent member would otherwise fill a client's window, and hold up its payments to everyone else.
- **Only news is audited,** so a member cannot fill the audit log with confirmations.

## What is left
- A confirmation is taken on trust. `--all` lifts every block that nobody has repeated.
- A hold's time keeps running, so a pause can make it expire.
- An operator's opening with a balance is not held back, because lost accounts must be opened before they can be blocked again.

## Tests
The random runs compare every answer during a pause with the naive ledger's, except for fundings and ordered batches, which have scenarios. The simulator, the drills and the Go checker confirm after each loss, and the checker
requires that nothing settled before. `restrictions.rs` has the tests on real processes.

## Cost
Without a pause, each side of a payment tests one `Option`. After a loss, nobody pays until an operator has run one more command.
