# 1840 The check of version 9's promises

A model that wrote none of the product made these runs with [the black-box check](../../testing/blackbox/README.md). They recorded 58 million calls.

**Of 24 runs on the release's code, `eeb0f7d3`, 24 passed. Of 69 on two commits shortly before, 62 passed.** No run showed a wrong answer, or a loss that had not been announced.
Three failures were the checker's own, and the others ran out of time on starved cores. The checker caught all 359 errors that it planted, in 22 records.

## Each promise

[The list](../../testing/promise-list.md) has each one's words, and says where only a part was checked.

| Result | Count | Promises |
|---|---|---|
| Held | 156 | B3, B6, B7, B9, B14, B16, C3, C6, C8 to 10, A1, A2, A4 to 12, A14, T1 to 3, T5, Q1 to 5, Q7 to 13, H1 to 15, H18, H19, H21, H22, M1 to 3, M5 to 8, F3, F6, F9, F10, F12, F13, F21, F22, F28, F32, R1 to 6, R8 to 15, O1, O2, O4, O5, O9 to 11, O13 to 16, O21, Y1 to 4, Y9, S1, S2, S4 to 8, S11, S13 to 15, S17, W1, W2, W5 to 7, E1 to 4, E6 to 12, U1, U2, U4, D1 to 3, D5 to 7, BRF-16, IDM-9, RD-7, BAT-10, PAY-12, PAY-15, PAY-23, PAY-28, FED-6, FED-11, STM-3, STM-4, REC-19 |
| Held in the runs, but broken by one of faults A to E, a known issue or a stated limit | 24 | B4, B5, B8, B10, B11, B15, C1, C2, C4, C5, C7, A3, M4, F1, F16 to 19, R7, O7, O8, S3, W3, W4 |
| Broken by our own measurements, by a known issue, or on purpose | 23 | B2, Q6, H20, F2, F5, F7, F8, F11, F14, F15, F25 to 27, F30, O6, N1 to 4, N7, N10, N11, FLT-25 |
| Not checked | 171 | B1, B12, B13, A13, A15, T4, H16, H17, M9, F4, F20, F23, F24, F29, F31, F33, F34, R16 to 20, O3, O12, O17 to 20, O22, O23, Y5 to 8, Y10, S9, S10, S12, S16, S18, L1 to 7, N5, N6, N8, N9, E5, E13, U3, D4, D8, DUR-21, IDM-10, IDM-11, TIM-5, TIM-6, RD-6, RD-8, RD-11, BAT-8, PAY-21, PAY-27, CUT-8 to 10, ADM-3, ADM-6, ADM-12, ADM-13, FLT-8, FLT-26, FLT-29, TWO-15, TWO-17, TWO-19, PRF-2, PRF-11, PRF-12, PRF-15, PRF-16, LIM-2, LIM-4, LIM-6, LIM-7, LIM-12, LIM-16, LED-6, CLT-4, CLT-6 to 10, CLT-13 to 17, CMD-3 to 5, CMD-9, CMD-10, CMD-12 to 14, SEC-10, SEC-14 to 16, SEC-18, AUD-6, AUD-7, CRT-2, CRT-4, CRT-8, CRT-9, CRT-13 to 15, OPS-3, OPS-9 to 12, MCH-4, MCH-6, MCH-7, MCH-9, MCH-10, MCH-12, MCH-13, BAK-2, BAK-3, BAK-5, BAK-6, BAK-8, BAK-9, RST-6, RST-8 to 10, REC-12, REC-14, REC-17, REC-20, REC-21, UPG-4, UPG-8, OBJ-6, OBJ-7, OBJ-9, OBJ-10, OBJ-16, MON-2, MON-3, MON-10, MON-13, MON-17, MON-19 to 21, PKG-1, PKG-5 to 7 |

No run found a breach. Each broken promise is taken from the known issues or from the manual's figures. "Held" counts the runs on all three commits, and the table at the end shows which ran on the last.
F4, O3, IDM-11, TIM-6 and LED-6 were listed as broken before. Their bugs have been fixed, or newer figures meet them, so they are now "not checked". F9 and O10 held, and their bugs have been fixed.

## The failed runs

The labs had ten cores, which up to three of them shared with a long run, and for part of the time with a whole CI run. The machine's load average was 100 to 600.
No limit was changed for any of these.

