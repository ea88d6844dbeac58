# 157 A step at the gateway, in the ID index and in the simulator

**Status:** Current. [209](209-payments-in-the-protocol.md) has what changed when clients arrived. The options that lost were argued, and not built.

## The gateway

A post should cross the link once, but it must first read its hold, and the nearest replica may be behind.

| Option | Verdict |
|---|---|
| A barrier before every lookup | Two trips for each step |
| Never a barrier | A false `unknown_transfer`. As a planted bug, it fails 2 of 40 random runs |
| A barrier only before `unknown_transfer` and `not_settled` | Our first version. In 6 of 1,800 random runs, a replica that lacked the last step called an amount too large, when the answer was `conflict` or `expired` |
| **A barrier before every refusal that rests on a missing step** | Chosen. Only invalid calls pay for it, and those that meet a replica that is behind |

Each answer repeats the epoch that its lookup waited for. Otherwise a late answer to the first lookup could pass for the fresh one. A step that stays undecided is
prepared again from step 0, because its basis may have left the window and then needs an offset. The 64th return of a payment makes up to 66 lookups, one after another.

A decline tells of its debit account's funds. So a payee gets `forbidden` for a declined payment, and a payer does not see a declined return.

## The ID index

It is keyed by (ID, step). Step 0 hashes the ID alone, so stored runs stay valid, and a test pins that. The key is packed into 24 bytes, so an entry in memory is no
larger than before. Folding the step into the ID's 128 bits would have let a member choose an ID that hides another payment's step.

## Expiry

On each tick, a leader whose earliest hold is overdue logs `Expire(80)`, which is 8 a millisecond. It goes by the time that its entry would get, and not by its own clock.
A leader whose clock is a day ahead would otherwise start a useless epoch on every tick.

## The simulator

The history checker knows no steps. So payments have their own accounts and members, and `invariants/payments.rs` works out from the logged steps what each reply may be.
Random runs have them only with `--payments`, so no existing seed has changed.

| Planted bug | Random runs that fail, of 40 |
|---|---|
| A later step is not deduplicated | 19 |
| Returns are not added up | 18 |
| Two rivals of one epoch are both new | 5 |
| Held funds are spent | 3 |
| An overdue hold is posted | 2 |
| A basis in the window is not compared | **0.** Only the ledger's own tests catch it |

Its first failures were its own. One check took two steps of a payment for two legs of a transfer, and the payments' IDs ran into those of the fundings.
In 4 of 1,800 runs it waited for an expiry although half of the wall clocks stood still or ran backwards for ever. It now sets those right first.
