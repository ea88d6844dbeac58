# liveness-2: A failover deadlocked for ever, although the site had the grant and a quorum

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
a1 was cut from the witness while a3 was down, or had just been cut from a2. Site B then died. The status said `an election` for ever.

## Cause
a1 still led but could not commit, and appended `Open` all the same. The one replica that could commit was campaigning, and so ignored a1's appends. It needed the vote of a1,
which refused it for its shorter log.

## Fix
A leader that could not commit appends nothing. That first fix left the same deadlock if a1 was already ahead, for example because an append was late. So a candidate whose campaign has lasted 180 ms
now takes appends from a leader whose log is longer than its own. That leader adds nothing, so it cannot cancel campaigns for ever.

When every voter runs and there is no leader, the status now names the missing links or the hung disks.

That still left the deadlock if the replica with the longest log did not lead and reached no quorum, because nobody sent its entries. A candidate that lacks the votes now pulls
them (`replica/pull.rs`), from that replica's memory, disk or checkpoint. It takes entries only from a log that ends later than its own, and moves to a new term if they replace any.

## Tests
- `site_dies_while_the_leader_is_cut_from_the_witness`, `site_dies_just_after_the_leader_is_cut_from_its_neighbour` and `site_dies_while_the_leader_is_ahead_and_cut_from_the_witness`.
- `every_voter_runs_and_none_reaches_a_quorum` checks the status.
- Some random runs now end with one link cut for good, the loss of a site, and its return. They require service, and the release of the grant.
- Each of the first three scripts failed in 4 of 4 runs without its part of the fix. Without both parts, 2 of the first 251 random seeds were stuck.
- The three scripts in `missing_links.rs` cover the pull. Each failed in 16 of 16 runs without it.
- Other random runs end with one of 13 faults from `docs/failures.md` left in place, and require service.
- Without all three parts, 1 of the first 300 random seeds was stuck. With a candidate that pulls from any longer log at once, 300 seeds broke no promise.
- Both reproductions on real processes served after the first two parts.

## Cost
Two new messages, within protocol version 12. A failover that needs the pull takes at least 180 ms longer than others. Speed was not measured.

## Review
A second model read the rule by which a candidate takes appends, and found no further deadlock. Nothing was run beyond the existing scripts and fresh random seeds. The pull came later.

A third model read the pull, and found no way for it to replace a committed entry, to pass the vote floor, or to take entries from the witness, from a node that has not rejoined, or from another history.
That was by reading only. A pulled entry of the current term does count towards a learnt commit once it is fsynced, as an appended one would.
