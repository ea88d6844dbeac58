# replication-634: A short absence of the witness keeps a site without its learner from taking over

**Status:** Partly fixed. One wait must remain. Nothing was lost.

**Found by:** A model acting as a tester, on a lab.

**How it showed.** b3 was dead. The witness was cut off for 0.3 s, and site A died meanwhile. Site B waited, where `195606a9` served.

**Cause.** The fix of [replication-534](replication-534-needless-waits-of-wide-quorums.md) ends an excuse as soon as the witness is silent. A new one needs a commit.

**Fix.** While the witness is down, an excuse now goes by who could still help. A process that has ended cannot, because its restart recovery would poll a dead voter.

| The learner | The witness | The excuse |
|---|---|---|
| Refuses connections | Is down | Stays, or is given |
| Is silent | Is silent | Ends 650 ms after the witness counts as down |
| Is silent | Refuses connections | Ends at once |
| Answers | Is down | Ends at once |

**Why it is safe.** The quorums are unchanged, and they intersect whenever an excuse is logged. Only the moment differs, so nodes of `c7655730` can run beside these.

**Why one wait must remain.** Let b3 and the witness both be silent. If site A dies and the witness returns, b1, b2 and the witness are left. If b1 dies and b3 returns, site A, b2 and b3 are.
Those share only b2, so the log cannot allow both, and a copy of b2 could be in each. After a long silence of the witness the first waits, and after a short one the second.

**Tests.** `site_without_its_learner_takes_over_after_a_short_absence_of_the_witness` and `site_whose_learner_has_crashed_takes_over_after_a_long_absence_of_the_witness` fail in every seed without the fix.
`learner_that_was_cut_off_stands_in_soon_after_the_witness_has_crashed` guards the other side. Both of the tester's cases now serve on a lab, 0.1 s after the witness is back.
`site_with_a_silent_learner_takes_over_after_a_long_absence_of_the_witness` and `silent_learner_returns_after_a_voter_has_died_soon_after_the_witness` show the waits that remain, and are expected to fail.
