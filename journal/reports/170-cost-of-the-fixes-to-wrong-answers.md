# 170 What the fixes to wrong answers cost, and drills at full size

**Status:** Current. Every run had 30 million accounts and 40,000 transfers a second, on one 32-core machine. None that finished had a violation.

## No fault

`meridian bench --seconds 30`, alternately. `7587e547` has nearly all the fixes and the ledger's draft of payments. No cost shows beyond the spread of the runs. We did not time the changes one by one.

| Commit | Seed | p50, ms | p99 | p99.9 | Slowest | Floor p50 | CPU, µs | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|
| `d1827beb` | 723555 | 13.6 | 25.9 | 33.5 | 54.9 | 3.7 | 230 | 108 |
| `7587e547` | 719718 | 8.1 | 11.9 | 14.8 | 20.8 | 3.1 | 232 | 1 |
| `d1827beb` | 723252 | 8.7 | 13.0 | 16.7 | 23.9 | 3.2 | 239 | 2 |
| `7587e547` | 714292 | 8.9 | 13.3 | 18.1 | 26.9 | 3.2 | 241 | 2 |
| `d1827beb` | 716907 | 8.5 | 12.1 | 15.0 | 21.8 | 3.1 | 237 | 1 |
| `7587e547` | 720600 | 8.5 | 12.2 | 16.7 | 29.3 | 3.1 | 238 | 1 |

## Drills on `eb6af262`

The first seven commands waited 2,036 s in all for the host's CPUs, and the last five 16 s.

| Command | Seed | Verdict | p50, ms | p99, ms | Outage, ms | Calm after, s |
|---|---|---|---|---|---|---|
| `upgrade` | 459987848 | Passed: a stop of 14 s, and a switch of 8 ms | 10.7 | 13,315 | 11,727 | 18 |
| `site-loss` | 3033414709 | Passed | 12.6 | 36 | 74 | 1 |
| `link-cut` | 430704333 | **Failed** both limits | 17.1 | 142 | 206 | 27 |
| `recover` | 1463416671 | **Unfinished** after the 540 s that we allowed. It was serving normally | | | | |
| `bench` | 4148081633 | Missed 20 ms | 23.9 | 45 | | |
| `leader-kill` | 707436538 | Passed | 8.5 | 13 | 34 | 1 |
| `power-loss` | 3428419139 | Passed | 9.8 | 19,791 | 19,247 | 26 |
| `bench` | 694792242 | The slowest took 25 ms | 9.1 | 14 | | |
| `site-loss` | 2436823046 | Passed | 12.3 | 49 | 107 | 1 |
| `link-cut` | 2722349669 | **Failed,** as in [liveness-29](../bugs/liveness-29-drills-miss-their-limits-while-a-node-returns.md) | 12.4 | 36 | 181 | 7 |
| `upgrade` | 2240472746 | Passed: a stop of 26 s, and a switch of 12 ms | 10.4 | 20,309 | 18,470 | 29 |
| `recover` | 739120621 | **Unfinished** after the 321 s that were left. No node was answering, as during a recovery | | | | |

`recover` needs about eight minutes. Given those, on `8e740829` with seed 820080 and a quiet host, it passed with no violation. Service returned 28 and 25 s after the two commands.
The second recovery announced its loss, and resending repaired all 209,437 lost transfers.
