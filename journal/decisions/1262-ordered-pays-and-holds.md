# 1262 A pay or a hold in an ordered batch is quoted as a transfer

**Status:** Current. It extends [184](184-an-ordered-batch-in-one-epoch.md).

## The problem

Only plain transfers could debit several accounts in one chain. With a reference, a deadline, a fee or a hold, each change of debit account took a round. 1,000 rows that alternate between
two accounts took 14 s through `meridian batch --ordered`, and clients time out after 2 s.

## Options

| Option | Verdict |
|---|---|
| **Quote a step as a transfer of the sum of its legs, and send its terms in a list beside the debits** | Chosen. Quotes and verdicts keep their types, and an entry without such a step keeps its bytes |
| Lists of their own for the quotes and verdicts of steps | Not built. Three more lists, and a second order to merge in the third pass |
| One request type for transfers and steps | Not built. It changes every message, and old logs must still replay |
| The batch's partition decides `too_many_holds` | Not built. It cannot know what other logs open. Instead a hold whose slot is in doubt stays undecided, and goes alone |

The payer's partition opens the hold or posts the legs in the third pass, and tests the funds and the slot again. Each debit says how many legs come before it, so that it can spend them.

## Result

| 1,000 rows, `meridian batch --ordered`, two runs each on a busy machine | ms |
|---|---|
| Plain | 69, 58 |
| With references | 61, 69 |
| With references and holds | 63, 67 |

The naive ledger now knows ordered batches, under the first rules that had payments. It does not know the higher figure of rules 5, so under the newest rules a random batch is compared with its rows
sent one after another. The simulator's random runs mix payers in their chains.

The naive ledger found one oddity, which plain rows have always had. If a member opens an account in the epoch in which an ordered row is declined for debiting it, that decline is on the member's list.
