# security-47: One member could make a node refuse every other for lack of memory

**Status:** Fixed.

**Found by:** A testing model of the clients, on real processes.

## How it showed
Member 7 sent 8 MB of ignored frames on ten connections at once, each with 1,000 streams that took no replies. Member 8, which held under 100 KB, got 429 `too_much_memory` and lost its connections, in 4 of 6 runs.

## Cause
The estimate from the fix of [security-3](security-3-one-member-exhausts-memory.md) can rise by 250 MiB in one step on each connection. All of it went into the shared pool before any of them was closed, and a pool over 1 GiB refuses everyone.

## Fix
One member counts in the pool for at most its ceiling and its grace, 320 MiB. Beyond that, each of its connections that takes more is closed, as before. Four members together could still fill the pool, which is [security-461](security-461-four-members-fill-the-memory-pool.md).

## Tests
`a_member_whose_connections_all_overdraw_at_once_gets_no_other_refused` failed without the fix. The testing model's script no longer shows the bug. An existing test used one member with 600 MiB to stand for the others, and now uses two with 300 MiB each.

## Cost
None that we know of.

## Review
A testing model who did not write the fix read the pool's arithmetic for races, and ran the first script for 15 rounds. Member 8 settled 11,859 transfers, with no refusal. The changed test is justified, because one member can no longer count
for 600 MiB. It puts the same amount in the pool and asserts the same.
