# liveness-1192: A new holder elected no leader, and kept the grant

**Status:** Fixed, by a timeout. The cause is read from the trace, and is not proved.

**Found by:** The simulator, with seed 2825.

**How it showed.** With twelve machines, the grant was handed to site A, and the witness restarted. Site A then elected no leader in two groups, although every link was repaired. Nothing was lost.

**Cause.** Site A had two uncommitted entries of the former holder. One probably ends its inheritance, so that it cannot be elected. Its statuses still said that it could commit, so the witness saw no failure.

**Fix.** A holder that has had no leader in some group for 5 s counts as failed. The grant goes back under the usual conditions of a handover.

**Test.** Only that seed. It needs a script, and the statuses should show the pending entry, which would save the 5 s.

**Also seen.** `lossy_link_gets_a_site_evicted` misses its 200 ms by 19 ms with seed 16, which CI does not run. The cause is not known.
