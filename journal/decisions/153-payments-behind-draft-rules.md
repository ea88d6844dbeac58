# 153 Payments are built behind draft rules that no ledger reaches

**Status:** Superseded by [209](209-payments-in-the-protocol.md) and [210](210-one-gate-before-the-switch.md). The draft became rules 3.

## The problem

Meridian could not carry an instant payment. The payee's bank could not accept it first, nobody could say what it was for, a fee settled although its payment
was declined, and one payment was returned twice. The cure touches the ledger, the store, the gateway, the API, three clients and two checkers. The ledger's
part had to come before the hot path is redesigned. But the archive is never rewritten, so the first real record freezes its format for ever.

| Option | Verdict |
|---|---|
| Put payments into rules 2 | Freezes formats that no client has tried, and makes every ledger pay for totals that nobody can read |
| A Cargo feature | Cargo merges features across a workspace, so the tests would not run the program that ships |
| Rules 3, with 2 as the newest | This release would take a later one's real rules 3 for its own draft |
| **Rules 255, which no caller can name** | Only tests reach them. A checkpoint has their section only if they are in force |

## What is built

| Entry | Subject |
|---|---|
| [154](154-two-lanes-for-requests.md) | The layout of a request, the records, and what they cost |
| [155](155-holds-and-the-basis-of-a-step.md) | Holds, and what ties a step to the one before it |
| [156](156-a-members-day-and-the-houses.md) | Positions, listings, members' own accounts, totals and withdrawals |
| [157](157-a-step-at-the-gateway.md) | The gateway, the ID index, the leader's expiries and the simulator |

The tests name these promises. P2 and P4 hold for each step, and P3 counts held funds as spent.

| # | Promise |
|---|---|
| P8 | A step has one time everywhere. It is not before the previous step's, nor before a credit that it spent |
| P9 | Both parties see the reference exactly as it was sent |
| P10 | A hold ends exactly once. It is never posted for more than was held, nor at or after its expiry, nor declined for the payer's funds. While the ledger serves, it does end |
| P11 | A payment's settled returns never exceed what it settled, and each takes effect at most once |
| P12 | Linked legs settle together, with one time and in one cut-off, or not at all |
| P13 | No pay, hold or post succeeds at or after the deadline |

## What came of it

No stored record had to change when clients arrived. One change was dropped ([211](211-declines-are-listed-for-every-member.md)), which real rules would have kept for ever.
