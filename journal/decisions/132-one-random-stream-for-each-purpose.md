# 132: The simulator has one random stream for each purpose

## Problem
Every draw came from one stream. One more packet therefore changed every later fault, request and delay, and a harmless change
could break any script whose setup relied on luck.

## Options
| Option | Why, or why not |
|---|---|
| A stream each for the network, the disks, the load and the faults | One more packet on one link still changes the delays on all others |
| A hash of the seed and the event, with no stream | Packets and disk jobs have no identity that survives a change of the protocol |
| **A stream for each purpose, and for each link, disk and process** | Chosen, and the only one built. `World::rng` stays the stream of the faults, so scripts keep their text |

A stream is selected by a checksum of its purpose's name. With the variant's number, a new variant would have shifted the others.

## What it does not give
One more packet still shifts the later delays on its own link, and so the timing of the run. A fault that is drawn from the cluster's
state, such as who leads, can then differ too. Scripts must still wait for their situations.

## Result
Every seed now does something new. All but three scripts passed at their six seeds, all 18 known issues failed for their reasons,
and each safety rule's removal was still noticed. The first 700 random seeds passed, and reached every rare path. No bug of the ledger was found.

The three scripts had two setups that relied on luck:
- `voters_that_have_given_up_their_logs_wait_for_the_last_copy` damaged any entry. In 3 of 12 runs, a3's checkpoint lay beyond it and closed the gap,
  so a1 kept its log and the site rightly served. The damage now lies beyond every checkpoint. The other scripts with this setup had passed without their situation.
- In the two scripts `old_and_damaged_disk_*`, 1 run of 12 waited as it must, but for a lost log and not for a lost quorum: the other nodes had heard of the last commit.
  The setup now holds back the heartbeats that can tell them.
