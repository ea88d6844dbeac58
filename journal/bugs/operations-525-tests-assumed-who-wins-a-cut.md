# operations-525: Tests of recovery assumed that site A wins a cut

**Status:** Fixed in the tests, and later [in the product](liveness-611-site-b-won-a-cut.md).

**Found by:** CI, twice.

**How it showed.** A test cut the link, and waited in vain for site A to serve alone. The witness had evicted site A as slow, and site B served.

**Cause.** By reading: a cut's first moments look like a slow link, and the witness may then evict whichever site is busier. Either outcome keeps the promises.

**Fix.** These tests turn automatic evictions off first. Their checks are unchanged.
