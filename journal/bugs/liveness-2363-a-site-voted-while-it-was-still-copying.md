# liveness-2363: A returning site voted in some groups while it was still copying the others

**Status:** Fixed. The slow seconds that led us to it [remain](../decisions/2362-copies-go-faster-to-a-site-without-votes.md), so in the lab it was not their main cause.

**Found by:** A model, by reading the code behind [a trace of a rejoin](../reports/2360-where-a-lone-sites-time-goes.md).

**How it showed.** Under confirmed payments, most seconds of a rejoin had a p99 of 60 to 400 ms, and the worst had 1.4 s. The lone site had 41. The test below showed the early votes.

**Cause.** Each group counted its hold-down by itself. So the first partition had voters in the returning site 2 s after its copy, while those machines had five more to copy.
Every transfer waits for every log, and so it waited for their busy disks, and for each checkpoint that they installed.

**Fix.** No group's hold-down runs while the site lacks two replicas of some group for want of a copy. That group could not have closed the grant anyway, so the grant is released no later.
A leader only waits longer before a change of voters, which cannot lose a commit or give a second grant.

**Test.** `a_site_votes_in_no_group_while_it_is_copying_another`.

**Cost.** Until the last copy has ended, every partition's second copy is the witness's, and not only that of the partitions which are still being copied.
