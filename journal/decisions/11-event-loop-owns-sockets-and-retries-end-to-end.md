# 11 The event loop owns the peers' sockets, and lost messages are retried end to end

**Status:** Partly superseded: [12](12-concurrency-limit-at-the-gateway.md) changes the retry timers, [13](13-followers-apply-on-worker-threads.md) the single thread and the copying of pages, and [41](41-incremental-checkpoints.md) makes checkpoints incremental.

- The event loop polls its peers' sockets itself, which needs the fewest hand-offs between threads in a Raft round.
- Every step of a call is idempotent, so a lost message is handled by retrying the whole call, with no acknowledgement at each hop.
- A checkpoint shares the pages of the account table, copy-on-write, so the partition need not stop while it is written.

Measurement later overruled parts of this: the timers in [12](12-concurrency-limit-at-the-gateway.md), and the single core and the copying of pages in
[13](13-followers-apply-on-worker-threads.md).

## One thread owns the node and its peers' sockets
The skeleton ([06](06-one-event-loop-and-one-fsync-thread.md)) showed that CPU follows wake-ups, not transfers. So we looked for the layout
with the fewest hand-overs on a Raft round:

| Layout | Hand-overs between threads, for one append and its answer |
|---|---|
| A tokio task for each peer, channels to a core thread | 4 for the sockets, and 2 for the follower's disk |
| **The core thread polls the peers' sockets itself** | 2, for the follower's disk |

We counted and did not race these. tokio's timers also round up to a millisecond, twice the gap between entries, where
`ppoll` takes nanoseconds. Dialling, handshakes and copies of checkpoints block, so they have threads of their own, and hand
a finished connection to the engine. Members' connections stay on tokio: there are hundreds, and they speak HTTP/2.

The limit is plain: a node applies all its partitions on one core. `Node` holds no global state, so the way out is several
engines in a process, each with some of the partitions.

## Any loss is cured by starting again
Every message between nodes may be lost, and every step of a call is safe to repeat. So nothing is acknowledged hop by hop,
and no message says "not the leader". A call starts again from its screening when one of its routes changes or 100 ms have
passed; a channel starts again from its last acknowledgement on the same two signs; a leader that is too busy just drops new
work. The one addition: others may hear of a new leader a moment before it is ready, so a replica keeps such early work for
100 ms, rather than make its sender wait for the timer.

## Checkpoints share pages
Accounts are rows of 40 bytes in pages of 1,024, and a checkpoint takes a reference to each page. The partition copies a page
the first time it writes to it while the checkpoint still holds it. `fork` would do the same in the kernel, but stops the
process while it copies the page tables, and cannot be simulated. Checkpointing only the changed rows was the other choice;
with Zipf-like traffic over 30 million accounts nearly every page changes within seconds, so it would need a second
format and a merge. Instead a partition takes a whole checkpoint when its log has grown by about a checkpoint's size.
