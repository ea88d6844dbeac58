# 307 A deletion needs only the newest checkpoint

**Status:** Current. It reverses one choice of [163](163-old-history-in-object-storage.md). It went too far while a replica is down: see [storage-103](../bugs/storage-103-a-damaged-increment-cost-a-copy-that-the-log-could-mend.md).

## The problem
With 30 million accounts and a `keep_local` of 200 MB, no segment had left the disks after 102 s ([290](../reports/290-speed-and-long-history-at-full-size.md)). That report guessed that the drill was too short. There were two causes:

- A deletion waited until the checkpoint's *lowest* file covered it. That whole image is 170 MB for each partition, and was asked for only once the archive had grown by twice as much, which takes 280 s.
- A checkpoint was due once a partition's archive had grown by all of `keep_local`, although its share is a sixth.

So a disk could exceed its limit by twice the images: 2 GB here, and 20 GB with 300 million accounts.

## Options
Only the last was built. The others' figures are calculated.

| Option | Why not, or why |
|---|---|
| Ask for a whole image at once | Six take two minutes at the checkpoints' pace, and the node would write them without a pause |
| Say in `status` what the node waits for | Its JSON did, and the limit still meant nothing |
| **Let an increment suffice, and have one for each share** | It is less code, and the simulator's disk had always worked so. The excess is a segment for each partition, and what arrives during a checkpoint |

163 rejected this because a damaged increment then costs the replica its archive. But damage to the much larger file below it always did. And it happens only if the watermark is above the intact files,
so only if the local archive is shorter than what arrives between two whole images. The start sets the partition aside, keeps the log, and copies it from a peer.

## Measured
`object-store-down --seconds 90 --seed 4012279161`, in a debug build, with the lab in memory on a busy machine. Every first segment had gone within 46 s, and a node ended with 447 MiB of archive.
There was no violation. **That run missed another limit:** p99 was 13.4 ms with the stores and 16.3 without, where 1.2 times is allowed.

On `f67732ff` and a machine of its own but for one other drill, it passed at its full 600 s, with 30 million accounts and a p99 of 12.8 ms.