| Run | What broke | Why |
|---|---|---|
| 24, `attack` | Three routes had no attack. The search for secrets found none on a data node's disk either | The checker. The routes were new, and the archive now keeps one transfer in memory until a block is full |
| 38, `random_changes` | The status was not `normal` within 75 s, and the last reads took over 180 s | Twelve nodes on starved cores. Every call after the last fault was answered, but a read took 30 to 70 ms. The status said `degraded` for that reason, with every node ready and no grant |
| 43, `payments-rescue` | A period of service had no answer | The scenario's first draft. That period lay in the second before the disaster, whose answers the judge rightly discards |
| 50, `attack` | One more route had no attack | The checker. The route was added after run 26 |
| 51, `payments-handover-6` | The driver gave up before it read the feeds a second time, so the judge missed their 87,176 postings | Starved cores. The last lookups took up to 230 ms each. The live feeds had exactly those postings, and all four handovers were right |
| 58, `payments-6` | The same, and two nodes took over 20 s for their last reads | Starved cores. For a minute an idle read took 0.5 to 1.3 s, and the nodes logged stalls. The live feeds were whole |
| 59, `disasters-6` | The members had not resent their requests in time. So 411 IDs had no answer and the feeds were not read to their ends, which broke eight more rules | The same minute as run 58, in another lab: a chain of resends took 0.4 to 0.8 s a step. The two cut-offs and two statements that disagreed with the unfinished feed agree exactly with the stream, which had read further. Every node's final balances were right |

