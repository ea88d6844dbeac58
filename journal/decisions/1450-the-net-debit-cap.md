# 1450: A net debit cap is split into slices, and a debit beyond its slice is decided in the third pass

**Status:** In use.

**Summary.** A member's accounts lie in every partition, and its cap (P14) must be exact without a lock or a further trip between the sites.
Each partition spends a slice of the headroom without asking. If any slice might not suffice, the member's debits go to every partition as bids, and all resolve them alike in the third pass.
With every bank capped, execution takes 17 to 19% more instructions and the logs 5 to 7% more bytes. A bid costs about four transfers.

## The problem

In the second pass a partition does not know which of the other partitions' debits settle, since that depends on votes which only they get. In the third it has heard from all.

## The options

The first four were compared in a Python model of the passes, against a serial ledger, in 300 runs of 40 epochs each. The last two were only reasoned about.

| Option | Result |
|---|---|
| Fixed slices | 256 runs fail, chiefly by needless declines |
| Each partition tests the whole headroom | 160 fail, by passing the cap |
| Leave what is contested undecided, for its gateway to log again | 212 fail, by a second trip |
| **Slices, and bids in the third pass** | None fails |
| Every capped debit is a bid, and nothing is stored | It is simpler, and costs what the last row of the table below does, all the time |
| A fourth message in each epoch | Every ledger would pay for it, and the numbering of messages is in every log |

## Where the code differs from the model

- **A partition stores a loan, and not an allowance.** Its slice is an equal share of the cap, plus the loan, less its net debit. The loans add up to zero whatever the cap is, so setting one needs no step in the passes,
  and the same sum is the check in `verify`, a backup's check and the standby.
- **A bid is an undecided request with a note.** The second pass leaves its verdicts empty, and names their places. The third writes the outcomes into a copy of the verdicts, and then runs as before. Nothing is kept between the two passes.
- **Ordered rows are bids too.** The model left a pooled member's batch undecided. The gateway would then log one row alone and the rest as a batch, again and again: two epochs for each row of a bank near its cap.
  Instead a bid carries its quote and its legs, and the third pass keeps the same tally as the second. Every ordered row after the entry's first such bid is one too, because it may spend that bid's credit.
- **Every debit of a pooled member is a bid,** also one that its payee's vote declines. The reasons then come in the same order on both paths, and nothing overtakes a bid in its chain.
- **A debit that its account cannot cover is no demand.** Otherwise one huge unfunded payment would pool its member.
- **Owners are named in a list beside the votes,** so a credit's vote is as it was.

The path can show in one way. Bids take their slots for holds after the other holds of their entry, so if a partition has one slot left, it can decide which member gets it.

## Wrong guesses

- The first bids said whether a recovery's answers allowed a success and a decline. True answers then changed a message of an epoch that the old ledger had committed, whose receipts would no longer have fitted.
  Reading the test of that invariant showed it. A bid now carries its request's key, which takes 8 bytes, and each partition looks the answer up.
- The first version computed all 140 slices in each partition and epoch, to find those below zero. At 40 transfers an epoch that took 24,795 instructions a transfer, against 20,535 now. Only a pooled member's slice can go below zero by a payment,
  so a partition looks at those, and at all after an operator's change. The same commit avoids a division of 128 bits, and the two were not measured apart.

## The cost

These are instructions by Callgrind and bytes of log, for each plain transfer, from [one program](../experiments/cap-cost/README.md). They cover execution and the packing of entries and receipts, which is only a part of a node's work.

| Ledger of 140 members | Bids | 40 an epoch | Bytes | 250 an epoch | Bytes |
|---|---|---|---|---|---|
| Before this change | | 17,027 | 93.6 | 8,951 | 80.0 |
| No cap | 0 | 17,499 | 93.6 | 9,039 | 80.0 |
| One has a cap | 0 | 18,341 | 93.7 | 9,600 | 80.1 |
| All have, and none is near it | 0 | 20,535 | 100.3 | 10,728 | 83.6 |
| All have, and seven have a cap of zero | 3% | 25,482 | 114.8 | 12,918 | 94.1 |
| All have a cap of zero | 100% | 60,781 | 375.9 | 38,328 | 326.4 |

A ledger without caps sends and stores the same bytes as before. Its 1 to 3% are mostly in the encoding of messages, whose code has two more variants.
Once any member has a cap, every transfer pays about 6% more, because the first pass must find its payer to know whether it is that member.

A bid is dear because five other partitions log it in their receipts. A bank that goes on paying at its cap therefore takes about four times its usual bytes on the link. Not tried: a partition that was pooled could put its slice into its next votes,
so that the second pass could decline what exceeds their sum.

## The tests

| Test | What it showed |
|---|---|
| The naive ledger, 300 random runs | It had known only rules 3, and now knows the newest too. It has one figure of headroom for each member, and is told only which answers came from the third pass. It found no fault in the cap |
| `meridian-sim --caps`, 200 seeds | No failure, with 1,754 plain transfers declined for a cap and 1,836 for a stop |
| The Go checker's `payments-caps`, 50 s on real processes | No rule broken, with 4,437 steps declined for a cap and 435 for a stop. Its five planted errors were caught. Its first run failed by [a fault of the driver](../bugs/promises-1451-a-scenario-never-lifted-its-block.md) |
| Four planted bugs | Each fails a scenario and the comparison with the naive ledger. Of 16 simulated runs, 14, 13, 11 and 2 fail. The last two bugs are caught by the checker of histories, and the first two by an invariant |
