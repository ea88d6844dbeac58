# replication-14: A restarted leader took a late clock reading for a recent one

**Status:** Fixed.

**Found by:** A random run of the simulator.

## How it showed
In a random run of the simulator, every node restarted. A report that b3 had sent before that reached b2 about 650 ms late. b2 then logged entries whose times were
half a second early, and a settlement time was 26 ms before its transfer was sent, with every clock right.

## Cause
The fix of ledger-4 accepts a reading if it echoes the receiver's monotonic clock. Each process starts that clock anew, and the echo of the earlier process's clock
happened to match. Real connections end with their process, so we know of no way for this to happen outside the simulator.

## Fix
A report names its sender's incarnation, and an echo counts only for the incarnation that it names.

## Tests
`a_late_report_for_an_earlier_process_is_not_taken_for_a_recent_one`. The seed that showed the bug passed with the fix.

## Cost
The message with a node's progress is up to 20 bytes longer. Speed was not measured.

## Review
A second model took out the comparison of incarnations, and saw the test fail.
