# Named benchmarks, one line each

`speed.py PROGRAM ITEM...` runs each item in a new lab, with a new seed, and checks every answer.

```sh
journal/experiments/speed/speed.py --touch 60 target/release/meridian 'grpc --seconds 30' http+small+threads
```

An item is a name from `BENCHMARKS` in the script, then any parts joined by `+`, and then further options of `meridian` or `NAME=value` for its environment.

| Part | Effect |
|---|---|
| `small`, `tiny` | 3 million accounts and 12 s, or 1 million and 11 s, and not 30 million and 60 s |
| `apart`, `pin1`, `pin3` | For confirmed payments on 32 cores: each node gets four cores of its own, or execution gets one, or execution, the API and replication each get one |
| `threads` | Each thread's percentage of a core, plus its wait for one, and its wake-ups in a millisecond |
| `phases` | Each phase of the typical step and of the slowest 1%. It needs [the probes](../../../testing/time/README.md), which also list the phases |
| `perf:KIND` | The costliest functions of one kind of thread: `exec`, `api`, `repl`, `log`, `store` or `receipts` |

The line has the rate, the latencies in ms, the nodes' CPU for a payment in all and by kind of thread, the same for the busiest execution thread alone, the generator's and the relay's cores, and the time that the host withheld.

`--in-turn` runs only the next item at each call, so that two programs can alternate through one list. Such an item may be several, joined by `;`. `--touch GB` first touches that much memory, which a new virtual machine hands out slowly.

`alternate.py` compares designs within one run, and `direct.c` times a log's write with and without direct I/O. Their first lines say how to run them.

`knobs.patch` makes the designs of [decision 2331](../../decisions/2331-the-pace-and-the-build-stay.md) selectable while a lab runs, and applies to the code of that time.
`later-helpers.patch` wakes the API's helpers only for a millisecond of backlog. That decision has its gain. The API's tests and three tests of real processes passed with it.
