# liveness-63: The judgement of health misses three aims

**Status:** Fixed.

**Found by:** The judgement's own scripts, whose limits or faults were then eased, and runs near the highest rate.

| Miss | Cause | State and test |
|---|---|---|
| A very lossy link cost a pause of up to 480 ms in the simulator, and 215 ms in the drill. The aim is 200 | The peers kept timing out and returning, so neither the failure detector nor the rule for stopped commits applied throughout | Fixed by [decision 244](../decisions/244-when-a-site-is-evicted.md). `lossy_link_gets_a_site_evicted` demands 200 ms again |
| Two very slow voters get their site evicted, although its third node could vote | The change of voters needs their commits. Their death would cost the same | Fixed, as below. `two_very_slow_voters_of_a_site_do_not_cost_the_second_copy` |
| Near the highest rate, busy nodes were sidelined | See [liveness-41](liveness-41-an-overload-sidelines-busy-nodes.md) | Fixed |

**The fix for two slow voters** is [decision 370](../decisions/370-the-second-copy-comes-before-a-short-pause.md): the witness waits six seconds for the change of voters. The script failed 6 of 6 runs without it. Answers are slow for several of their writes.
