# ledger-7: A node with one flipped bit in a balance answers from it

**Status:** Partly fixed. A flipped bit in a stored account is caught before any answer, but other corruption can still reach a client.

## How it showed

One bit of a balance was flipped in a follower's memory. Three seconds later it still reported the wrong balance. It then answered `settled` for a transfer that
every other node declined, and only afterwards halted.

## Cause

A replica answers from its own second pass, and its digest is compared with the others' later. A read is never compared with anything.

## Fix

Each row has a 64-bit check value, which is tested whenever the row is read or changed, or passed over in a search. A mismatch halts the node before it sends anything
that came from the row. The value is not stored on disk.

**What is left.** A bit that flips while a balance is being computed gets a check value that fits. Most of the accounts' hash index, the messages and the
replies have none. The replicas' comparison finds most of that, but only after the answer. More check values would narrow the gap, but no node can close it, because
a reply can be corrupted after its last check. Only a client that asked two nodes could.

## Tests

- The scripts `node_with_a_corrupt_balance_does_not_report_it` and `node_with_a_corrupt_balance_decides_no_transfer_from_it` each failed 6 of 6 runs without the fix.
- `any_flipped_bit_in_a_row_is_found_when_the_row_is_read_or_changed` and `a_row_with_a_corrupt_id_is_not_lost_unnoticed_when_the_index_grows` failed without it.
- The earlier scripts of corrupt balances now give the row a check value that fits, so that they still test the replicas' comparison.
- `node_that_has_computed_a_wrong_balance_does_not_report_it` is expected to fail.

In the reproduction on processes, the node now halts without an answer to either call.

## Cost

A row has 48 bytes in place of 40, which is 240 MB more at 30 million accounts, by calculation. No format changed. Speed was not measured.

## Review
A second engineer read every path that writes a row, which are an opening, a posting, a change, a funding, a checkpoint's load, a restore and the table's growth, and found none that
leaves a stale check value. The dedup window now has check values too: see ledger-10. A flipped control byte in the accounts' index still makes an account seem unknown, by reading,
and a transfer that is corrupted before it is logged is executed alike by every replica.
