# membership-9: Late heartbeats made an ordinary restart look like a clone

**Status:** Fixed.

## How it showed
In the simulator, b1's packets reached a1 a second late, and a2 restarted. Site B then died, and a1 counted the healthy a2 as down from then on.

## Cause
The fix of membership-5 caused it. The 390 ms for which a third node must name another incarnation were measured as its heartbeats arrived, however old they were.

## Fix
They are measured by the stamp that the third node echoes, which proves when it spoke.

By reading, the mistake remains possible if the ended process's own packets keep reaching the third node for 390 ms, and that node then dies. `meridian status` then names
the node, and restarting it ends the verdict.

## Tests
`late_heartbeats_do_not_make_a_restart_look_like_a_clone` failed without the fix with "a1 has shut out a2".

## Cost
A true clone is noticed one round trip later.
