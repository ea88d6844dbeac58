# liveness-32: Each flap of the link that is shorter than the failure timeout costs its own pause

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
The link was cut eight times for 100 ms. Each cut cost 116 to 137 ms, and no site took over, although a flapping link is promised to cost one pause of 200 ms. That was one run, on a busy machine.
Cuts of 200 and 300 ms cost one pause in all. No answer was wrong.

## Cause
A site asks for the grant only once the other has been silent for 130 ms, and the failure detector remembers no earlier silences.

## Fix
In [the judgement of health](../decisions/193-one-judgement-of-health.md), a second silence of 75 ms within 10 s evicts a site. Nodes of both sites must have seen it, so a site that is merely paused does not count: its clock stands still. Shorter flaps are under the operators' threshold, and stay.

## Tests
`link_flaps_for_less_than_the_failure_timeout` failed before, with 8 of 8 flaps, and is unchanged.
