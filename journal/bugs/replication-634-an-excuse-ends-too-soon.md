# replication-634: A short absence of the witness keeps a site without its learner from taking over

**Status:** Open. No fix was tried. Nothing is lost.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** b3 was dead. The witness was cut off for 0.3 s, and site A died meanwhile. Site B waited, where `195606a9` served.

**Cause.** The fix of [replication-534](replication-534-needless-waits-of-wide-quorums.md) ends an excuse as soon as the witness is silent. A new one needs a commit. It could wait until the witness has long been away.

**Test.** `site_without_its_learner_takes_over_after_a_short_absence_of_the_witness` is expected to fail.
