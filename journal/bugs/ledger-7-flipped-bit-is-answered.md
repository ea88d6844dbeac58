# ledger-7: A node with one flipped bit in a balance answers from it

**Status:** Open. No fix has been tried yet.

## How it showed

One bit of a balance was flipped in a follower's memory. Three seconds later it still reported the wrong balance. It then answered `settled` for a transfer that
every other node declined, and only afterwards halted.

## Cause

A replica answers from its own second pass, and its digest is compared with the others' later. A read is never compared with anything.

## Fix

None yet. The next thing to try is a check value in each account's row, tested at every use. That covers the accounts, which are nearly all of a node's memory.
Waiting for a second replica's digest would cover the rest, at up to 10 ms for each answer.

## Tests

The script `node_with_a_corrupt_balance_does_not_report_it` is expected to fail, and failed with 12 of 12 runs.

## Cost

None yet.
