# 15 Drive raft-rs below `RawNode`, and send the appends ourselves

**Status:** Current.

- raft-rs's usual interface, `RawNode`, gets in the way of a bounded log in memory, paced applying, throttled catch-up and batched appends to learners.
- We therefore drive the layer below it. The library keeps elections, log matching, joint consensus and the commit rule, and we decide what to send to each follower.
- ReadIndex uses a counter of our own, and the witness is a small state machine that stores a term, a vote and one log position.

## The problem
The witness experiment drove raft-rs in the usual way, through `RawNode`, with the whole log in memory and every entry
applied at once. A product needs four things that it left out: a bounded log in memory, an apply that the ledger paces,
a throttle on catching up, and lazy learners. Reading raft-rs for where each would go showed that each pulls against it:

- `RawNode` hands out every committed entry as soon as it can, and changes of voters take effect only when handed out.
  A restart that replays 200 MB would believe in old voters for as long as that took.
- Its flow control counts messages, not bytes or time. Every answer to a heartbeat makes it send an append to a follower
  with anything in flight, and every read is a heartbeat to all six peers.
- It holds all of a follower's messages behind its disk, so a read waits for a sync that it does not need.

## The options
1. Keep `RawNode`, and filter, merge and delay what comes out. The experiment tried that for the witness alone, and got
   commits of 27 ms and 16.5 ms against 11.5 ms for appends built by hand.
2. Write our own Raft. No: elections, log matching, joint quorums and the commit rule are where a mistake loses money.
3. Drive `raft::Raft`, the public layer under `RawNode`. It keeps those four jobs. We send the entries.

We chose 3. Every follower is parked as the witness was, and one file (`replica/feed.rs`) decides what each gets and
when. Pipelining, lazy learners, reading from disk and the throttle are then conditions in one loop. An append is a
slice of the leader's log with the position before it, so a mistake there can waste time but not commit anything.

Three things followed.
- **Two cursors.** Replication's own entries take effect when they commit. Payloads wait for the ledger. A checkpoint
  stores the same fold of control entries at its own index (`Applied`), so nothing ever scans the log.
- **Reads have their own counter.** A round is a number that only grows, and an answer proves that round and all before
  it. That is the fix that etcd made for its stale read, it needs no table of contexts, and rounds overlap for free. A
  round goes to three voters at most once a millisecond, and to the witness only if they are slow to answer.
- **The witness is not a raft-rs node.** A voter uses its log only to refuse candidates that are behind, and for that the
  last position is enough. It keeps a term, a vote and one position, and there is no log to compact. It cannot campaign,
  so the rule that dropped `MsgTimeoutNow` is gone. The price is a dozen lines of voting that are ours. While no commit
  needs it, it is told a position four times a second.

## What went wrong
The hand-written witness at first ignored a leader with an old term, where Raft refuses it. A failed candidate could
then have raised the witness's term, been cut off, and left the leader waiting for ever. Rereading found it.
