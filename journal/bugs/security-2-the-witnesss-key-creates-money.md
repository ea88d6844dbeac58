# security-2: The witness's key could create money, retire every node and revoke the operators

**Status:** Fixed. What is inherent in a voter's role is under "A false witness" in docs/security.md.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With only the witness's key, a script appended an entry that funded an account in an operator's name, made all six data nodes exit as replaced, and
revoked the operator. Going through every message showed five more ways. The witness could commit an entry through its vote, acknowledge an entry
that the gate had kept from it, offer itself as the source of a checkpoint, use up the terms or grant numbers, and abort a node with an overflowing
time in a heartbeat. A backup also took revocations from it.

## Cause
Apart from ledger messages and requests for a state transfer, the witness was believed like a data node.

## Fix
- `replicator/from_witness.rs` cuts each packet down to what a true witness could send. A leader counts its acknowledgement only for what the gate has passed.
- Data nodes sign their policy and topology for the witness, which stores those statements and passes them on (`server/src/statements.rs`).
  A data node believes nothing else of either. Taking the witness's topology only if it is in the node's own log would have needed no signature,
  but would not have carried one across a cut link.
- The witness's API only confirms a change of the policy that a data node has made. Backups, `certs list` and `limits show` ignore its policy.

## Tests
- Seven scenarios in `replication/tests/scenarios/false_witness.rs` rewrite the witness's packets. All seven failed without the filter.
- `the_witnesss_key_can_neither_retire_a_node_nor_change_the_policy` speaks the peer protocol. It failed with each of three checks removed: of the
  introduction, of the heartbeat's topology, and of the policy.
- `the_witness_carries_the_policy_and_the_topology_to_the_other_site_even_after_a_restart` failed when the witness did not store the statements.
- `a_backup_has_the_data_nodes_revocations_and_not_the_witnesss` covers a backup.

The reproduction still connects, and its cases `append`, `retire` and `policy` change nothing. Its packets had to be adapted to the new protocol.
With a data node's key in place of the witness's, all three attacks succeed, so the forgeries are well formed.

## Cost
The peer protocol has a new kind of frame, and the witness has a new file, `statements`. It fsyncs that file at each change of the policy or the topology.
A change of the policy that is sent only to the witness is refused. A transfer's path is unchanged. Speed was not measured.

## Review
A second model read what was added beside this fix: claims, pings, term ends, `Grant::first` and the news of a successor. That found security-13, and a power
that docs/security.md now lists: false term ends shorten a recovery. In 150 scenarios with extreme numbers in
the witness's heartbeats and answers, no node stopped, and service returned. The reproduction's three attacks fail with the witness's key, and succeed with a data node's.

## What remains, and why
During a cut, each site sees just what it would if the other were dead, and must then serve on the witness's word. So no rule keeps a false witness from giving both the grant.
A limit on the elections that it can force would also delay true failovers, and it could still interrupt service by silence once a site is down.
`the_witness_cannot_give_the_grant_to_both_sites` is expected to fail. So is `witness_is_cloned_with_its_memory_during_a_cut`, in which a copy of the witness does what its thief could.
