# security-6: An operator's transfers and backups left no trace

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
An operator emptied a member's account and copied the ledger. Neither the audit log nor any node's log named her.

## Cause
Only openings and admin operations carried the operator's name.

## Fix
The node that takes the call logs `act="transfer"` with the name, ID, accounts and amount before it starts the transfer, and `act="backup"` for each
connection that reads a backup.

The first attempt could be evaded. The log drops lines when its queue is full, the journal drops them above a rate, and `MERIDIAN_LOG=warn` hid them. Its lines
also pushed a failover's events out of the console. Now no level hides them, the unit file lifts the journal's rate limit, and those calls get `retry` while
16,000 lines wait to be written.

The trace is in one node's log, and not in the replicated audit log, which would need a name in every transfer's entry. A line that is still queued
is lost if the node is killed, or if its log cannot be written at all.

## Tests
- `an_operators_transfers_and_backups_are_logged_with_the_operators_name`, on real processes. Without the transfer's line it timed out.
- `a_log_that_is_stuck_says_so_before_it_drops_a_line` failed when the log always claimed to have room. No test joins that to the API's refusal.
- The reproduction found 1 line with the name for the transfer, and 6 for the backup.

## Cost
One line for each attempt at a transfer by an operator, so a benchmark whose banks have no certificates logs every transfer. That was not measured.
An operator cannot pay or take a backup at a node whose log is stuck.

## Review
A second model ran a node whose log was a pipe that nobody read. The operator got `overloaded` after 16,382 transfers, a member was still served, and every
settled ID was in the log once the pipe was read. Neither the refusal nor `/readyz` names the log as the reason.
