# 222 The check of payments and slow faults

A model that wrote none of the product extended the black-box check, and ran it after the redesign of the log, the threads, the receipts, the packets and the judgement of health.
[The audit](../../testing/audit.md#the-latest-results) has each run with its commit and seed, and [the list](../../testing/promise-list.md) has each promise's result. **No run showed a wrong answer or a lost step.**

## How payments are judged

| Option | Why it was taken or left |
|---|---|
| Add steps to the mixed traffic and its rules | Those rules assume one outcome and two postings for each ID. It would have covered backups and recoveries too, but every rule would have changed on the day that it was needed as a fixed point |
| A traffic and rules of their own | Taken. The last lookup of each payment claims its steps, and everything else must agree with that claim. It needs no search, and shares the client, the record, the faults and the rules on times, cuts and service |

The price is that **no run has payments across a restore, a recovery or a change of machines.** That is the next thing to add.

The bounds on funds are loose where calls overlap. Four callers therefore hold all of an account's funds, and take their steps one by one at alternate sites. In a trial of 25 s, 11,489 sums in reads had only one right value.
The 37 planted errors were all caught at the first try, and the new rules raised one false alarm, which is below.

## Allowances that were added

| Allowance | Why | What keeps the check as strict |
|---|---|---|
| Between faults, `degraded` without a grant counts as `normal` did | That mode is new, and says that both sites serve but calls are late. On a starved machine it lasted for over 90 s | It is exactly the state that was called `normal` before. A scenario now also requires `normal` itself once its traffic has ended |
| In `slow`, an evicted site gets its documented wait, and then 90 s | The wait is 4 s, and four times as long after each relapse | The limit follows the number of grants. The other scenarios keep 90 s. F18 stays broken in the list |
| A node may end while its disk is quite full | failures.md says that it does | Only that node, in that fault, and service must go on |
| The cut-off that spans the switch may lack earlier debits and credits | The API says so, with `totals_partial` | The flag is required there and forbidden elsewhere. Balances and held funds stay exact |
| A lookup's `outcome`, `amount` and `time` are those of a hold's post | The product changed, and so did the rule, by the same hand | The checker's author wrote the same rule independently, and compared the two |

The first two loosen a wait after a run had failed. No second model has reviewed them yet.

## Runs that are not in the audit's table

| Commit | Run | Result |
|---|---|---|
| `99e6c438` | `payments`, seed 9001, 25 s | Passed, with all planted errors caught |
| `99e6c438` | `attack`, seed 9002 | Failed. It demanded a refusal of `"hold_seconds": "1"`, which the API reads as 1. openapi.json says an integer, so the API is more lenient than its schema. The attack now sends `"x"` |
| `99e6c438` | `payments-slow`, seed 1799416015 | Failed, because of `degraded` without a grant. Three other runs were waiting in the same way, and were stopped |
| `555c6c6f` | `short` and `accidents`, as CI runs them | Passed |
| `555c6c6f` | `old-site`, seed 1799416366 | Stopped unfinished, for a newer build |

The first `payments` and `payments-upgrade` on `555c6c6f` waited for service by reading an account that their lab did not have. Those periods then lasted 90 s, so they had few faults. That was mended before the later runs.

## What it found

On `ee59ddc4`, one thin link of 2 s made the witness log `slow_site` four times within one grant, and the healthy site then stayed out for over three minutes.
The simulator had shown [the same bug](../bugs/liveness-65-one-eviction-counted-as-many-relapses.md) minutes before. The scenario's limit follows the number of grants, so it caught what a flat ten minutes would have passed.

## What to look at

Four slow spells of 3 s in two minutes kept a healthy site out for 4, 16, 64 and 256 s. The growth protects latency from a link that comes and goes, and pays with the second copy, which the brief values more.
An operator gets an alert, and can end the wait. A lower cap would be worth measuring.
