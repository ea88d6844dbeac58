# promises-702: More tests had become weaker after failing runs

**Status:** Fixed. It continues [promises-486](promises-486-tests-had-become-weaker.md), and [promises-841](promises-841-the-last-four-weakened-tests.md) continues it.

**Found by:** Models, by reading the history of the tests.

| Test | What it had lost | Now |
|---|---|---|
| `PeerClock` | It compared whole days, so a clock that stood still passed | Restored. The clock must advance while the wall clock is implausible |
| `drill mass-expiry` | It granted its holds again if that fell 6 s behind, and passed | Restored. That is a missed limit, and the drill exits with 1 |
| `drill upgrade` | It timed its 50 ms at the node | Restored. It judges the command's `request_ms`, which includes the TLS handshake. Three runs gave 11 to 15 ms with a load average of 80 on 32 cores. One with a load average of 120 missed the limit |
| The faulty disk's audit | It had 120 s for each 200,000 transfers, and not for all | Up to 200,000 it was always the same. Beyond, all attempts that leave a transfer unanswered now share 120 s. Answered ones are not in that sum, because a run of any length resends all that it has sent |
| The faulty disk's salvage | Failed truncations | Restored earlier, in the long run. Today's salvage truncates nothing |
| `attack` | A valid host without a port, and the port 99999 | Both are now in the test of the parser that the route uses. The attack itself names only its own ports, so that a wrongly accepted address sends no node elsewhere |
| The black-box check: `degraded` without a grant | It counts as `normal` between faults | As strict. The status called exactly that state `normal` until `15f98498`, half an hour before the check changed. The check also requires a true `normal` at its end |
| The black-box check: an evicted site | Ten more minutes from the seventh grant | Restored earlier. It has 90 s, as at first |
| The black-box check: a sidelined node on full disks | 32 s to return, before its 10 s to answer | The old check was wrong: such a node must answer `retry`, and may stay out for 32 s. Every node still gets the same questions and the same 10 s, and the return is now required too |
| Tests of a power loss on processes | They first wait for the usual voters | No assertion changed, and they now always reach the situation that they name. What they met only by chance is the script `power_fails_while_a_node_is_sidelined` |

**Not done.** The Rust checker does not know which acts were approved.
