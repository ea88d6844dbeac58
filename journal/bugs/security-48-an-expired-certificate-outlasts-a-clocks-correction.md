# security-48: An expired certificate went on paying on an open connection, after the node's clock had been corrected

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
a3's clock was an hour behind when a member connected, and was then corrected. Ten seconds after the certificate had expired, a new connection was refused, and the open one settled a transfer, in 2 of 2 runs.

## Cause
A connection turned the expiry into one sleep on the monotonic clock. The peers' links did the same.

## Fix
Both compare the wall clock with the expiry again every five seconds.

## Tests
`a_certificate_expires_on_time_after_a_slow_clock_has_been_corrected` tests the new function, so it could not be run on the earlier code. The testing model's script showed the bug there, and no longer does.

## Cost
Each connection wakes every five seconds. We did not measure that.

## Review
A testing model who did not write the fix read both callers and ran the first script again. The open connection was closed. The peers' links were only read.
