# 33 The first audit: power loss on separate machines

**Status:** A report. [38](../decisions/38-overwrite-unconfirmed-archive-bytes.md) fixes the two stuck seeds, and [60](60-second-audit.md) is the next audit.

- A reviewing model who wrote none of the code ran the cluster on seven machines, through true power losses, network cuts, and old or empty disks.
- An independent checker found no wrong answer and no lost transfer in the first pass. The review did find four other faults, which are fixed.
- One of those fixes had a bug that only a true power loss could show, and it made a run of the second pass fail.

**Problem.** Killing a process keeps the page cache, so no drill can show a missing sync. The simulator has no real
files. And our checker was written beside the system, so the two could share a mistake. A reviewing model who wrote none of
the code therefore tested it from outside, on separate machines.

## Set-up
- Seven virtual machines made into a cluster by `meridian init`, each given only its own files: 4 cores for a node
  and 1 for the witness, on ext4. An eighth, with 8 cores, sent the load. The round trip was 2 ms between the sites,
  and 10 ms to the witness. A power loss killed the process and dropped every write that had not been synced.
- **These machines' speeds are not comparable** with the journal's others. Their network runs through tunnels on their
  own cores, and they stall. At this load the median was 15 to 34 ms, depending on the machines that we drew.
- `meridian bench --cluster` offered 40,000 transfers a second over 3 million accounts. In five minutes a node gathered
  1.6 GB of archive and 290 MB of index, through many checkpoints and purges of the log.
- Beside it ran the reviewing model's own client and checker, in Go, over HTTP and JSON, sharing no code with ours. Four members
  work 52 accounts, most near their limits, so a third of the IDs are declined. They send one ID to both sites at once, race for
  IDs, use each other's accounts, and read at the other site. Every ID is asked again seconds later, and at the end.
  Nearly half of the reads have only one right answer.

**Could it fail?** The reviewing model's checker caught all 16 errors planted in a real record. And with `fsync` made to do
nothing, one power loss failed both checkers: the reviewing model's saw 10,829 acknowledged transfers done anew, and ours
7,818 violations.

## The faults
| Run | Seconds | Faults, all under load |
|---|---|---|
| Power | 300 | 14 power losses: 4 of a machine (three leaders, and one as it caught up), 5 of a site (one as it caught up, and one of the only site serving), 1 of the witness, and 4 of everything (one during a catch-up) |
| Network | 290 | The link cut both ways, and each way alone. Site a cut from b and the witness, while b1 loses power. The holder cut from a and the witness. A machine cut from the other site. Pauses of a machine, the witness and a site |
| Disks | 340 | An old disk for a node and for the witness, and an empty one for each. Site a cut from everyone, powered off and **wiped**, and powered off again as it copied. Everything powered off, with two old disks on return. Site b off, then a off, and a1 wiped |
| Unclean | 170 | One-way cuts, a disk of 10 operations a second, one site's clocks moved by half an hour and back, and a full disk |

The two wipes probe P1. After the first, only site b can know what both had acknowledged. After the second, only a2 and
a3 can know what their site acknowledged alone.

## The first pass, at `8b471a1`
| Run | Transfers of the bench | Reviewing model's IDs | Reviewing model's calls | Violations | Never answered |
|---|---|---|---|---|---|
| Power | 11,995,112 | 356,094 | 1,648,523 | 0 | 0 |
| Network | 11,598,999 | 360,269 | 1,638,631 | 0 | 0 |
| Disks | 13,604,826 | 351,076 | 1,515,789 | 0 | 0 |
| Unclean | 6,799,916 | 195,541 | 850,005 | 0 | 0 |

In each of seven cuts only one site answered new IDs. Every run came back to `normal` with no command but starting the
processes. With the power off everywhere for 2 s, there was no new outcome for 3.1 to 3.7 s. The node with the full
disk stopped and said why.

