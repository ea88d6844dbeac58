# liveness-32: Each flap of the link that is shorter than the failure timeout costs its own pause

**Status:** Open.

**Found by:** A testing model of the promises, on real processes.

## How it showed
The link was cut eight times for 100 ms. Each cut cost 116 to 137 ms, and no site took over, although a flapping link is promised to cost one pause of 200 ms. That was one run, on a busy machine.
Cuts of 200 and 300 ms cost one pause in all. No answer was wrong.

## Cause
A site asks for the grant only once the other has been silent for 130 ms, and the failure detector remembers no earlier silences.

## Fix
None was tried. A detector that counts short silences would also give the grant on a busy machine, and leave transfers in one site without need. An operator can [evict a site](../../docs/operations.md#evict-a-site).

## Tests
`link_flaps_for_less_than_the_failure_timeout` is expected to fail.
