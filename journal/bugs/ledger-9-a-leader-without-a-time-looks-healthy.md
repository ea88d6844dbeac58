# ledger-9: A leader without a second clock logged no transfer, while every node said `normal` and ready

**Status:** Fixed. The ledger still waits in that case, as [ledger-4](ledger-4-a-settlement-time-before-the-transfer.md) requires.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, the round trip between all data nodes rose slowly to 240 ms. No transfer was decided, and the status named no reason.

## Cause
Since ledger-4, a leader ignores a clock reading whose round trip took over 200 ms. The status knew only of replication, which was healthy.

## Fix
A leader that has had no second clock for a second says so in its clock reports. Every data node then reports the mode `unavailable`, fails `/readyz`, and
says that it waits for that leader *to hear another data node's clock*. The runbook has a row for it. The witness gets no clock reports, and so does not know.

The leadership also moves to a voter that has a second clock: see [liveness-12](liveness-12-three-gaps-in-status-and-leadership.md).

## Tests
The script `leader_without_a_second_clock_says_so` failed 36 of 36 runs without the fix, because a1 was ready. It also shows that service resumes with the
links. In a lab with a round trip of 220 ms between the sites, killing a2 and a3 stopped all transfers. The status named a1's clock, and service resumed when a2 started.

## Cost
One byte in a node's progress message, within protocol version 12. Speed was not measured.
