# liveness-1026: A restarted lone site and the witness waited for each other

**Status:** Fixed.

**Found by:** The simulator's script `only_site_and_the_witness_restart_and_only_the_site_reaches_the_other`, with seed 3.

## Cause
The witness could not hear the other site, so it needed two replicas of the lone site that had reached their vote floors. Only one had the last entry. The others waited for a leader to send it, and a lone site
[elects none without the witness](../decisions/1021-a-lone-site-commits-only-with-the-witness.md).

## Fix
Such a replica pulls the entries from the longest log, as a candidate does.