Three of those four were made again on `eeb0f7d3`, once each, with new seeds and half the length, and passed (runs 80, 88 and 92). The shorter `random_changes` need not have grown to twelve nodes. `disasters-6` [passed later](1871-the-long-run-and-the-frozen-sample.md#other-runs), with the same seed.

The cause of runs 38, 51, 58 and 59 is inferred from the timing and the logs. [operations-103](../bugs/operations-103-twelve-starved-nodes-collapse.md) is open for twelve starved nodes. Each of the four had 13 processes.

## Changes to the checker

These changed existing rules, and need a second reader.

| Change | Why it is as strict |
|---|---|
| `searchForSecrets` also sends 1,000 transfers while a site serves alone, and also looks for signed varints | The first transfer and every search remain. The witness now stores entries during it, which it did not before |
| A reader that never began breaks "the feeds are read again", in place of one violation for each posting | The run fails either way. A reader that read even one page is judged as before |
| `attack` tries eleven more requests, and expects the role `cluster` for a vouch and no ordinary role for the standby's routes | It only adds |

Twelve scenarios are new: `payments-handover`, `-vouch`, `-promotion`, `-move`, `-rescue`, `-cursors`, `-followers`, `-standby`, `-rolling`, `-authority`, `-day`, and `iso20022`. Every run of payments now lists holds too.
Errors are planted for the new rules on records. The rules that a scenario applies by itself, such as a command's exit status, and the rule on a proved loss, have none.

The list has 32 new promises and has lost none. It no longer has the column of sources, or the tables of weakenings and contradictions in the documents of `eb8aab4`. Commit `c19ef49c` has them.

## Every run

The upgrades began on `aa855f65`. The next release, for `payments-rolling`, was a debug build of `version-10.patch` on `c19ef49c` for run 22, and on `6b0b29d6` later. The other programs were release builds.
The name ends with the machines in a site. `suites` did not run, and nor did the other runs with six machines.
Before each of three changes to the checker, CI's `accidents` and `short` ran with seed 1, once on `c19ef49c` and twice on `6b0b29d6`, and passed. The first change to `attack` was merged without them.

| Run | Program | Name | Seed | Seconds of faults | Calls | Result |
|---|---|---|---|---|---|---|
| 1 | `c19ef49c` | `payments-3` | 58152245 | 120 | 201697 | passed |
| 2 | `c19ef49c` | `payments-disasters-3` | 58152453 | 120 | 405742 | passed |
| 3 | `c19ef49c` | `disasters-3` | 58152600 | 120 | 404585 | passed |
| 4 | `c19ef49c` | `payments-caps-3` | 58175449 | 120 | 270908 | passed |
| 5 | `c19ef49c` | `payments-upgrade-3` | 58183651 | 120 | 158826 | passed |
| 6 | `c19ef49c` | `payments-handover-3` | 58195055 | 60 | 163644 | passed |
| 7 | `c19ef49c` | `payments-promotion-3` | 58199659 | 60 | 119826 | passed |
| 8 | `c19ef49c` | `payments-cursors-3` | 58207463 | 60 | 128799 | passed |
| 9 | `c19ef49c` | `payments-vouch-3` | 58211857 | 60 | 151459 | passed |
| 10 | `c19ef49c` | `payments-move-3` | 58215461 | 60 | 109876 | passed |
| 11 | `c19ef49c` | `payments-standby-3` | 58221465 | 60 | 108398 | passed |
| 12 | `c19ef49c` | `iso20022-3` | 58224473 | 60 | 26773 | passed |
| 13 | `c19ef49c` | `payments-day-3` | 58226671 | 60 | 101519 | passed |
| 14 | `c19ef49c` | `payments-authority-3` | 58232669 | 60 | 137125 | passed |
| 15 | `c19ef49c` | `outages-3` | 58233609 | 120 | 492456 | passed |
| 16 | `c19ef49c` | `disks-3` | 58240507 | 120 | 452447 | passed |
| 17 | `c19ef49c` | `old-site-3` | 58246133 | 120 | 1661254 | passed |
| 18 | `c19ef49c` | `table-3` | 58259341 |  | 3415585 | passed |
| 19 | `c19ef49c` | `last-writes-3` | 58272517 | 120 | 1423603 | passed |
| 20 | `c19ef49c` | `upgrade-3` | 58279579 | 120 | 524422 | passed |
| 21 | `c19ef49c` | `upkeep-3` | 58292902 | 120 | 449599 | passed |
| 22 | `c19ef49c` | `payments-rolling-3` | 58312867 | 120 | 276594 | passed |
| 23 | `c19ef49c` | `history-3` | 58317875 | 120 | 3722414 | passed |
| 24 | `c19ef49c` | `attack-3` | 58333804 |  |  | **failed** |
| 25 | `c19ef49c` | `last-writes-one-3` | 58355419 | 120 | 1561717 | passed |
| 26 | `c19ef49c` | `attack-3` | 58362604 |  |  | passed |
| 27 | `c19ef49c` | `last-writes-blind-3` | 58371421 | 120 | 1741439 | passed |
| 28 | `c19ef49c` | `empty-volumes-3` | 58384423 | 120 | 1236961 | passed |
| 29 | `c19ef49c` | `overlap-disk-3` | 58387431 | 120 | 1266359 | passed |
| 30 | `c19ef49c` | `slow-3` | 58398743 | 120 | 912364 | passed |
| 31 | `c19ef49c` | `payments-slow-3` | 58403147 | 120 | 212764 | passed |
| 32 | `c19ef49c` | `partial-cuts-3` | 58410127 | 120 | 902940 | passed |
| 33 | `c19ef49c` | `storm-3` | 58416939 | 120 | 2062515 | passed |
| 34 | `c19ef49c` | `long-pause-3` | 58420535 | 120 | 787027 | passed |
| 35 | `c19ef49c` | `leader-change-3` | 58429337 | 120 | 5202396 | passed |
| 36 | `c19ef49c` | `bad-checkpoint-3` | 58437125 | 120 | 6005190 | passed |
| 37 | `c19ef49c` | `frozen-leader-3` | 58468515 | 120 | 1300837 | passed |
| 38 | `c19ef49c` | `random_changes-3` | 58469511 | 120 | 579484 | **failed** |
| 39 | `c19ef49c` | `random_faults-3` | 58478713 | 120 |  | passed |
| 40 | `c19ef49c` | `overlap-3` | 58488429 | 120 | 2375113 | passed |
| 41 | `c19ef49c` | `accidents-3` | 58494205 | 120 | 459290 | passed |
| 42 | `6b0b29d6` | `payments-promotion-3` | 58512459 | 120 | 172593 | passed |
| 43 | `6b0b29d6` | `payments-rescue-3` | 58522263 | 60 | 148892 | **failed** |
| 44 | `6b0b29d6` | `payments-followers-3` | 58525267 | 60 | 130527 | passed |
| 45 | `6b0b29d6` | `payments-handover-3` | 58533055 | 120 | 243836 | passed |
| 46 | `6b0b29d6` | `payments-standby-3` | 58534869 | 120 | 179901 | passed |
| 47 | `6b0b29d6` | `payments-disasters-3` | 58537253 | 120 | 296408 | passed |
| 48 | `6b0b29d6` | `payments-rescue-3` | 58551463 | 120 | 236631 | passed |
| 49 | `6b0b29d6` | `payments-move-3` | 58551861 | 120 | 178295 | passed |
| 50 | `6b0b29d6` | `attack-3` | 58565104 |  |  | **failed** |
| 51 | `6b0b29d6` | `payments-handover-6` | 58568156 | 120 | 317970 | **failed** |
| 52 | `6b0b29d6` | `payments-vouch-3` | 58569957 | 120 | 237404 | passed |
| 53 | `6b0b29d6` | `payments-rolling-3` | 58587771 | 120 | 301620 | passed |
| 54 | `6b0b29d6` | `payments-cursors-3` | 58596165 | 120 | 236602 | passed |
| 55 | `6b0b29d6` | `attack-3` | 58613204 |  |  | passed |
| 56 | `6b0b29d6` | `payments-caps-3` | 58615449 | 120 | 248202 | passed |
| 57 | `6b0b29d6` | `payments-upgrade-3` | 58616451 | 120 | 151215 | passed |
| 58 | `6b0b29d6` | `payments-6` | 58638446 | 120 | 184339 | **failed** |
| 59 | `6b0b29d6` | `disasters-6` | 58649801 | 120 | 162424 | **failed** |
| 60 | `6b0b29d6` | `payments-day-3` | 58674575 | 120 | 212617 | passed |
| 61 | `6b0b29d6` | `payments-authority-3` | 58696173 | 120 | 231565 | passed |
| 62 | `6b0b29d6` | `iso20022-3` | 58700577 | 120 | 52443 | passed |
| 63 | `6b0b29d6` | `outages-3` | 58716509 | 120 | 836513 | passed |
| 64 | `6b0b29d6` | `disks-3` | 58741507 | 120 | 676098 | passed |
| 65 | `6b0b29d6` | `old-site-3` | 58768633 | 120 | 1399852 | passed |
| 66 | `6b0b29d6` | `last-writes-3` | 58798017 | 120 | 1461397 | passed |
| 67 | `6b0b29d6` | `upgrade-3` | 58812883 | 120 | 880204 | passed |
| 68 | `6b0b29d6` | `payments-disasters-6` | 58829254 | 60 | 159799 | passed |
| 69 | `6b0b29d6` | `overlap-6` | 58844630 | 60 | 1183861 | passed |
| 70 | `eeb0f7d3` | `payments-handover-3` | 58853655 | 120 | 239997 | passed |
| 71 | `eeb0f7d3` | `payments-rescue-3` | 58866263 | 60 | 180100 | passed |
| 72 | `eeb0f7d3` | `payments-caps-3` | 58869549 | 60 | 145668 | passed |
| 73 | `eeb0f7d3` | `payments-promotion-3` | 58879759 | 60 | 116453 | passed |
| 74 | `eeb0f7d3` | `accidents-3` | 58879905 | 90 | 626757 | passed |
| 75 | `eeb0f7d3` | `payments-disasters-3` | 58890153 | 45 | 143241 | passed |
| 76 | `eeb0f7d3` | `iso20022-3` | 58900577 | 60 | 37310 | passed |
| 77 | `eeb0f7d3` | `payments-day-3` | 58900775 | 60 | 120499 | passed |
| 78 | `eeb0f7d3` | `attack-3` | 58910104 |  |  | passed |
| 79 | `eeb0f7d3` | `payments-upgrade-3` | 58910951 | 60 | 76550 | passed |
| 80 | `eeb0f7d3` | `payments-handover-6` | 58918556 | 60 | 210995 | passed |
| 81 | `eeb0f7d3` | `payments-followers-3` | 58930567 | 45 | 99737 | passed |
| 82 | `eeb0f7d3` | `payments-vouch-3` | 58936957 | 60 | 153653 | passed |
| 83 | `eeb0f7d3` | `payments-rolling-3` | 58938171 | 60 | 182660 | passed |
| 84 | `eeb0f7d3` | `payments-move-3` | 58945561 | 45 | 105255 | passed |
| 85 | `eeb0f7d3` | `payments-standby-3` | 58950369 | 45 | 104918 | passed |
| 86 | `eeb0f7d3` | `overlap-disk-3` | 58953731 | 60 | 575411 | passed |
| 87 | `eeb0f7d3` | `payments-authority-3` | 58958573 | 60 | 345632 | passed |
| 88 | `eeb0f7d3` | `random_changes-3` | 58964311 | 60 | 361338 | passed |
| 89 | `eeb0f7d3` | `payments-cursors-3` | 58974765 | 45 | 130430 | passed |
| 90 | `eeb0f7d3` | `payments-slow-3` | 58981147 | 60 | 138853 | passed |
| 91 | `eeb0f7d3` | `last-writes-3` | 58982117 | 45 | 666431 | passed |
| 92 | `eeb0f7d3` | `payments-6` | 58991746 | 60 | 120683 | passed |
| 93 | `eeb0f7d3` | `frozen-leader-3` | 58991915 | 60 | 754217 | passed |
