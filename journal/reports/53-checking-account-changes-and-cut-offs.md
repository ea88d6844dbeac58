# 53 Checking account changes and cut-offs, with 12 planted bugs

**Status:** A report. It extends the checker of [25](../decisions/25-checker-bounds-each-balance.md).

- The history checker and the simulator now allow for blocks, limits, suspensions, fundings and cut-offs.
- Random runs caught 8 of 12 planted bugs, and directed tests caught three more. The last one only delays a debit.
- One script passed with either of two rules removed, so it proved nothing, and we replaced it.

**Problem.** The checker ([25](../decisions/25-checker-bounds-each-balance.md)) took every account to be open, with one limit, for ever. It must now
allow for operators, and still never accuse an honest ledger.

**From outside.** A status, a limit and a suspension are each a register. A value is ruled out for a span of time only if its
order was not sent yet, or a later one had surely replaced it. P3 takes the highest limit that is left, and P6 the lowest. A
funding is one more leg. A position is held between what was surely in and what may have been.

Those bounds are loose under load. At 2,000 transfers a second, 3,611 of 5,880 positions had nothing in flight and were checked
to the unit; at 40,000, on an overloaded machine, none of 2,800. So a position is also compared with the sum of the member's
feed, which is exact at any rate. Both need a history that has all of a member's money, and the recorder says whether it does.

**From inside.** In the simulator, odd seeds have an operator who works on the contended accounts. Even seeds keep the old
workload, since blocks take away contention for funds. At the end every order is sent once more, and each cut-off is added up
again from the archives. Seeds 0 to 16,999 found nothing wrong.

## Can it fail?
Twelve bugs, planted one at a time. 1,000 random runs each, of which 500 have an operator.

| Bug | Runs that fail | Else caught by |
|---|---|---|
| A debit takes the epoch in which it is posted | 99 | |
| A partition reports before it has heard from all the others | 103 | |
| The issuer is not charged after the first cut-off | 292 | |
| A repeated block takes effect again | 208 | |
| A suspended member's account takes credits | 94 | |
| A limit is refused for any overdraft | 68 | |
| A change skips the fence | 9 | a story too |
| A limit is lowered under a reservation | 2 | a story too |
| A cut-off does not wait for credits that were answered ahead | **0** | `cutoff_after_a_credit_answered_by_a_lost_leader`: 20 of 20 |
| An account is closed under a reservation | **0** | `p3_no_change_leaves_a_reserved_debit_uncovered` |
| Parked debits are not looked at again after a change | **0** | `a_debit_that_is_parked_is_decided_by_the_change_that_settles_its_fate` |
| A funding is not counted among the credits since a debit parked | **0** | nothing: the debit only waits longer |

**What went wrong.** A script that blocked an account after its leader was lost with an answered credit passed with the fence
removed, and also with the first wait removed: each covers for the other there. It proved nothing, so we deleted it. The story
that took its place has no first wait, and fails without the fence.
