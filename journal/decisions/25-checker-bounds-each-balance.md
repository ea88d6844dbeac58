# 25 The history checker bounds each balance, and searches only small cases

**Status:** Current. [53](../reports/53-checking-account-changes-and-cut-offs.md) extends the checker to account changes and cut-offs.

- A general linearizability search is exponential in the transfers in flight, and a ten-minute drill records about 30 million attempts.
- The checker instead bounds each balance by what must and what may have happened, and searches exactly where at most 12 transfers are in flight.
- It uses only what clients saw, and checks 40 million attempts in under 50 s. The entry lists what it cannot see.

## The problem
A ten-minute drill leaves about 30 million attempts. One account is in 15% of them and another in 25%, with a hundred or
so transfers in flight at each read. The checker must never accuse an honest ledger, or its alarms will be explained away.
It must also be strict, and use nothing but what clients saw, so that it shares no mistake with the nodes.

## The options
| | Why not |
|---|---|
| Search for one order of everything, as linearizability checkers do | Exponential in what is in flight. And it would raise false alarms: we promise no single order across accounts (04). |
| Replay the nodes' own logs | It trusts the accused, and cannot see what a client was told. |
| Compare the final balances only | Blind to stale reads, false declines, and a limit passed for a moment. |
| **Bounds on each account, and a search where it is small** | It is not complete; see below. |

We did not build the first three.

## How it works
Each ID is boiled down to one outcome and a window, from the first sending by someone entitled to the first answer.
An ID whose outcome nobody learnt has a window that never closes, and may also have done nothing. For each account we then
keep two running sums, of credits and of debits. Each only grows, so what *must* and what *may* have happened by any time is
a binary search. That gives P3, P6 and the bounds of P4.

A read with at most 12 transfers in flight must also be explained to the unit by some subset of them; a final read has none.
What a read proves is carried forward, so that a balance cannot go back even on a hot account: seeing a high balance
proves a least sum of credits, and every later read is held to it.

## What is legal, though it looks wrong
- `retry` promises nothing. The transfer may settle long afterwards.
- P6 runs from a transfer's *first* sending, so a stored decline may be repeated when it would fit. A stranger's sending does
  not count as the first.
- During a cut the losing site may still repeat an old outcome. P5 counts only IDs first sent within the cut.
- A decline for overflow may overlook an acknowledged debit, which can still be a reservation.
- A stranger who reuses an ID with other content may be told `conflict` instead of `forbidden`. Both are true.

## How we know that it works
Each kind of violation is planted in a short story and must be caught under the right promise. 20,000 random histories from
a plain reference ledger, with loss, reused IDs and strangers, must pass; and six bugs put into that ledger must be caught.
We also made 20 small changes to the checker itself, such as `<` for `<=`. The tests caught 18, and we added the two cases
that they lacked.

## Speed, and a wrong guess
`examples/synthesize.rs` writes 40 million attempts over 30 million accounts: a file of 2.0 GB. Of its 8.2 million reads,
5.9 million were checked to the unit. Times are for `meridian check` on one thread, reading included.

| | Seconds | Peak memory | Other load on the 32 cores |
|---|---|---|---|
| One table of accounts and one list of each kind (two runs) | 74, 77 | 8.0 GB | light |
| **256 shards** (three runs, with small changes between them) | 46, 48, 49 | 6.5 to 6.8 GB | heavy |

We expected sorting to be the cost. It was about an eighth. A quarter went on fresh pages for lists that doubled, and about
a third on code that looked accounts up in a table far larger than the cache. So everything is now split by account or by ID,
and a transfer visits its accounts' shards instead. Reading the file is now nearly half of the time, and would be the
next thing to work on. A simulator's history of 200 events takes 50 to 80 µs.

## What it cannot see
- On a hot account, a wrong balance that stays within the bounds and does not go back. A lasting error shows in the final read.
- With many transfers unresolved, the bounds are wide. The verdict counts what was really checked, so that this shows.
- Whether a wrong balance is a stale read or a doubled transfer. Both are reported under P4.
- P1 and P7, except through their effects. Only the simulator can look at the disks.
- Accounts that are opened, blocked or given another limit during the history. There are no events for those yet.
