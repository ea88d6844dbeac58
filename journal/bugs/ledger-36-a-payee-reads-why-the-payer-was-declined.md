# ledger-36: A payee reads why the payer was declined

**Status:** Fixed.

**Found by:** A model that used `d1827beb` as a new user would.

## How it showed

`meridian lookup ID --member 8` showed member 7's `insufficient_funds`.

## Cause

The owner of either account counted as a party, whatever the outcome.

## Fix

The payee of a declined transfer gets `forbidden`, like any other member. Showing the decline without its reason would hide little, since nearly all declines are for funds.

## Tests

`a_lookup_shows_a_transfer_to_its_two_members_and_executes_nothing` and `the_payee_does_not_see_a_decline`. Both checkers demand the new rule.
