# Hysteresis for the choice of the nearest replica

`hysteresis.patch` applies to `afffe879`. Each change of a partition's nearest replica within two seconds doubles the wait before a nearer one is taken
again. From the fourth on, it also doubles the lag that is tolerated, from 30 ms up to 240. A dead replica is still left at once.

Twelve separate machines then answered 552,000 and 631,000 a second, against 431,000 and 485,000. But their median at 40,000/s was 29 and 35 ms, against
19 and 21, so it was not merged. [Decision 312](../../decisions/312-what-held-twelve-machines-back.md) has all the pairs.

Its three unit tests passed, and two of them fail without it. So did 200 random simulations, 21 scripts about stalls, and the first 136 of 1,220 scripted runs.
What remains is to apply it only while a gateway's calls queue, and to measure on quiet machines.

`counters.patch` has the counters and the environment variables with which the limits were found. It was applied to `a7a647f3` with this change.
