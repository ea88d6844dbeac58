# liveness-1043: A lone site's p99 passes 20 ms in some seconds

**Status:** Open. Nothing is lost.

**Found by:** The model that built the witness's store of entries, at full rate.

**How it showed.** `meridian drill site-loss` missed its limit for each second in two runs of three, with 23.2 and 20.8 ms. Over 10 s the p99 was 17 to 19 ms, where `aa855f65` had 13.5 to 14 ([report 1042](../reports/1042-the-rolling-disaster-at-full-size.md)).

**Cause.** Each commit of a lone site now waits for the witness's disk. An entry waits for the write in flight and then for its own, and each has [two fsyncs in a row](../decisions/1040-the-witness-keeps-entries-in-its-log.md#where-they-go).
At 1 ms an fsync, that accounts for the 2.5 ms at the median (calculated, not traced).

**Fix.** None was tried. With the manifest's second copy in the same write and the same file, one fsync would do, and should save about half.

**Test.** That drill, at full rate. It depends on speed, so CI does not run it.
