# replication-660: With one machine left in a site, a restart of the witness stopped the ledger

**Status:** Fixed. Nothing was lost.

**Found by:** A model acting as a tester, on a lab.

## How it showed
b2 and b3 were dead, and the ledger served. The witness was stopped and started with its own disk. The status then waited for *b3 to report*, where `195606a9` served.

## Cause
Every [wide quorum](../decisions/530-wide-quorums.md) needed the witness, so its recovery entry could not commit. Its poll waited for all voters, and one was dead.

## Fix
A witness without a vote already polled only a majority. One with a vote now does too, if no replica reaches a quorum without it, and all the live voters report the same voters with no change under way.
The majority is of data voters that have rejoined and reach their own floors.

## Why it is safe
[Decision 03](../decisions/03-restarted-node-votes-only-after-recovery.md) rejected a poll of a majority: a leader outside it could later commit with a forgotten acknowledgement. That was before [heartbeats carried the incarnations](../decisions/89-heartbeats-carry-incarnations.md).

Take any commit or election that counts the witness's earlier process. It has a majority, and so one of the polled voters. That voter's report is addressed to the new process, whose claim it has stored.
- If it acknowledged or voted before it reported, the report covers that, and so do the floor and the term.
- If it did so afterwards, its packet counts only once the receiver has learnt that claim. The receiver has then dropped the earlier process's vote and acknowledgement, also of an `Open` entry.

The poll's other waits, for lost disks and after a full stop, still apply. The same voters were enough for a recovery entry before wide quorums.
If one of them is reverted with its memory, a witness with its own disk still has its position. With a bad disk too, it is the open case of [replication-531](replication-531-what-a-copy-can-still-do.md).

## Tests
`witness_restarts_while_a_site_has_one_machine_left` tries the deaths in several orders, and an empty disk. It fails in every seed without the fix. `witness_that_has_polled_a_majority_meets_a_leader_with_its_forgotten_acknowledgement` has the absent machines only cut off.
The tester's case now serves on a lab after 0.4 s.

If a change of voters was under way when the witness stopped, it still polls them all. It also does if both dead machines still vote, because they and the witness are a majority. A second tester found that the manual had left that out.
The argument rests on the rules `CompareIncarnations` and `Forget`. No script shows that this poll needs them.
