# 134: A somewhat cheaper simulator, in the one build

## Problem
The simulator is about 60% of CI's CPU time. Its profile is flat: the nodes' own code takes 58%, the checks after each iteration 16%,
and no function over 5% by itself.

## The build
CPU-seconds for 64 random seeds, as the median of three runs. The variants ran at the same time on one machine, whose speed varied by a quarter between runs.

| Variant | Seconds | Against the first | Taken |
|---|---|---|---|
| The dev profile, which is incremental | 63.6 | | For development |
| Not incremental | 54.6 | -14% (-5% to -21% run by run) | **In `.ci/run`** |
| That, with one codegen unit | 59.8 | -6% | No |
| Not incremental, at level 3 | 60.8 | -5% | No |
| Level 3 and thin LTO | 59.3 | -7% | No |
| Level 3, fat LTO and one unit | 52.7 | -17% | No |
| That, without debug assertions | 47.2 | -26% | No |

Fat LTO needs a second build, of 6 core-minutes and a slow link for each test program. It would save CI less than a minute.
Our crates have no `debug_assert!`, but raft-rs and the standard library do, and the simulator is where they would fire.

The tests had the system's allocator, while the program had mimalloc. We guessed that this cost much. It was 2 to 4%, and they now share mimalloc.

## Hot spots
| Change | The function's share before it |
|---|---|
| `LastSamples::through` looks up each index once, and not for each of 16 levels | 5.2% |
| `learnt_from` collects the acknowledgements once, and not in each pass of the rule | 4.1% |
| `stored_grant` decodes only the grant, and not the topology after it | 2.7% |
| `Topology::at` goes through the machines once | 2.4% |

Together they saved 7, 17 and 10% in three pairs of runs of 400 seeds. Each alone is below that noise, and was not timed.
The full traces of 16 seeds stayed the same.

What remains is mostly `Replica::status`, which the checks compute after every iteration, and the relayed answers.
A large gain needs a cheaper event loop in the node itself.
