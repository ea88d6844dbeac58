# 330 The last check of the promises

A model that wrote none of the product extended the black-box check, and ran it after the changes to live feeds, the deletion of old history, the parsing of batches, catching up and `verify`.
**Of 9 runs on `1b93ef2e`, 9 passed. Of 50 on commits shortly before, 50 passed.** They recorded 42 million calls. **No run showed a wrong answer, or a transfer that was lost without a warning.**
The machine was overloaded throughout, so no limit in milliseconds was judged.

**The runs missed two wrong answers that the simulator found,** [ledger-90](../bugs/ledger-90-a-funding-was-a-conflict-and-took-effect.md) and [ledger-91](../bugs/ledger-91-a-block-was-confirmed-before-it-was-made.md).
Both are fixed from `62c77cfb` on. The first needs a rare race with the switch of rules, and the traffic has no member's own blocks for the second.

## The promises

Of 211 promises, **119 held, 37 are broken, 3 were given up and 52 were not checked.** [The list](../../testing/promise-list.md) says in what part each held.

| Result | Promises |
|---|---|
| BROKEN (beyond the fault model) | B4, B5, B8, B10, B11, B15, C1, C2, C4, C5, C7, A3, F1, F16, F19, R7, O7 |
| BROKEN (known issue) | F8, F9, F17, F18, F26, F30, O10 |
| BROKEN (own report) | B2, Q6, H20, F2, F25, O8, S3, N1, N2, N3, N4, N10, N11 |
| GIVEN UP | F11, F14, F15 |
| held | B3, B6, B7, B9, B14, B16, C3, C6, C8, C9, C10, A1, A2, A4, A5, A6, A7, A8, A9, A10, A11, A12, A14, T1, T2, T3, T4, T5, Q1, Q2, Q3, Q4, Q5, Q7, Q8, Q9, Q10, Q11, Q12, Q13, H1, H2, H3, H4, H5, H6, H7, H8, H9, H10, H11, H12, H13, H14, H15, H18, H19, M1, M2, M3, M4, M5, M6, M7, M8, F3, F5, F6, F7, F10, F12, F13, F21, F22, F28, F32, F33, R1, R2, R3, R4, R5, R6, R8, R9, R10, R11, R12, R13, R14, R15, O1, O2, O4, O5, O9, O11, O13, O14, O15, O16, O21, Y1, Y2, Y3, Y4, Y9, S1, S2, S4, S5, S6, S7, S8, S11, S13, S14, S15, S17 |
| not checked | B1, B12, B13, A13, A15, H16, H17, M9, F4, F20, F23, F24, F27, F29, F31, F34, R16, R17, R18, R19, R20, O3, O6, O12, O17, O18, O19, O20, O22, O23, Y5, Y6, Y7, Y8, Y10, S9, S10, S12, S16, S18, L1, L2, L3, L4, L5, L6, L7, N5, N6, N7, N8, N9 |

14 promises are new, and none was removed or weakened.

## Every failed run

| Failed run | What happened | Cause |
|---|---|---|
| A draft of `payments-disasters`, on `229cab29` | A resent post of a hold that was now declined got `forbidden` | The answer is deliberate, and the manual did not name it ([promises-16](../bugs/promises-16-a-resent-step-is-forbidden.md)). The draft also forgot a recovery's losses when it judged a later backup |
| `payments-slow` in the previous check, and a run that was aimed at it | With every disk at its reserve, one node answered `retry` for 10 s | The checker. The node was sidelined, as the manual says. It is now questioned once it has returned, which it must within 32 s |

## The sidelined node

The record of `payments-slow` with seed 1799428602 was gone. That seed passed on `229cab29` with the unchanged checker, which proves nothing. So we slowed one node three times, which sidelines it
for 1, 4 and 16 s, and then filled the disks. The old rule failed just as before, and the new one passed. A first pair of such runs, with a stutter alone, passed without sidelining anything.
The original seed then met a sidelined node by itself on `b88ca26b`, and passed under the new rule.

