# 62 The failure drills after the operator's tools were added

**Status:** A report on commits `6739bcb` and `2bfc504`. [63](63-tracing-the-remaining-stalls.md) follows up the stalls, and [86](86-drills-on-the-audited-commit.md) repeats the drills.

- We ran every drill at 40,000 transfers a second over 30 million accounts, and no run broke a promise.
- The overload drill, the rejoin's live latency and one rolling restart of three missed their targets. Peak throughput had not improved.
- The last tests found two bugs, one in the reply to a change of machines and one after a replica moved away and back.

All at 40,000 transfers a second over 30 million accounts, on the Xeon, with fresh seeds. **No run had a violation,** and none is left out.
They are of `6739bcb`. Those marked † are of `2bfc504`, as are the third run of 120 s, the shapes, and 70,000 and 250,000/s in
[Performance](../../docs/performance.md).

| `meridian drill` | `outage_ms` | Limit | |
|---|---|---|---|
| leader-kill, leader-pause | 203, 197 | 350 | Each recovered in 1 s, as did the next row |
| site-loss a, site-loss b, link-cut | 243, 240, 246 | 500 | |
| witness-loss | 41 | 100 | The bare probe stalled for 62 ms |
| retry-storm, old-disk | 10, 214 | | |
| power-loss | 7,486 | | It was 5,641 to 6,563 before [a start loaded on two threads](../decisions/67-load-checkpoints-on-two-threads.md) |
| rejoin, 24 million behind | 56 | | 103 s, in 56 GB. Live p99 was **23.9 ms**; small builds ran beside it |
| chaos, ten minutes | | | 110 elections and 7 grants, and normal again by itself. The simulator ran beside it, so we give no times |
| overload | | | **Missed** at its usual 500,000/s. Passed† with `--highest 100000` |
| rolling-restart | 16, **58**†, 15† | 50 | p99 11.7, **105**, 17.5 ms |
| replace-machine | 190 | 350 | p99 16.4 ms. Normal 31 s after the new node started |
| add-and-remove | 17 | 100 | p99 17.7 ms. Spread in 43 s, and removed in 10 |
| restore | | | p99 14.3 ms during the backups. Serving again 30 s after the loss |

**One rolling restart of three missed.** It had two stalls, and the bare probe's p99.9 was 92 ms. The longest pause came 5 s after the last restart.

## The stalls that are left
*[63](63-tracing-the-remaining-stalls.md) follows these up.*

[Fresh memory](../decisions/61-allocator-keeps-freed-memory.md) caused a stall in one second of 25. A good run of 120 s now has one or two seconds over 20 ms. Two rarer and longer kinds remain.

- **The disk stops for 50 to 90 ms,** and the bare probe with it. We saw it in six runs, some with a fault or `verify` going on. It could be the host's
  disk, or something that we ask of it. We traced every request to the device through the next run of 120 s, and that one had no stall: its slowest took 12 ms.
- **Transfers wait 240 to 400 ms, with no election and a calm probe.** Twice in twelve short runs. That is the size of our own resend after 200 ms, and also of
  TCP's, so our guess is a lost message. It is only a guess. Count both kinds of resend first.

## The highest rate
It did not move: p99 passes 20 ms before 70,000/s, and one machine answers 150,000 to 175,000/s at most. Offered 250,000, it answered 154,000, where
`6e26038` answered 172,000. Those are single runs, hours apart, so we cannot tell whether the new features cost that.
- Leaders no longer flee a sound disk. A sync was timed by the engine, so its own long turns counted; now the store times it. No run over 40,000/s
  has had an election since, where those that fell behind had up to 46. We had hoped that this would raise the ceiling, and it did not.
- At 100,000/s the long turns were all on one engine, spread over the ledger's work. We take it for the hot creditor's. In a profile of the six
  engines, applying is 28%, foresight 9%, and writing to sockets 9%. Nothing else stands out.
- The disk took 696 MB/s at 175,000/s, which is about all that it gives.

## What the last tests found
- **A reply could carry the topology before the one that it confirmed,** if both came in one turn. `machines replace` then wrote the old address, and the
  new machine refused itself. A process test met it once. The simulator now checks it after every input.
- **3 of 100,000 seeds were stuck.** In 74240 a replica moved away and back within one boot. A late acknowledgement from its first stay made the leader
  believe in entries that it had deleted, so it never caught up. Such packets are now dropped. In 31949 and 73898 the simulator was wrong: it waited for,
  and emptied the disk of, a machine that had just been removed.
- **The fuzzer stopped reaching `insufficient_funds`** once there were more operations to spoil. We guessed that a spoiled order had raised the payer's
  limit, and a run of transfers alone failed too. An input whose only fault is its amount is just rare, so that field now has a run of its own.
