# 65 Keep off the CPU core that handles the disk's interrupts

**Status:** Current. It has been measured on one machine only.

- On a disk with one queue, the kernel completes every request on one core, and an event loop that ran there got half of that core.
- On a machine with 16 cores or more, a node now keeps off the core that has completed most disk requests.
- That cut p99 from between 22.1 and 24.5 ms to between 10.3 and 10.9 ms.

## The problem
Twelve runs in a row had a p99 of 27 to 64 ms, where the same commands had given 12. The bare probe was calm, and the median hardly moved.
This was the stall that [would not come](../reports/63-tracing-the-remaining-stalls.md) when we looked for it, or one like it.

## How we found it
| We asked | Seen |
|---|---|
| Is it our newest change? | No: two builds from before it did the same |
| TCP, or a thread that waits for a core? | No retransmission in the slow seconds, and hardly any waiting |
| Which calls are slow, in the recorded history? | In each slow stretch, **all those of one gateway,** and a part of the others. Answers came in bunches, 10 ms apart |
| Does the host take that core away? | No: a thread on each core saw no such gaps, and no samples were missing |
| What does the busiest engine do then? | **51% of its samples were the kernel completing disk requests,** against 1% for other threads. In all three stretches it was on core 31 |

This disk has one queue, and all its completions, for seven processes, run on one core. They are charged to whichever thread is there, so
that thread seems busy and not starved. An engine that lands there gets half a core, and its turns grow to 10 ms. Linux left it there for up to a second at a time.

**Our wrong guesses** were a lost message, a busy generator, a queue of debits on one account, and the host. Our trace printed turns of over 12 ms, and these were just under.

## Options
| | |
|---|---|
| Tell operators to set an affinity | Right for a tuned machine, but whoever runs `meridian bench` would meet the stall first |
| Pin each engine to a core | It needs a plan for the whole machine, which seven processes do not have. Not built |
| **Keep off the one core that has completed most disk requests,** given 16 or more | Chosen (`meridian/src/cores.rs`). A disk with a queue for each core changes nothing |

Alternating, 25 s each, at 40,000/s over 30 million accounts, on the Xeon:

| | Before | After |
|---|---|---|
| p50 ms | 9.5, 9.4, 9.0 | 8.7, 8.9, 8.5 |
| p99 ms | 22.8, 24.5, 22.1 | 10.9, 10.8, 10.3 |
| p99.9 ms | 30.6, 77.3, 68.8 | 11.9, 17.2, 11.4 |

We have not tried it on another machine, and do not know why some hours are worse than others. The core is chosen once, at the start.
The generator sizes itself by the cores, so at the highest rates it now has seven lanes for eight.
