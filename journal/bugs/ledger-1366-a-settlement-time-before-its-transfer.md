# ledger-1366: A settlement time was 45 ms before its transfer was sent

**Status:** Open. It is a wrong answer, and it fails CI.

**Found by:** The simulator, with seed 5108. Every clock was right.

**Cause.** It is not known. Look first at the clocks that are now estimated once for an epoch (`CachedClocks`), and at packed commands.

**Test.** `meridian-sim --seed 5108`.
