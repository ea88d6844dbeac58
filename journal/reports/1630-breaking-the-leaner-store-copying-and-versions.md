# 1630: Trying to break the leaner store, faster copying, offered returns and the stored version

A model that wrote none of this code read the changes since `c4baa6b2`, and then aimed faults at them on real processes.
It found no loss, no wrong answer and no crash. It found [one bug in the trust of roots](../bugs/security-1631-an-earlier-ca-pem-brought-a-retired-root-back.md),
and [one false alarm of the Go checker](../bugs/promises-1632-the-checker-demanded-partial-totals-after-any-migration.md).

The programs were debug builds of `6d8b9c28`, the later ones with the fix of that bug, on an overloaded machine. Later commits were not tested, and nothing here measures speed.

## The client

A throwaway Python client ran on [the faulty disk](../../testing/faultdisk/README.md), with members' certificates.
It sent references of 1 to 35 letters from seven alphabets with shared beginnings, account numbers and amounts at the edges of the codec's widths, IDs of six shapes, deadlines, holds and linked legs.
Posts, voids and returns raced through both sites, with equal and with rival terms. Old requests were resent throughout, and live feeds were followed from node to node.

After the faults it compared every balance, and every member's whole feed at each node asked, with its own books. Each live feed had to equal that, without a gap or a repeat.
It resent and looked up a sample of 1,000 to 3,000 requests, and ran `verify`.

## What held

| Run | Faults | Payments |
|---|---|---|
| Packing | Power losses of one node or of all, most at a write or an fsync of an archive. Two wiped nodes lost power five times each as they replayed. Then 26 flipped bits on each of three nodes | 27,059 |
| Migration and copying | `aa855f65` was killed under load and migrated. Ten power losses within copies, from a neighbour and across the link, and one right after. Each site served alone. Flipped bits in plain and packed files of three nodes, while a fourth was refilled | 38,383 |
| Versions 9 and 10 | Mixed releases with power losses, and a machine that went back. The power failed while two disks were storing the new version, and all started on the older release. That refused the other five disks, and took nothing for damage. An empty disk with the older release was refused by its peers | 2,200 |
| Clocks and the scrub | Delays that grew to 60 to 130 ms each way, and a1 cut from its site: no time was over 1 ms before its request. With no reader, the scrub found flipped, zeroed and swapped bytes and a damaged start of a file within 8 s. Then short and deleted files. This run's live feeds were not compared | 63,657 |
| Object stores | Migrated, with a segment in the stores. A node was refilled from the watermark and lost power. It reported no damage, and served that history. The other nodes still had their own copies | 47,685 |

| Existing tool | Result |
|---|---|
| Black box: `overlap-disk`, `long-pause` and `partial-cuts`, seeds 1636 to 1638, 50 s of faults each | No rule broken, in 1.4 million calls |
| Black box: `payments-upgrade` from `aa855f65`, seed 1630 | One rule broken, which is the false alarm |
| `bench --confirmed` at 1,000 a second, with each site killed in turn and the witness paused beside a lone site | No violation. It missed every limit on latency, with a p99 of 2.4 s in the worst 10 s |

Two more runs failed through the client's own mistakes, and were made again: a thread crashed before it had recorded a batch, and the faulty disk aborted `migrate` in the wrong directory.

## Seen, and left

- `awaits_neighbours_copy` does not order three replicas. If they lack 25, 15 and 10 entries, by rising node number, each lets another go first. The wait ends with `answer_time`, and more than one may then cross the link. This was only read.
- A start trusts whatever `ca.pem` holds, so an earlier file still brings a retired root back at a restart.
- If `migrate` dies by a signal, `lab up` says "cannot migrate a1:" and gives no cause.

## Not reached

Wrong clocks. A newer release with a real mistake, which the trial is for. The switch of rules at the bound on unstable epochs. A `verify` large enough to need its temporary file.
A lone site's room for calls at a high rate. Changes of machines, recoveries and restores. A standby or a relay through a change of root.
