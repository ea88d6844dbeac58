# operations-520: A test of the log froze the witness for too long

**Status:** Fixed. It was a fault of the test.

**Found by:** CI, on a machine with a load of over 200.

**How it showed.** `the_metrics_and_the_log_tell_of_a_lost_site_and_its_return` never saw `degraded`, in three of four runs.

**Cause.** It held the grant back by freezing the witness for 500 ms and two commands. After a freeze of over a second the witness begins again, and rightly waits for the dead site ([replication-66](replication-66-freezes-in-turn-make-a-lone-site-wait.md)).
A freeze of 1.5 s gave that wait on a lab, with `45a28ac3` too. We did not time the freeze in the failed runs.

**Fix.** The test cuts the witness off instead, which may last for any time. Its checks are unchanged.
