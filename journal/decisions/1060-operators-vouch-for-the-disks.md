# 1060: Two operators may vouch for a machine's disk

**Status:** Current. It reverses one choice of [340](340-after-a-full-stop-wait-for-whoever-may-know-more.md).

A restarted node waits for every voter, in case its disk is old. If an absent node never returns, only `recover` ended that wait, and it gives the ledger a new ID.
Two operators can now state that the disk is the newest. That node then polls only those that run.

## Problem
A model ran 28 ordinary faults and pairs of faults on real processes. Six pairs waited although no disk had lost anything:
a site dies while the witness reboots, is stopped or is paused; the witness is down while a site pauses or reboots; and a machine is down while three voters pause.
`recover` then said that no transfer could be lost, from the very disks that the nodes distrusted, and every member had to take its steps for a new ledger.
Decision 340 feared a silent loss from such a command, but `recover` without `--announce-loss` trusts the same disks.

## Why a started witness cannot do without it
Site A sees the witness fall silent, and then site B. The witness returns with no grant on its disk. Either it was down and B has died, or it was only cut from A,
gave B the grant after the link failed, and has come back on an earlier disk that B does not reach. A and the witness read the same in both, and in the second B has settled transfers.
`started_witness_cannot_tell_a_dead_site_from_one_that_has_its_forgotten_grant` is the second history.

A planned stop does not help in general. If a new witness could rejoin with either site alone, one start could do so with B, and the next, on the earlier disk, with A.
It could work for one chosen site, once both had logged that the old witness counts no more. We did not build that: it helps only if the other site is the one that dies.

The same holds if one machine of a lone site has run on while two and the witness restarted. It would have seen the same had they only been cut from it.

## Options
| Question | Option | Result |
|---|---|---|
| What the word says | That the absent nodes know nothing more | Not built. Nobody can check that, and they are the ones that cannot be looked at |
| | **That a running machine has its newest disk** | Kept. If it is true, the node is an ordinary Raft node, whatever the others have lost |
| The floor of such a node | Its own log's end, as in Raft | Not built. A false word would then lose what a running peer still has |
| | **The longest log that runs** | Kept |
| How it travels | In the log | There is no quorum |
| | Straight to each named node, in memory | The witness believes no operator, and the audit log would need a second path |
| | **In the policy** | Kept. It is gossiped, signed for the witness and audited already |
| How long it holds | For a time | A restart within that time could be on another disk |
| | **For one incarnation** | Kept. Nothing has to expire or be withdrawn |
| How many operators | Two only under the two-person rule | A node without a leader cannot tell whether that is on |
| | **Always two** | Kept |

## Wrong guesses
At first a vouched node rejoined even if it reached no quorum. Two of 300 random runs (5200030 and 5200041) then broke the invariant that a floor covers every earlier commit.
Raft does not need that of a node which has forgotten nothing, but such a node could not have served either. So it now waits until the nodes that have forgotten nothing are a quorum, and the invariant stands.

We also meant to make it one more field of `POST /v1/policy`. But that route refuses while the node may have missed a revocation, which after a power loss lasts until every node is back.
So the vouch has its own route, and each word keeps its certificate's serial number. It stops counting wherever that revocation is known.

## Tests
`testing/sim/src/scripts/vouches.rs` has the waits, and the cases in which a vouch must change nothing. Half of the random runs vouch at random moments for disks that have lost nothing, and every invariant must hold.
`crates/meridian/tests/processes/vouch.rs` has the six pairs and a power loss.