| Option | Why it was taken or left |
|---|---|
| Excuse a node that answers `draining` | Weaker: a node could refuse reads for ever |
| Fill the disks only once no node is sidelined | It changes the timing, and no longer tests both faults together |
| Question a node last if it was sidelined before the fill | Taken. It must return within the manual's 32 s while the disks stay full, and then meet the same rule. Nothing changes for the other nodes |

## Other changes to the checker

- **`payments-disasters`** is new. Rules of its own for each lost kind of step would have been long. Instead an answer that may be lost counts as never given, every step is resent, and the existing rules judge the result.
  A restore is judged in the same way. In its first whole run, five recoveries lost 1,905 answers after warning of it, and four backups were restored.
- **The scenarios follow live feeds during their faults.** Only the mixed traffic did, and it has no holds. Under payments, four members' streams must have exactly the postings and notices of the steps.
- `attack` tries `/v1/backup/finished`. We read all of it before running it: it names only its lab's ports, and those on which the checker listens.

## The second reading of earlier changes

| Change between `5a08ca92` and `229cab29` | Verdict |
|---|---|
| `attack` fills in `{proposal}` | As strict. The three routes are really tried |
| Errors are planted on an admin operation, and not on a payment | As strict. Payments got a rule and a planted error of their own |
| A restored ID without an outcome no longer crashes the checker | As strict. It breaks a rule, and a test shows that |
| `normal` at the end of every part; the wait for a slow site | Stricter |
| `attack` sends `no address` instead of `nowhere` | Slightly weaker, since the space alone may cause the refusal. Left, because a bare host name is not the lab's |
| F18 gained "unless it has been evicted seven times" in `2433b538` | **Weakened,** by the change that broke it. The words are restored. It was broken already |
| S3 came to let the metrics name members to operators in `e3bee738` | **Weakened** in the same way. The words are restored, so S3 now counts as broken, by design |
| The list's other edits | No row was removed. F2, F4, F27, O3, O6 and N8 went from broken to not checked |

So [report 280](280-the-check-of-old-history-and-approvals.md) was wrong to say that no promise had been weakened.

## Every run

The draft and the six runs about the sidelined node are not in this table or the totals.

