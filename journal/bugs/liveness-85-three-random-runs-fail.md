# liveness-85: Three random runs fail

**Status:** Open. Two are probably the checks' errors. We have changed neither check.

All have `--machines 3 --payments`, at `1b93ef2e`.

| Seed | Failure | What we know |
|---|---|---|
| 3004608 | A commit "without a consistent majority" | b1 met a cloned witness that never rejoined, and then the true one. The check takes the clone for the later process, because its first packet came later, and excuses an idle clone only if the witness has met it. Every check of the answers passed |
| 3009797 | A settlement time is 20 s ahead, where the second fastest clock explains 11 | Three data nodes had wrong clocks. a1's was 11 s ahead when it was cloned, and at its rate the copy's was 20 s ahead by then. The check seems to overlook a copy's clock |
| 3001859 | The logs grow past 50,000 epochs | Two nodes were 5,000 entries behind, under readers that never pause, with 50 kB/s for catching up. The ledger served. Not traced further |

**Tests.** `known_issues_a_cloned_witness_breaks_no_check_of_a_quorum` and `known_issues_a_cloned_clock_breaks_no_check_of_the_time`. The third takes minutes.
