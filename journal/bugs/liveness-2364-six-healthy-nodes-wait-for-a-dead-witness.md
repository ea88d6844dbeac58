# liveness-2364: Six healthy nodes wait for a dead witness

**Status:** Open. Nothing is lost, and replacing or restarting the witness ends the wait.

**Found by:** A model, by comparing the manual with that of release 8.

**How it shows.** A site serves alone, the witness dies, and the other site returns. Nothing commits.

**Cause.** Until both sites vote again, [every commit waits for the witness](../decisions/1021-a-lone-site-commits-only-with-the-witness.md).

**Why it stays.** The obvious fix is to let all six replicas close the grant together. We worked it through, and did not build it:

- The witness may only be cut off. It would then run on with positions from before everything that the six commit. If the former holder's disks later go back to that time while the other site is away,
  the two resume without those transfers, because a witness that has never stopped is the word that a restarted site needs. That is [replication-61](replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md) again.
- A refused connection does not prove that the witness has ended, and no answer may rest on the failure detector.
- The returning nodes have restarted, so they acknowledge nothing until they have rejoined. That needs a commit, or a poll of the witness.

A safe fix would make every restart of a lone site wait for a current mark or for the other site, even beside a running witness. That turns this wait into another.

**Test.** `six_nodes_serve_again_although_the_lone_sites_witness_has_died` is expected to fail.
