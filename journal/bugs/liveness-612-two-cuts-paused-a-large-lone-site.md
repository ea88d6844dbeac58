# liveness-612: Two cuts inside a large lone site paused the ledger for 1.2 s

**Status:** Fixed.

**Found by:** A model acting as a tester, after [decision 410](../decisions/410-two-machines-vouch-for-a-message.md). With five machines in site A and site B dead, it cut a1 from a2, and a3 from a4.

**Cause.** A replica that is cut from its leader falls behind, which leaves two. A machine that is cut from one of those can confirm none of that partition's messages, and if it leads another, every log stops.
The leader hands over to a replica that reaches all three, but it first waited for a second.

**Fix.** It waits for only 30 ms if its site is large, it has just lost a replica there, and only two are left.

**Test.** `two_cuts_inside_a_large_lone_site_cost_a_short_pause` failed 18 of 20 runs without the fix. In three labs each, the tester's script paused for 1.1 to 1.2 s before it, and for 0.1 to 0.2 s after it.

**Cost.** In such a site, a connection that is silent for 160 ms causes a handover.
