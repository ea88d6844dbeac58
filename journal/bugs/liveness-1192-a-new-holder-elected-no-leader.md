# liveness-1192: A new holder elected no leader, and kept the grant

**Status:** Fixed.

**Found by:** The simulator, with seed 2825.

**How it showed.** With twelve machines, the grant was handed to site A, and the witness restarted. Site A then elected no leader in two groups, although every link was repaired. Nothing was lost.

**Cause.** The former holder had logged the end of the inheritance, which the witness never got. The link came back as the grant was handed over, and the new holder stored that entry.
A quorum must be one both with and without a pending entry, so it could not be elected. Its statuses showed only the committed voters, so the witness saw no failure.

**The first fix was wrong.** It took any holder that had no leader in some group for 5 s for failed. If one log is stalled for both sites alike, the grant then went to and fro for ever, and each new leader added epochs.
`logs_stop_growing_while_one_is_stalled` failed in 3 of 12 seeds, and with it CI.

**Fix.** A status says whether its site would lack votes under any pending entry. A holder with such a replica and no leader has failed, and the grant goes back after a second, under the usual conditions of a handover.

**Test.** `new_holder_is_sent_the_end_of_its_inheritance`, which is stuck in 6 of 6 seeds without the fix. Its first draft repaired the link in the instant of the handover, which the simulator recorded in the wrong order, and so reported a cut that never ended.

**Also seen.** `lossy_link_gets_a_site_evicted` missed its 200 ms by 19 ms with seed 16, which CI does not run. It now misses by 1.5 ms, with rotating leaders only.
In that run the witness evicts the site 166 ms after the loss begins, when peers have already timed out, and one partition then needs an election. No fix was tried.
