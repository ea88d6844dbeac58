# security-29: A site that had missed a revocation served the revoked operator, once the witness had lost its disk

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
Site B was down while an operator was revoked, which succeeded. Site A then died, the witness lost its disk, and site B and the witness were started. b3 showed the revoked
operator the policy. The same check guards amendments and the archive's records, which were not tried.

## Cause
A node without a leader acts for an operator once it has heard from a majority, because a revocation has reached one of every majority. Here that one was the witness, which had forgotten.
It counts as informed again as soon as it has heard two data nodes, although both may have missed the revocation.

## Fix
A node that has had no leader **since it started** says so with its policy, and does not count towards that majority, unless every node is heard. That holds for data nodes too.
A disk goes back only across a restart. A process that has had a leader got from it every revocation that had succeeded before it started, and has forgotten none that it saved since.

The first fix counted a node once its *disk* had had a leader. An old copy of a disk has, so it still confirmed a stale policy. These two histories look the same to site B and the witness:

1. Everything loses power, and only site B and the witness start. Nobody was revoked.
2. Site A and the witness save a revocation while site B is down. Everything stops, the witness's disk goes back, and site B and the witness start.

So the operator has to be refused in both. We rejected two ways around that. To let an unconfirmed operator revoke, and see nothing, would let a thief revoke every other key for good.
To let a revocation succeed only once both sites have it would leave no way to revoke a key while one site serves alone, which is when the thief can move money.

**What no protocol can prevent.** If every node that saved a revocation goes back, the disks are those of a cluster in which nobody was revoked. A witness that is reverted with its memory
does not restart, so it still counts. But it can give site B the grant as well, which is [membership-8](membership-8-witness-cloned-with-its-memory.md), and that site then has a leader and asks nobody.

## Tests
All are in `revocation`.

- `a_revocation_holds_although_the_witness_that_saved_it_has_lost_its_disk` got 200 without the first fix.
- `a_revocation_holds_although_the_disk_of_the_witness_that_saved_it_has_gone_back` is the second history, and got 200 without the second fix.
- `a_revocation_holds_although_the_disk_of_a_data_node_that_saved_it_has_gone_back` shows that the fault was not the witness's alone, and that the refusal ends once every node runs.
- `a_witness_with_a_new_disk_confirms_the_policy_once_it_has_had_a_leader` demanded service in the first history. Site B now loses its leader without a restart there, and must still be served.
- `two_nodes_with_empty_disks_do_not_vouch_for_a_revoked_nodes_key_to_each_other` read a policy after a power loss with a1 down, and timed out with the fix. It now starts a1 before that reading.

## Cost
While the ledger waits after a power loss and any node is down, operators' requests about the policy and backups are refused, so nothing can be revoked, drained or evicted. That ends when the node runs,
when there is a leader, or after a recovery. No member's or operator's key is of use meanwhile, but a stolen node's key can be shut out only by a firewall. The same holds in any other wait, if too many of the nodes that run have restarted during it.
The policy's exchange between nodes has one more field.

## Review
A second model read the first fix for a first start, a restore, a recovery with an empty witness and an added machine, and found no refusal beyond its cost.

A second model ran the ways out on processes with the second fix, each after a power loss with nodes down: an emptied voter, a recovery without one machine, without a site that held the grant and with a new witness,
the undoing of an eviction after a recovery, and a restore. All work. No backup can be taken in that state, which needed leaders before too. The way out of false news did not work, which is
[security-41](security-41-false-news-could-not-be-revoked-after-a-restart.md). The review also found [security-42](security-42-the-voters-resumed-without-a-revocation.md), which is older.

By reading, a stale leader can count as a node's first. The node must save the revocation, restart on an earlier disk while the command is still waiting its 4 s, and connect to a leader that has not yet noticed that it is cut off.
That was not tried. The Go checkers give no order while a node is down after a power loss, and no promise is given up.

The changed tests were justified. The one of two empty disks no longer made b3 exchange policies while the thief listened, and now does again. The one of the witness's old disk passed on a timeout after 60 s.
It now demands the refusal from b3 and from the witness, for 4 s after they have connected, and then 401. It fails without the fix.

Another model read the later changes to two of these tests, and found both justified and stricter. The test of a witness whose disk has gone back now accepts only `out_of_touch`, from b3 and from the witness, and
demands 401 afterwards. The test of two empty disks has gained a request, and lost no assertion.
