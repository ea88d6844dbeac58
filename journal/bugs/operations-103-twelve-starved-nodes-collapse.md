# operations-103: Twelve nodes that share too few cores collapse in an overload

**Status:** Open. It costs time, and no run that finished gave a wrong answer.

**Found by:** `meridian bench --machines 6 --rate 250000`, on one busy 32-core machine.

## How it shows
The cluster answers 58,000 to 79,000 transfers a second, and holds elections. While the host withheld 40% of the cores, it answered under 10,000 in some seconds.
Twelve separate machines did not collapse. With one core each they answered 160,000 of 500,000, but also held 20 and 32 elections.

## Cause
Threads wait so long for a core that commits and heartbeats are late. The gateways take that for a slow disk and admit more calls, and start the late ones again.
[Decision 312](../decisions/312-what-held-twelve-machines-back.md#what-remains) has the trace, and the next step.

## Tests
None that is quick. The simulator's starved machines do not slow down with the work that they are given. The command above shows it.
