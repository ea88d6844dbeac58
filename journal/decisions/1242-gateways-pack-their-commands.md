# 1242 A gateway's node packs its commands

**Status:** Current.

A leader decoded every gateway's commands, encoded them into its entry, decoded that again, and hashed the result.
Now the gateway's node packs a batch as the log will hold it and reads it back, and the leader copies the bytes and compares a CRC.
That takes 1.1 µs a payment off the leader's execution and 0.5 off its replication, and gives each other node a sixth of the packing.

## Figures

From profiles of the leader, as in [1240](1240-the-gateway-is-a-third-stage.md). They include the packing of its own gateway's calls.

| µs on the leader | Before | After |
|---|---|---|
| A payment at 20,000 a second: taking, encoding and checking commands, on execution's thread | 2.80 | 1.67 |
| ... decoding them, on replication's | 0.87 | 0.35 |
| A transfer at 100,000 a second: the same on execution's thread | 0.41 | 0.26 |
| ... on replication's | 0.11 | 0.06 |

The cluster's CPU stays about the same. The work moves from the busiest node to all of them.

## Options

| Option | Verdict |
|---|---|
| **Pack each batch on execution's thread, as it leaves** | Chosen. A post is derived there, and a batch's rows are still compared with each other |
| Pack each command on the gateway's thread | Not built. It would spare execution the packing of first steps, but no row could be compared with the one before, and the log would grow |
| Pack every batch | Not built. A batch's first row is compared with zeros, and is up to nine bytes longer (calculated). One or two plain transfers therefore go as before, and so do the rare commands that a leader must look into |
| Let the leader keep the entry that it has decoded, and execute that | Not built. It would wait for the commit without a check value |

## Why it is safe

The gateway's node computes the CRC first, and then compares what the bytes decode to with the check value that has followed each call. The leader compares the CRC with the copy in its entry,
after it has computed that entry's own code. So the bytes are never without a check.

A batch says whether any of its steps depends on the time, and the earliest limit. The same check value covers that. The leader unpacks the batch only if a limit is near or its clocks are in doubt.
