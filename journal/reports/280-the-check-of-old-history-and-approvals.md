# 280 The check of old history and approvals

A model that wrote none of the product extended the black-box check, and ran it after the new HTTP framing, object storage, early voting, the new judgement of health, roles and approvals.
**No run showed a wrong answer or a lost transfer.** All 7 runs on `96ff4603` passed, without planted errors, and 20 of 24 on three earlier commits. No later commit was checked.
[The audit](../../testing/audit.md#the-latest-results) has each run with its commit and seed.

## The promises

Of 197 promises, **108 held, 33 are broken, 3 were given up and 53 were not checked.** [The list](../../testing/promise-list.md) says in what part each held.

| Result | Promises |
|---|---|
| BROKEN | O9 |
| BROKEN (beyond the fault model) | B4, B5, B8, B10, B11, B15, C1, C2, C4, C5, C7, A3, F1, F16, F19, R7, O7 |
| BROKEN (known issue) | F8, F9, F17, F18, F26, F30, O10 |
| BROKEN (own report) | B2, Q6, F25, O8, N1, N2, N3, N4 |
| GIVEN UP | F11, F14, F15 |
| held | B3, B6, B7, B9, B16, C3, C6, C8, C9, C10, A1, A2, A4, A5, A6, A7, A8, A9, A10, A11, A12, A14, T1, T2, T3, T4, T5, Q1, Q2, Q3, Q4, Q5, Q7, Q8, Q9, Q10, Q11, Q12, Q13, H1, H2, H3, H4, H5, H6, H7, H8, H9, H10, H11, H12, H13, H14, H15, M1, M2, M3, M4, M5, M6, M7, M8, F3, F5, F7, F10, F12, F28, F32, R1, R2, R3, R4, R5, R6, R8, R9, R10, R11, R12, R13, R14, R15, O1, O2, O4, O5, O11, O13, O14, O15, O16, Y1, Y2, Y3, Y4, S1, S2, S3, S4, S5, S6, S7, S8, S11, S13, S14, S15 |
| not checked | B1, B12, B13, B14, A13, H16, H17, H18, M9, F2, F4, F6, F13, F20, F21, F22, F23, F24, F27, F29, F31, R16, R17, R18, R19, R20, O3, O6, O12, O17, O18, O19, O20, Y5, Y6, Y7, Y8, S9, S10, S12, S16, L1, L2, L3, L4, L5, L6, L7, N5, N6, N7, N8, N9 |

Nineteen promises are new, and none was removed or weakened. F2, F4, O3, O6 and N8 went from broken to not checked, because their entries described replaced designs. **That is no evidence that they hold.**
N4 is broken by a newer measurement, and F26 by two known issues. B14, F6, F13, F21 and F22 held last time, and their scenarios were not run.

## Every failed run

| Failed run | What happened | Cause |
|---|---|---|
| `attack` on `b2d4a697` | It said that no probe covers the three routes of a proposal | The checker did not fill in `{proposal}`. Mended, and repeated with the same seed |
| `upkeep` on `b2d4a697`, and `disasters` on `2837b18d` | No rule was broken, but one planted error was missed in each | The checker planted it on an operator's payment, which the audit log now has, instead of an admin operation. Mended, and then caught in both records |
| `payments-slow` on `2837b18d` | With every disk at its reserve, one node answered `retry` with `draining` for 10 s, instead of serving reads and replays | Its log shows that the previous fault had sidelined it for 16 s, as the manual says. The scenario does not wait for that to end. **Neither changed nor repeated** |

Two runs are not counted. One `attack` on `b2d4a697` was stopped, for the reason below. [A trial scenario](../experiments/history-restarts/README.md) passed on `8e8fc43d`, with seed 1799428962.

`attack` used to name ports that were not the lab's, `127.0.0.1:1` and `:2`, in changes of machines that must be refused. It ran twice in that form, and a third run was stopped once that was noticed.
Both whole runs had every such request refused. It now names only ports on which the checker itself listens.

## The scenario `history`

| Option | Why it was taken or left |
|---|---|
| Fill the archive with `meridian bench` | Cheaper, but the record would know few of the IDs that leave the disks |
| Fill it with recorded batches, in one partition | Taken. The existing rules then judge old retries, lookups, statements and cut-offs, and every ID is resent at the end. A run takes five to seven minutes |

Its first run had 1.3 million IDs, and four segments left the disks. Of the calls about old records, 7,909 got a right final answer, 1,094 `retry`, and 573 none. It also demands that some old lookup fails while no store answers, so it cannot pass with everything still local.

**It passed on a build that had storage-92,** which a reading found. That bug changed no answer, and showed only after a restart at the wrong moment. A scenario that was aimed at it missed it too.

## The second reading of two allowances

| Allowance of [report 222](222-the-check-of-payments-and-slow-faults.md) | Verdict |
|---|---|
| `degraded` without a grant counts as `normal` between faults | Sound: the code gives that mode only where both sites serve and calls are late. But only the scenarios made up for it by requiring `normal` at the end. The parts with mixed traffic now do too |
| An evicted site gets its documented wait, and then 90 s | Too loose. The next repair allowed another 90 s, so a wait of 32 s could have taken 212. It has 90 s in all again, which all three later runs kept. Only from the seventh grant does it get the documented ten minutes |

## Other changes to the checker

- `plant` no longer crashes on a restored ID that has no outcome. A test showed the crash first.
- The audit log must have each payment of an operator once, and none of a member.
- `attack` tries each role on the others' routes, and six grave acts without a second person, across a wiped site and a power loss.