## What it found
No wrong answer and no lost transfer, but these. They come also from reading the code, from 192 probes with bad input
and attacks, and from 250 starts on a randomly damaged folder. All are fixed.

- **A returning node could stay behind for ever.** After a 6 s cut, a site was still catching up 34 s later, though a
  wiped site needed only 40 s. We suspected the follower's CPU. But its lag fell fast, and then stood at 14,000
  entries, the size of the leader's window in memory. A read from the disk stopped at the window's start, which had
  moved on by the next tick. Only a stall let the follower jump across. Reads now go on into the window, and a 20 s cut
  is made up in 7 s instead of 19 (on other machines, and with followers applying on threads of their own by then).
- **One flipped bit aborted every start.** raft-engine allocates by a field of its file header that has no checksum. The
  reviewing model first blamed our panic hook, wrongly. That hook did keep the store from treating a panic as damage, though,
  which the store's own tests could not see. No test guards the hook's repair, as no damage that we tried led to a panic.
- **A stranger needed no certificate to close either port.** 3,000 idle connections kept new members out, and 300 that
  dripped a byte a second kept a restarted peer out. The oldest handshake now gives way.
- **The witness's certificate could copy the whole ledger**, and send it work. Both are refused now; only the first has a test.

Left as they are: one member can fill a gateway's queue, which delays the others. A batch of 1,000 transfers from one
account runs in order and took 9 s, longer than a client's 2 s.

## The second pass, on the finished code
The same plans, rates and seeds, on two clusters side by side.

| Run | Commit | Transfers of the bench | Reviewing model's IDs | Result |
|---|---|---|---|---|
| Network | `2da18bf` | 11,598,999 | 255,264 | no violation, all answered |
| Unclean | `2da18bf` | 6,799,916 | 188,137 | no violation, all answered |
| Power | `2da18bf` | 11,995,112 | 257,434 | no violation, all answered |
| Disks | `2da18bf` | 13,604,826 | 278,490 | **failed: service never returned** |
| Disks | `ff156e0` | 13,604,826 | 289,696 | no violation, all answered |
| Power | `ff156e0` | 11,995,112 | 205,038 | no violation, all answered |

**The failure came from the reviewing model's own fix.** The new check of a log file's header assumed version 2. But a power loss
soon after a wipe can leave a file with no header, and raft-engine then writes one in version 1, which is 8 bytes shorter.
A later start read a batch as the alignment, and set a sound log aside. That struck a2 and a3 together, just as a1 was
wiped, so the only site with the newest commits had no log. The cluster refused all work from then on, as it should, though
`status` said only that it waited for "an election". The fix had passed every test that kills processes; it took a true
power loss to show it. The check now looks only at version 2, and has a test that failed before. In the second run the same
three nodes ended with version 1 headers, so it met the same case. Network, Unclean and the run without `fsync` were not
repeated after this fix.

In the failed run the reviewing model's checker also flagged two declines as false, at the instant of the last power loss. It counts a
debit that was never answered as not settled, which would explain them, but the record was deleted before we could confirm it.
Our checker, on its own record, found no violation.

On `ff156e0`, all 195 probes and all 250 starts on a damaged folder passed.

**The simulator**, at `2da18bf`: all 78 scripts pass with 50 seeds each. Of seeds 0 to 99,999 none breaks a promise, but
**two end stuck, and neither is fixed.**
- **44633** is a gap in the override. The holder is declared lost after the survivors have copied part of its archive, and
  they keep those bytes of a history that was given up. By our reading the real store would stop them, and advise emptying
  their folders, which are then the only copies. It should cut the archive back to what is confirmed, or refuse the declaration.
- **9987** looks like a bound in the check that is too tight. A log keeps the entry at its checkpoint, and that one is very large.

## Not tested
Torn writes within a 4 KiB block, a directory entry lost while another file's sync succeeds, and disks that lie. Packet loss and
reordering. 30 million accounts, the override, and a failed sync, on these machines. The reviewing model's client does not speak gRPC.
