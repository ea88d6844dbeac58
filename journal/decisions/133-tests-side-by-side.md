# 133: Build once, and run the tests side by side

## Problem
`.ci/run` took 29 to 41 minutes on 32 cores. The lints, nine parts and Cargo's 39 test programs ran in turn. The simulator needs
about 240 core-minutes and never waits. The labs mostly wait: an idle one used 0.5 cores, and a small drill 1.1.

## Keeping the labs fed
A node that gets no CPU for 130 ms is taken for dead. We timed 20 ms of work, on one core that it shared with seven simulator threads
(4 s each, on a busy machine):

| The simulator runs | Median | Longest |
|---|---|---|
| At the same priority | 162 ms | 174 ms |
| At `nice 19`, in another session | 56 ms | 80 ms |
| At `nice 19` | 22 ms | 27 ms |
| **With `chrt --idle`** | 20 ms | 26 ms |

With autogroup scheduling, a priority counts only within its session. So `.ci/run` starts one session for everything.
The lints run at `nice 19`, which puts them before the simulator and after the labs. None of this needs root.
Cores set aside for the labs were not tried: they would be idle most of the time, and one test takes 8 core-minutes in bursts.

## Dividing the Rust tests
| Option | Why, or why not |
|---|---|
| `cargo test -p` for each part | Other packages mean other features. The simulator's selection alone compiled for 8 more core-minutes |
| cargo-nextest | Not tried. A fresh machine must compile it, and its process for each test defeats the harness's limit on labs |
| **`cargo test --workspace` for each part, with a runner that skips the other parts' programs** | Chosen. A new program falls into `crates`, so none can be left out. The five parts listed the same 1,600 tests as Cargo does |

A failed part no longer stops the others. Below ten cores the parts run in turn, with live output. Tools are installed while Cargo builds.
The process tests run one lab for four cores, where it was six. The test that removes each safety rule took over four minutes on one thread, and now has a thread for each rule.

## What to expect
The work adds up to about 390 core-minutes, or 12 minutes on 32 cores (calculated). So the limit is now CPU, most of it [the simulator's](134-a-cheaper-simulator.md).

A first cold run, of `be87fd9d`, shared the machine with four other labs and two builds. The build took 187 s, the process tests 343 s, and the scripts 789 s. It took 1075 s in all, and failed on a race in one new test.
