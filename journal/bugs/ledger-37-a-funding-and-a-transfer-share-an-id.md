# ledger-37: A funding and a transfer share an ID in one feed

**Status:** Fixed.

**Found by:** A model that used `d1827beb` as a new user would.

## How it showed

`accounts fund --id X` and then `transfer --id X` left two postings with one ID on one account.

## Cause

Admin operations were deduplicated in partition 0's audit log, and transfers in their IDs' partitions.

## Fix

From rules 2 a funding first logs a reservation: a transfer from account 1 to itself, which is stored as a decline and hidden from lookups. No format changes, and a transfer pays one comparison.
A funding takes two more rounds. Fundings from before the switch have no reservation.

We rejected a derived ID on the posting, because a member could read that ID in its feed and pay under it. Asking the audit log about every transfer would load partition 0 with all the traffic.

## Tests

`a_funding_and_a_transfer_cannot_share_an_id`. In the simulator a third of the fundings reuse transfers' IDs, and every run checks that no ID has both kinds of posting.