| Commit | Run | Machines in a site | Seed | Calls | Result | Planted errors, all caught |
|---|---|---|---|---|---|---|
| `1b93ef2e` | `upgrade` | 3 | 1799441471 | 511,731 | Passed | 8 |
| `1b93ef2e` | `payments-upgrade` | 3 | 1799441463 | 85,473 | Passed |  |
| `1b93ef2e` | `disks` | 3 | 1799441421 | 453,858 | Passed |  |
| `1b93ef2e` | `attack` | 3 | 1799441427 |  | Passed |  |
| `1b93ef2e` | `payments-disasters` | 3 | 1799441474 | 237,388 | Passed | 5 |
| `1b93ef2e` | `overlap` | 6 | 1799441453 | 1,121,346 | Passed |  |
| `1b93ef2e` | `payments` | 3 | 1799441546 | 122,253 | Passed | 39 |
| `1b93ef2e` | `payments-slow` | 3 | 1799441548 | 186,021 | Passed |  |
| `1b93ef2e` | `accidents` | 3 | 1799441506 | 448,853 | Passed |  |
| `62c77cfb` | `payments` | 3 | 1799440861 | 200,232 | Passed | 39 |
| `62c77cfb` | `payments-upgrade` | 3 | 1799440865 | 93,387 | Passed |  |
| `62c77cfb` | `upgrade` | 3 | 1799440873 | 748,976 | Passed | 8 |
| `62c77cfb` | `payments-disasters` | 3 | 1799440867 | 280,941 | Passed | 5 |
| `62c77cfb` | `history` | 3 | 1799440869 | 2,555,405 | Passed | 4 |
| `62c77cfb` | `disasters` | 6 | 1799440817 | 340,429 | Passed |  |
| `62c77cfb` | `attack` | 3 | 1799440820 |  | Passed |  |
| `62c77cfb` | `slow` | 3 | 1799440859 | 1,079,614 | Passed |  |
| `b88ca26b` | `disks` | 6 | 1799440291 | 284,769 | Passed |  |
| `b88ca26b` | `upgrade` | 6 | 1799440341 | 314,172 | Passed |  |
| `b88ca26b` | `disasters` | 6 | 1799440284 | 187,028 | Passed |  |
| `b88ca26b` | `random_changes` | 6 | 1799440295 | 492,498 | Passed |  |
| `b88ca26b` | `payments-slow` | 6 | 1799440331 | 252,976 | Passed |  |
| `b88ca26b` | `outages` | 6 | 1799440293 | 633,626 | Passed |  |
| `b88ca26b` | `overlap` | 3 | 1799440312 | 903,184 | Passed |  |
| `9e6ae786` | `overlap` | 6 | 1799439926 | 826,783 | Passed |  |
| `9e6ae786` | `payments-disasters` | 6 | 1799439948 | 159,144 | Passed |  |
| `9e6ae786` | `upkeep` | 6 | 1799439899 | 175,118 | Passed |  |
| `9e6ae786` | `accidents` | 3 | 1799439901 | 255,584 | Passed |  |
| `9e6ae786` | `slow` | 6 | 1799439940 | 638,415 | Passed |  |
| `9e6ae786` | `overlap-disk` | 3 | 1799439927 | 569,943 | Passed |  |
| `9e6ae786` | `leader-change` | 6 | 1799439934 | 2,188,679 | Passed |  |
| `9e6ae786` | `bad-checkpoint` | 3 | 1799439921 | 5,371,754 | Passed |  |
| `2f952ce3` | `payments-slow` | 3 | 1799437806 | 126,123 | Passed |  |
| `2f952ce3` | `payments-disasters` | 3 | 1799437810 | 268,645 | Passed | 5 |
| `2f952ce3` | `upgrade` | 3 | 1799437816 | 398,141 | Passed | 8 |
| `2f952ce3` | `attack` | 3 | 1799437763 |  | Passed |  |
| `2f952ce3` | `payments` | 6 | 1799437805 | 110,863 | Passed |  |
| `2f952ce3` | `disks` | 3 | 1799437766 | 357,631 | Passed |  |
| `2f952ce3` | `payments` | 3 | 1799437804 | 124,193 | Passed | 39 |
| `2f952ce3` | `slow` | 3 | 1799437802 | 731,814 | Passed |  |
| `2f952ce3` | `leader-change` | 3 | 1799437796 | 2,751,139 | Passed |  |
| `2f952ce3` | `payments-upgrade` | 3 | 1799437808 | 89,925 | Passed |  |
| `2f952ce3` | `history` | 3 | 1799437812 | 2,524,758 | Passed | 4 |
| `2f952ce3` | `disasters` | 3 | 1799437759 | 367,614 | Passed | 38 |
| `2f952ce3` | `table` | 3 | 1799437800 | 2,881,006 | Passed |  |
| `2f952ce3` | `long-pause` | 3 | 1799437794 | 594,553 | Passed | 37 |
| `2f952ce3` | `short` | 3 | 1799438082 | 224,946 | Passed |  |
| `2f952ce3` | `last-writes` | 3 | 1799439063 | 1,032,145 | Passed |  |
| `2f952ce3` | `last-writes-one` | 3 | 1799439065 | 969,019 | Passed |  |
| `2f952ce3` | `empty-volumes` | 3 | 1799439069 | 1,022,657 | Passed |  |
| `2f952ce3` | `old-site` | 3 | 1799439079 | 883,241 | Passed |  |
| `2f952ce3` | `partial-cuts` | 3 | 1799439073 | 575,188 | Passed |  |
| `2f952ce3` | `frozen-leader` | 3 | 1799439061 | 698,433 | Passed |  |
| `2f952ce3` | `last-writes-blind` | 3 | 1799439067 | 1,009,384 | Passed |  |
| `2f952ce3` | `random_changes` | 3 | 1799439057 | 384,027 | Passed |  |
| `2f952ce3` | `storm` | 3 | 1799439629 | 1,172,518 | Passed |  |
| `2f952ce3` | `outages` | 3 | 1799439599 | 662,037 | Passed |  |
| `2f952ce3` | `random_faults` | 3 | 1799439603 |  | Passed |  |
| `2f952ce3` | `upkeep` | 3 | 1799439592 | 536,789 | Passed | 102 |
