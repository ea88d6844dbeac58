# 1322 Learners write every 20 ms unless a neighbour stalls

**Status:** Current.

- A learner's write has 4.9 kB of fixed cost, and it made 250 a second.
- It now makes 50, but still writes within 4 ms if its site needs it for a wide quorum.
- A log keeps twelve free segments, as before. It does not fill them in advance.

## Learners

A plain interval of 20 ms has two faults. A commit needs two replicas of each site, so a voter's stall would last until its learner's next write. And the health gauge calls a disk late from 15 ms after an entry's arrival, so the learner would be sidelined.

So a learner looks every 2 ms whether both its neighbours have acknowledged what it had at its last look, and writes at once if not. The time for which it has put a write off is not held against its disk.

The first version also put off acknowledgements that had nothing to write. `catching_up_yields_to_live_traffic_on_a_link_that_has_no_room_for_both` then failed, with a queue of just the 60 ms that it forbids. Only entries are now put off.

## Segments

A new segment is written twice, first with blank sectors. That is 450 to 730 bytes a transfer while the logs grow, and nothing afterwards.

| Option | |
|---|---|
| Fill 1 GiB when a node is created | It writes more, only before a benchmark begins to count. And every lab would need 6 GiB. Not built |
| Keep 32 free segments, and not 12 | Landed, and taken back. Its gain was never measured, and on a busy machine the spares pushed a log past twice its live bytes, which `a_long_tail_that_is_kept_for_an_absent_peer_is_not_written_twice` forbids |

[Earlier checkpoints](1320-a-checkpoint-is-due-by-replay-time.md) also end the growth sooner.
