# 227 A review of payments, before rules 3 are released

It was made by a model that wrote none of the code. [226](../decisions/226-what-other-members-can-do-to-you.md) has the choices behind the first three fixes.

| Finding | Result |
|---|---|
| [A payer could cancel its hold](../bugs/ledger-65-a-payer-could-cancel-its-hold.md) | Fixed, by a change of rules 3 |
| [An earlier library read a posted hold as declined](../bugs/clients-70-an-earlier-library-read-a-posted-hold-as-declined.md) | Fixed |
| [Another member could widen a statement's CSV](../bugs/clients-71-another-member-could-widen-a-statements-csv.md) | Fixed |
| `verify` ignored the lists of declines | It now sets each against its decision, unless the reason is an unknown account or a deadline. It still ignores a cut-off's totals |
| A member's own block also refuses an operator's funding or withdrawal | Left. An operator can lift that block in the member's name, and the member can set it again |
| A fee's recipient sees the whole payment, with its other legs and its returns | Left, as designed |
| The payer can tell from a gap in the steps' numbers that a return was declined, though not why | Left |

## What held, by reading
- **Holds.** Every ending passes through the payer's partition, which has the hold exactly while step 1 is undecided. Transfers, steps, quotes, withdrawals, limits and closures all count held funds.
  A quote counts the same entry's holds among its rivals, and a chain of several accounts never has a step.
- **Returns.** Each takes the next number, and carries what is left. So `exceeds_original` is final, and a second copy of a `return_id` meets the first before it finds a free number.
- **Rights.** No follow-up is logged or answered before the payee's owner is known. Neither kind of block lifts the other. A block without a revision only ever names a higher one.
- **The gate** of [210](../decisions/210-one-gate-before-the-switch.md) keeps its yes in memory only.

## What was run
On a lab, over HTTP and at all six nodes:
- Payments with the longest accounts, reference and deadline, and four legs of 2^60. More than 2^63 was held on one account. No node halted.
- 80 concurrent returns of one payment: 64 settled, and 16 got `too_many_returns`.
- 25 holds with four rival endings each, and then ten concurrent returns under five IDs. Each hold ended once, and no returns exceeded what had settled. None of these holds expired first.

After the fixes, the outside checker's `payments` scenario broke no rule under faults, and its 37 planted errors were caught. 100 seeds of the simulator passed with payments, some with recoveries.
Neither of those makes a member's own block, so only the ledger's tests and a lab have run the new rule.

## Tests that had been changed
- `no_caller_can_name_the_draft_rules` went with the draft, and `permissions.txt` still shows rules 255 refused. That file gained routes, and changed only in messages and allowed methods.
- The tests that asked for `ListDeclines` now expect every member's list, and the naive ledger expects none before the switch.
- The simulator no longer sees a step's whole decision in a reply. It finds the decision by key, requires the reply that follows from it, and still compares the stored step with the request.
  Its check of `not_enabled` is the same. Lookups of the payments' IDs moved from the readers' check to this one.

This review changed three. The history that pins rules 3 had a post that its payer's block declined. That post now settles, and another is declined by an operator's block.
With the old rule put back, the old history gave its old digest. The naive ledger has the new rule. The outside checker expects a post's outcome in a lookup, and now checks its time and reason too.

## Not read
The skip links of statements by time, the members' directory, the leader's pace of expiries, the checkpoint's and the backup's formats, and most of the Java client. No payment was recovered on real processes, and a recovery's effect on a step's basis was only read.
