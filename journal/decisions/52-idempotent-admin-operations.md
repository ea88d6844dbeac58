# 52 Admin operations are idempotent, and partition 0 keeps their audit log

**Status:** Current. Since [113](113-deterministic-commit-in-epochs.md) an operation takes effect between two epochs, so it never meets a debit in flight.

- A delayed retry of an operator's request could block an account again after it was unblocked, or fund it twice.
- Every admin operation therefore has an ID, which partition 0 deduplicates before it passes the operation to the other partitions.
- That also gives one audit log in one order. It is kept in memory, at about 130 MB a year for ten cut-offs and a thousand changes a day.

**Problem.** A block looks safe to repeat, and is not: a retry that was delayed on the network can land after the unblock.
A funding that is repeated pays twice. A suspension concerns every partition. And an auditor wants one list of who did what.

## What makes a repeat harmless

| Option | For | Against |
|---|---|---|
| A revision on each account, quoted by the change | Nothing to remember | A retry cannot tell its own success from a rival's change; 30 million rows grow; no answer for suspensions or cut-offs |
| An ID, remembered by the account's partition | One round | The same ID on two accounts goes unnoticed; six audit logs; the gateway must fan a suspension out, and may die half way |
| **An ID, remembered by one partition, which passes the order down the channels** | One audit log in one order; the channels already deliver exactly once, whoever fails | Several rounds |

Only the third was built. Orders are rare, so rounds are cheap, and cut-offs needed one place to be numbered anyway. Its
weakness, that it depends on partition 0, costs nothing: a change waits for a fence ([35](35-acknowledge-after-one-raft-round.md)), which needs
every partition.

## Where the register lives
In memory, in persistent collections (`rpds`), so that a checkpoint shares it and need not copy it. One partition with five
million accounts, on a busy machine:

| The register holds | Taking an image | Memory for each | Checkpoint for each |
|---|---|---|---|
| nothing | 45 µs | | |
| 10,000 cut-offs of 140 members | 102 µs | 8,191 B | 2,468 B |
| and a million changes | 99 µs | 266 B | 64 B |

Ten cut-offs and a thousand changes a day are 130 MB a year. A cut-off every 30 s is 8.6 GB a year, which is too much, and the
whole register is written with each of partition 0's checkpoints. Whoever needs that should move old cut-offs to the archive.
We did not, because an ID's lookup would then wait for a disk before each order, as a claim's does.

## Smaller choices
- **The name travels in the call**, written there by the front from the certificate, with the time. The deciding code has no
  clock, and a name in `Caller` would have been copied with every transfer.
- **A suspension is a set of members** in each partition, and not a mark on their rows: the largest bank has five million. It
  also keeps an account's own block apart, so reinstating a member lifts no block.
- **Openings do not pass through the register,** or an import of 30 million would go through one log. Each partition reports
  what it opened, as a count and a range. So for a bulk import the audit log does not name every account.
- **A change never waits for a debit.** If only reserved debits stand against a lower limit or a closure, it is refused as
  `debits_in_flight`, which is not the same as `limit_in_use`. Waiting could last for ever on a hot account.
- **Empty it, then close it** must work, though the debit is still only reserved when the transfer is answered. The order's first
  step makes every acknowledged credit commit, and the fence's echoes then come behind the debits' endings. If a fence was
  already open, they may not, and the answer is `debits_in_flight`.
