# security-76: Large proposals cause a failover

**Status:** Fixed, except on a starved machine. **Found by:** [A model's review](../reports/283-review-of-the-audit-log-and-approvals.md).

## How it showed
One operator sent a proposal of 2 MB twelve times to each data node of a lab, on a busy machine. Partition 0 had no leader for 499 ms, site B was evicted,
and nodes grew to 620 MB.

## Cause
A proposal weighed as much as one transfer, whatever its size. So a gateway started all of them at once, and logged each again every 200 ms,
and the leader put them all into one entry.

## Fix
It is weighed by its length, at the gateway and in the log. The largest runs alone among a node's operators' reads, is not repeated on a timer, and fills an entry.

In one run with the fix, no site was evicted, a partition lacked a leader for at most 40 ms, and nodes grew to 234 MB. **There were still 12 elections.**
The machine's load was 150 on 32 cores, so we do not know whether the entries of 2 MB caused them.

Three later labs had priority over the machine's other work, and each got that flood three times. Of 648 proposals, 24 were accepted, 327 refused as too many, and 297 answered `overloaded`.
No partition's term changed, and no site was evicted.

A model acting as a tester saw elections again, at loads of 113 to 191. A gateway parsed every proposal's acts on the node's thread as it arrived, even if it then refused it. It now does so only when the call has its turn
(`a_proposals_acts_are_not_parsed_before_it_has_its_turn`). On a quiet machine that flood caused no election in three runs, with that change or without. We have not shown that it helps on a starved one.

It does not cure that. At a load of about 340 on 32 cores, three such floods raised the partitions' terms by 0, 12 and 17 in all. Three idle spells of the same length between them raised none.
We have not found which step holds a node up. Such elections depend on the scheduler, so no test shows them reliably.

## Test
`large_proposals_go_to_the_log_one_at_a_time_and_once_and_each_fills_an_entry`. Without the fix, its eight calls logged 32 copies in 600 ms.

`no_proposal_makes_an_entry_heavier_than_a_full_one_of_transfers` is expected to fail. It shows only the likely cause of the rest: the largest proposal is nearly twice a full entry.
To split it would need new rules, and a lower limit would refuse files that the manual allows.

## Cost
If the command of a proposal over 2 KB is lost, its client repeats it after 1.5 s, as for a batch of openings.
