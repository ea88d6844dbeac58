# membership-9: Late heartbeats made an ordinary restart look like a clone

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
In the simulator, b1's packets reached a1 a second late, and a2 restarted. Site B then died, and a1 counted the healthy a2 as down from then on.

## Cause
The fix of membership-5 caused it. The 390 ms for which a third node must name another incarnation were measured as its heartbeats arrived, however old they were.

## Fix
They were then measured by the stamp that the third node echoes. That left a narrower case, in which the ended process's own packets kept reaching the third node.
Claims have since replaced the whole check, and need no timer: see membership-5.

## Tests
`late_heartbeats_do_not_make_a_restart_look_like_a_clone` failed without the fix with "a1 has shut out a2".
`late_packets_of_an_ended_process_do_not_make_a_restart_look_like_a_clone` is the narrower case. On f4f32f37, the last commit before claims, it failed in 11 of 18 runs
with the same words.

## Cost
None remains.
