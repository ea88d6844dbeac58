# clients-154: A logged opening or change could be refused with a reason that means "not started"

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
It was found by reading, and shown with a gateway alone. An opening was sent to the log, the quorum was lost, and the caller got `no_quorum`, although the opening could still take effect.

## Cause
Only transfers and steps turned their reason into `outcome_unknown` once they had been logged.

## Fix
The gateway does that for every call that has ever had commands.

## Tests
`a_logged_opening_that_is_given_up_has_an_unknown_outcome`.

## Cost
Such a call no longer tells the client that the other site serves. Its next attempt does.
