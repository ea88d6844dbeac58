# 154 Plain transfers and steps travel in two lanes of fixed-width rows

**Status:** Current. The draft rules below became rules 3.

## The problem

A step has up to four legs, a reference and a basis. A plain transfer must not pay for those, and old entries must execute to the same bytes. The hot path is about to be
redesigned around blocks of fixed-width rows, which threads hand to each other and one sweep executes.

| Option | Verdict |
|---|---|
| One request type for both | Every plain row would be about four times as wide, and every receipt would change |
| A plain row that points to a tail of variable length | A pointer and a branch in every row, and records of no fixed bound |
| **Two lanes** | Chosen. It was the only one that we built |

## The layout

- A plain `Request` is still 64 bytes, and a `Command` 80.
- A `StepRequest` is `Copy`, has a fixed width and holds no pointer. Text and legs are inline. It is boxed only where it sits in a `Command`.
- Each message has an optional second part for steps. A message without one is encoded as before, and the pinned hash in `upgrades.rs` has not changed.
- Recent steps have a dedup window of their own, made of the same code. A first step and a plain transfer are looked up in both.

**For the new hot path,** make a block of two arrays, and give each step the number of plain rows before it. That number is all that the lanes need in order to
interleave. They meet in only three places, which must stay as they are:

1. Pass 1 gives an ID to its first request: by log, then plain before step, then by place.
2. Pass 1 gives scarce room to the smallest total, with ties broken in that same order (`Claim`).
3. Pass 2 ends holds first, and then takes both lanes in log order.

## Records

There are four new ones. `LEN_MAX` stays 168, and a test builds the longest of each: a decision 168, a posting 168, a notice 145 and a listed decline 112.
The first draft of a hold's decision came to 170 on paper. A deadline is therefore zero when there is none, and a step's ID has no length byte. **No field can be
added to those two records.** One decision record serves every kind of step, and all legs together may not exceed the largest amount.

## The cost

These are the ledger's instructions for each request, on one replica of all six partitions ([the program](../experiments/payments-cost/README.md)). The machine was too
busy for times. 24 requests an epoch is about the contract's load.

| | 24 an epoch | 240 an epoch | Archive, bytes |
|---|---|---|---|
| A plain transfer, before | 22,070 | 11,180 | 151 |
| ... with all the code for payments, switched off | 23,200 | 11,530 | 151 |
| ... and with two shortcuts | **22,490** | **11,450** | 151 |
| ... under the draft rules, which keep a cut-off's totals | 22,790 | 11,790 | 151 |
| A pay with a reference | 35,880 | 20,850 | 214 |
| A hold or its post, on average | 42,260 | 27,930 | 213 |

The shortcuts were measured together. A message is tested for emptiness without building an empty one, and held funds are not looked up while there are none.

So a plain transfer costs the ledger 2 to 2.5% more today, and 3 to 5.5% more once the rules are on. The ledger is 8 to 13% of a node's CPU, which makes that
under 1% (calculated). We had expected nothing measurable. At small epochs most of it comes from copying and dropping 108 slightly wider messages, which one
sweep over all partitions will remove. A step costs about two transfers, and has not been tuned. Its check values and its digest each encode it anew.
