# membership-5: A cloned data node and its original could be in different quorums

**Status:** Fixed for a clone that starts. One that is cloned with its memory makes no new claim: see replication-5.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, the clone of a2 committed a transfer with a1 and b1. Those two froze, and the original helped to elect b2 without the transfer.

## Cause
As in membership-1: incarnations had no order, so b2 could not know that the process which answered it was out of date.

## Fix
Every start of every node now makes a claim (`replication/src/claim.rs`), and each heartbeat lists the greatest that its sender knows for each node. A node acts on no
Raft message before it has seen its sender's list. This replaces three mechanisms: the 390 ms check for rivals, the list of replaced incarnations, and the doubt that a
round trip ended.

Two attempts fell short:
- Claims among data nodes alone lost a transfer when the voters were a1, a2 and the witness, because the original and the witness were a quorum. The witness now goes on
  naming the claims that data nodes have told it, and is not counted together with a node that it calls outbid. Its word still stops no data node.
- With claims that only counted starts, a node that returned after a quorum had lost its disks brought back greater claims, and all its peers exited. A data node's
  claim is now at least its wall clock.

## Tests
`voter_is_cloned_just_before_two_others_freeze` failed in 3 of 3 seeds without `Rule::RefuseClones`, and `quorums_of_a_clone_and_its_original_share_only_the_witness`
without `Rule::CompareIncarnations`, each with a leader that lacked a committed entry. `claim_from_a_lost_disk_turns_up_after_the_next_start_has_rejoined` failed without the
clock. Random runs now clone data nodes too. For that, the check of consistent quorums lets the witness's acknowledgement stand beside that of an original which is
seen to outlive the witness's meeting with its clone, provided that the clone has never rejoined that partition. For a restart it is unchanged.
`clone_that_only_the_witness_has_met_does_not_disqualify_its_original` shows that harmless case, and breaks the check in 12 of 12 runs if it is not allowed for.

## Cost
A heartbeat has about 16 bytes for each node where it had 9, and every other packet is about 12 bytes shorter. A node is silent for one fsync after it starts, and
each start costs every peer one write. A poll also waits until another data voter has stored the claim, and has told the witness.
A clone that reaches only the witness takes the witness out of service. A clone that runs only for a moment leaves the original down until it is started again.
Speed was not measured.

## Review
A second model found membership-11, membership-12 and membership-13 by reading, and showed each by running. A false witness that calls every node a clone
stopped none. By reading, quick restarts, replacements and a corrected clock with an intact disk do no harm.

The changes to tests were read too:
- The excuse for a node that is outbid without a clone hid membership-13. It went with that bug.
- The excuse in the check of consistent quorums is needed, because a clone that only the witness has met must not disqualify the original. It does not weaken
  the check of lost entries, which caught membership-11.
- Demanding that the original exits is stricter than demanding a status line. The process test of a false witness sends the same forgery as before.
- `Retire` needs another script only because its switch no longer turns the claims off. The old script still runs.
- `note_second_witness` stands for a documented limit: see membership-1. It was first needed at seed 49299, so 2,000 seeds say little.
- A damaged disk that was an earlier copy is still an earlier copy, so keeping that mark is right.
