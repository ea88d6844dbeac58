# clients-166: After a pause, all three clients paid into an obsolete site, although the new ledger had long been in reach

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
Site B was dead when the client last ran, and had since served as the new ledger for 8 s. The client's next one to three payments settled in the old site.
For Python that takes only a program that calls `run_until_complete` for each payment.

## Cause
A link that was marked down was not probed, however old the mark. That relied on its loop of reconnections, which had not run.

## Fix
A mark counts only for 450 ms, and a link that runs renews it sooner. After that the node is probed and waited for like any other.

## Tests
`after_a_pause_it_asks_a_site_that_was_down_before_it_pays` in Rust and Python, and `afterAPauseAProbeWaitsForANodeThatWasDown`.

## Cost
While the other site is down, a program that does not run between its payments waits for one connection before each: at most 125 ms, if that site is silent.
