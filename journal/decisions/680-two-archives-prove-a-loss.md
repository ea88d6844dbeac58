# 680: Two archives that lack a replica's records prove a loss

**Status:** Current, but [every fetch now waits for the replay](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md#the-replay-comes-first), because the narrower rule had holes. It adds to [406](406-pin-the-place-where-a-replica-was-last-heard.md).

## Problem
No bounded record lets the logs show every lost commit ([promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md)). The archives can, but a false finding ends in a recovery that announces a loss of any age.

## Options
We argued about the first three, and built the last.

| Option | Verdict |
|---|---|
| Any record that differs is a proof | Wrong. After a recovery, an archive rightly holds unconfirmed records of the history that was given up |
| Look the node's last IDs up | A new protocol, and a lost ID may have been sent again |
| Every fetch waits for the replay | Delays each node that returns late |
| **Only confirmed records count, and a fetch waits for the replay only if it would replace some** | Chosen. No format or protocol changes |

## Why a finding is true
A confirmed record is under the replica's checkpoint, or comes from a stable epoch of its own committed log. In one history, every archive has the same bytes there, and an archive never shrinks as the epochs rise.
So there are two proofs: the last confirmed bytes differ, or a checkpoint of a later epoch ends before them.

| Other cause | Why it gives no finding |
|---|---|
| Either side is damaged | Both check their records, and the bytes are compared again afterwards |
| Either side cannot read a disk or a store | Only two hashes count as a difference |
| The source is wrong under valid checksums | A second source must agree |
| The source is behind | Its epoch is earlier |

A replica that is itself wrong under valid checksums, in its last 168 bytes, is named although nothing is lost. It could not catch up before either.

## What we had missed
The leader may be the only peer whose checkpoint is late enough. The test on real processes failed once that way, because no second source was ever asked. After one contradiction, any checkpoint beyond the replica's log now serves.
If that agrees, it is installed like any other that a leader's log no longer continues, and the next fetch follows.
Until a second peer has such a checkpoint, the replica waits unnamed, and keeps its disk.
The simulator's disks never report a contradiction, so no seed looks for a false alarm here.
