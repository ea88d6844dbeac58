# 239 The time of the clients, and two build options

**Status:** Current. [299](299-the-time-of-the-command-line.md) has since applied the largest gain.

## The problem
Nobody had timed the clients or the command line. These are medians in ms, from [these programs](../experiments/front/README.md); the last two columns are single runs.
Rust and Java ran on a quiet 32-core machine, and the others on a busy one of another kind.

| | Transfer | Balance | Batch of 10 | 1,000 | 100,000 | 20,000 singly, 256 at a time |
|---|---|---|---|---|---|---|
| Rust | 5.8 | 4.0 | 5.7 | 14.5 | 1,385 | 497 |
| Java | 8.5 | 5.0 | 6.7 | 15.4 | 1,400 | 741 |
| Python | 5.3 | 3.8 | 4.9 | 22.5 | 2,534 | 2,571 |
| Command line | **67** | **66** | 56 | 68 | 1,554 | |

## What we found
| Finding | Outcome |
|---|---|
| **A command spends most of its time seeding TLS's random numbers** from the CPU's jitter | A build that seeds from the kernel and the CPU's generator took 21 ms instead of 82 for `meridian balance` (medians of 15, alternating; that build also had fat LTO). It stayed a patch, since it rebuilds nearly every crate and changes where keys get their entropy |
| Python takes 8 to 11 µs for each transfer of a batch, and 80 for a single one | Outcomes of one millisecond are now shared, and a final answer is no longer serialised. Then it took 8 to 9 µs, which is **within the noise** |
| A long batch goes 1,000 at a time, so no client exceeds 72,000 a second | Kept. That is above the contract's rate for all members together |
| `batch --dry-run` makes 100 lookups at a time, and so reads only 9,000 rows a second | Kept. More would time out under a low rate limit |

## Fat LTO with one unit of code generation
The build took 12 minutes on four cores of a busy machine. Four alternating pairs over HTTP/2 there cost 71 to 95 µs a transfer against 80 to 104, but the machine's load moves that
figure by more. It stays off until a quiet machine has measured it. No other allocator was tried, because mimalloc has about 4% of the API's profile.
