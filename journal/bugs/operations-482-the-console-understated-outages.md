# operations-482: The console understated outages, and hid approved proposals

**Status:** Fixed.

**Found by:** A model acting as a tester, in a browser against a lab.

## How it showed
With every disk full, both sites were green and "serving". With both sites dead, the headline was "Some accounts cannot be served".
An approved funding that had not been made was not shown at all, and `meridian approvals list` showed one that had been made exactly like one that had not.

## Cause
The sites' badges ignored `out_of_space`, and the witness's view had one headline for any outage. The page dropped approved proposals. An approval is never used up, so the ledger's list cannot say which were used.

## Fix
The badges and the headline say what is so, and a witness that is not ready is marked. The page and `approvals list` and `show` count the acts that the audit log has under each approval.

## Test
`test_no_site_is_green_while_full_disks_refuse_transfers`, `test_the_loss_of_both_sites_and_then_of_every_node_is_told_as_it_is` and `test_an_approved_proposal_is_shown_and_so_is_its_use`, which failed without the fix. `the_list_of_proposals_says_which_have_been_used` covers the command.

## Cost
Listing reads the audit log from the oldest approved proposal on, which is at most a week of entries. It counts entries, and does not say which acts of a file remain.
