# clients-850: A member's own lookups kept its commands from paying

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester of the fix of [clients-810](clients-810-the-commands-did-not-know-of-a-loss.md).

**How it showed.** A member's program kept its limit of 5 reads a second used up. With no stored answer about losses, 5 or 6 of 8 runs of `transfer` and `batch` gave up after 10 s, having sent nothing.

**Cause.** That fix has the commands ask for the status first, which counts as a read.

**Fix.** A node gives each member the status up to 20 times a second beyond its limit. Charging it as a transfer instead would have let a member's monitoring use up its limit on transfers.

**Test.** `a_member_whose_reads_are_used_up_gets_the_status_but_not_without_end`.

**Cost.** Those calls. New commands still wait at nodes of an earlier release, and if the member floods every node with requests for the status itself.
