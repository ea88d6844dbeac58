# liveness-1413: A rejoin with payments did not finish

**Status:** Open.

**Found by:** [One run at full size](../reports/1670-rejoin-upgrade-and-payments-at-full-size.md) of `meridian drill rejoin --confirmed`, at `fa653bb9`.

**How it showed.** After building its backlog, the drill ended with "cannot follow the feeds: deadline has elapsed". That is the generator's wait of 60 s in `testing/load/src/readers.rs`.

**Cause.** It is not known whether the drill or the lone site's feeds are at fault.

**Test.** That drill, which CI does not run at this size.
