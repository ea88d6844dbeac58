# 209 Payments in the protocol: new calls, old answers, and one path for a first step

**Status:** Current, except that [226](226-what-other-members-can-do-to-you.md) changed a lookup's old fields and the columns of CSV. The options that lost were argued, and not built.

## The problem

The ledger could decide holds and returns, but no client could ask for one. Programs written for `d1827beb` had to keep working, and an old node must never
settle a hold outright.

## The calls

gRPC has a new message, `Payment`, because an old node skips an unknown field of `Transfer`. HTTP adds fields to the old route, because an old node refuses
unknown ones there. Either way, a payment with no more terms becomes a plain transfer at the API, so it works under all rules and gets the same bytes back.

| For a payment's first step | Verdict |
|---|---|
| Its own task at the gateway, as in [157](157-a-step-at-the-gateway.md) | An ordered payroll of 1,000 with references would take 1,000 rounds, about 4 s (calculated) |
| A second task for chains of steps | The rules against overtaking would be written twice |
| **The transfer's task, whose items may carry a boxed step** | Chosen. One round for a chain that mixes transfers, pays and holds. A plain item grows by 8 bytes |

The API's schedule for batches now holds steps, and makes a plain call whenever it can. The lookup of a transfer and that of a payment were also two tasks, and
are one. A lookup of a settled transfer therefore asks for step 2 as well, from the same replica and without a second barrier.

A step's reply has its number, its amount and its outcome, and not the stored decision. That holds a digest and what was left to return, which no client can use.

## What old programs see

| | Choice | Why |
|---|---|---|
| JSON | New fields, always | The published schemas allow unknown fields, and a field that comes and goes is harder to read |
| A gRPC lookup | The old `Decision`, with more fields only if the ID has more than a plain transfer | A new kind of reply would be retried for ever |
| CSV | Five more columns only if a posting needs them, or on request | A reader that goes by position would otherwise break before any member had used a payment |
| `meridian batch` | It still ignores a column `reference`, unless it is given `--references` | Files were told to keep their own numbers in another column. A rerun would conflict with itself |

Quoting does not stop a spreadsheet from running `=...`. Such a reference gets an apostrophe, and so does one that begins with an apostrophe, so the text can be recovered.

## A member's calls

- **A block needs no revision, and an unblock does.** A bank that suspects fraud should not have to read first, and a late block errs on the safe side. The gateway
  tries revision 1, and then the one that the ledger names, so a later block costs a second round.
- **Declines** are merged by time from every partition. Asking each for a whole page would read six times what is shown. Each gives twice its share, and the page
  ends where the first that has more does.
- **A statement by time** signs its first page's `final` into the cursor. Otherwise a later page would say `final` of a listing that began too early.

## What we got wrong

The Rust client took every `invalid` for a broken attempt, since no well-formed call could get one. A post for too much was retried for ten seconds, and reported as
unknown. The first test on a real cluster found that, and no test over HTTP could have.

A batch of 1,000 with every term and 20-digit accounts exceeds the 512 KiB of a batch over HTTP. The limit is published and the refusal is clear, so it stays.

## On a real cluster

116,000 holds of four legs, on one account, expired at one instant. They were released in 16 s, about 7,400 a second against a pace of 8,000, and the payee's feed had
exactly two notices for each. Ten transfers of that account meanwhile took 5 to 56 ms, on a machine with a load of 120 on 32 cores, which says nothing about the aim of 20 ms.

## What remains

- No step's latency has been measured on a quiet machine, nor that of transfers while a million holds expire.
- `verify` does not compare a cut-off's totals with the archive, nor the listed declines for an unknown account or a deadline.
- The simulator's random runs make no own openings or blocks, and no statements by time. The ledger's tests and the tests on real processes have those.
