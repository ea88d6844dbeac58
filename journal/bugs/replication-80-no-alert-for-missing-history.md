# replication-80: No alert fires while the history has fewer copies

**Status:** Fixed.

**Found by:** A model that read the code.

## How it shows

Two machines of a site were wiped in turn, and could not fill their gaps. Both were `ready` and the mode was `normal`, and no alert's rule read the metric for missing history.

## Cause

A new machine used to raise `MeridianNodeNotReady` until it was a whole copy. It is now ready long before that.

## Fix

The alert `MeridianHistoryMissing`, after the same 15 minutes.

## Tests

A case in `monitoring/alerts.test.yml`.
