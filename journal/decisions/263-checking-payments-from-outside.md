# 263 The checker explains each payment by one first step, and `verify` recounts the totals

**Status:** Current.

## The problem

The Rust checker knew no steps. The simulator hid the payments' accounts from it, and judged P10, P11 and P13 against the logs, which a benchmark cannot read.

| Option | Verdict |
|---|---|
| Widen `Attempt` to hold any step | Not built. A plain history has tens of millions of attempts, and each would more than double |
| A second checker for payments | Not built. Balances, limits and cut-offs depend on both kinds of movement |
| **New events, judged by ID, and reduced to legs and holds** | Chosen. The pass over the accounts is shared, and earlier histories still read |

An answer, a posting and a notice each become a *sighting* of a step. All sightings under an ID must fit one of the first steps that were sent under it.
After a recovery nobody may know which one took the ID, so each is tried, and a breach is reported only if none fits.

A hold is a debit and a later credit on a second timeline, which only P3 and P6 read. "A hold does end" needs an instant by which it must have ended. We take the
end of the feeds, and demand every expiry that the ledger's time had passed two seconds before.

Not judged: `exceeds_original` for a return that would have fitted, an overflow of linked legs, and the contents of a lookup. The simulator judges the first and
the last against the logs. `testing/checker/tests/history/payments.rs` plants the breaches.

## The cut-offs' totals in `verify`

Partition 0 has the totals, and every partition has some of the postings. Sending sums by member and cut-off would take about 10 KB for each cut-off.
One fingerprint for all cut-offs would not do either: the period of the switch is counted only in part, and only partition 0 knows afterwards which that was.
So each cut-off has one fingerprint, which is linear in its figures, and these must add up to zero over the partitions. That also names the cut-off.
`held` is left out. A partial post's record does not say how much it released, so a recount would need every hold in memory.
