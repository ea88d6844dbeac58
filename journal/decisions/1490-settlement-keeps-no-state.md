# 1490. Settlement derives its IDs, and reads what is booked from the audit log

**Status:** accepted.

A cut-off's `net` was right, but there was no file for the central bank, and nothing recorded which cut-offs were settled. Booking took three commands for each bank.
`meridian settlement` now does both on the public API, and no node has changed. [The manual](../../docs/settlement.md) says how to use it.

## What remembers a booking

| Option | For | Against |
|---|---|---|
| One admin operation that books a whole cut-off | Atomic | New rules, and the directory would enter the ledger. One refusal would stop all |
| A file of IDs on the admin host | Simple | Another host, or a lost file, books again |
| IDs from the cut-off's number and the member | No state | A member can use them up with a transfer. A restore uses the number again. A refusal is stored with its ID, and would be the end |
| A hash of the cut-off's operation ID, the member and the attempt | Has none of those faults | The reader must guess how many attempts to look for. If a loss left attempt 1 without attempt 0, it would see neither |
| **96 bits of a hash of the first two, and then the attempt's number** | One pass over the audit log finds every attempt | The whole log is read, at 1,000 entries a call |

## The details
- **The account's owner is checked.** The ledger funds any account, so a slip in the directory would have given one member another's money.
- **A booking stands after an edit of the directory,** and the report shows the account that was used. Only two runs at once, with different directories, get `conflict`.
- **`--except 77` for 7 is refused.** Ignoring an unknown number would book the very member that has not paid.
- **A run makes one attempt for each member.** A second, at once, would be refused for the same cause.
- **A member whose net is zero needs no row.** The house's own member, which has the gateways' reject account, has none.
- A member with several agents settles through the first. Refusing that file would refuse a valid directory.

## Times

A build of the test profile, on a lab with 140 members, on a machine with a load average of 50 on 32 cores. Each figure is one run of the whole command.

| Command | Time |
|---|---|
| `report` | 0.13 s, or [3 s with 200,000 audit entries](1492-seals-are-made-outside-the-ledger.md#times) |
| `book`, for 2 members | 0.19 s |
| `book`, for 106 members | 0.38 s |

`book` was also killed seven times, after 30 to 120 ms, and once that fell amid the operations. After one more run the audit log had 140 of them, and every position was zero.

## Files as people save them

The directory was saved in 55 other forms. None changed a member, an account or an amount unnoticed. But an agent with a NUL, a tab or a terminal's colour codes went into the central bank's file,
so an agent must now be printable ASCII. A last line that ends in a number, with no line end, is refused as perhaps cut short, as in every CSV file here.
