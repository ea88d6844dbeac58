# replication-2003: An emptied witness never protected a cut site again

**Status:** Fixed.

**Found by:** A model, at `ee03c792`, on real processes.

**How it showed.** During a cut the holder's machines restarted in turn, and the witness then started empty. The other site could never follow again, and a recovery lost 1,559 of 3,043 transfers.

**Cause.** The leader knew the other site's commit only from before the cut. Its log no longer reached that, so it began the new run at its present commit, just beyond the other site's end.

**Fix.** A new run begins where the leader's log does. The witness hears the other site, and stores whether that is early enough. If it is not, the leader logs no request. A leader does not begin a run that would be of no use if that would discard one which a recovery could still use.

**Test.** `emptied_witness_protects_a_cut_site_whose_logs_have_moved_on` and `lone_site_waits_if_the_witness_has_lost_entries_that_no_log_has`.

**Cost.** Commits wait while the entries are sent again, which can be 512 MiB for each partition. Before, they waited for at most 4,096 entries.
