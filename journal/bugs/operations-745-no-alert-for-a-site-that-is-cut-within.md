# operations-745: No alert fired for a site whose machines could not reach each other

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab of `c7655730`.

**How it showed.** Site B's machines reached site A and the witness, but not each other. No alert fired, and site B could not take over.

**Cause.** `MeridianSiteTooWeak` went by the best view of all nodes, and site A saw three ready replicas there.

**Fix.** It also fires if none of the site's own nodes sees two. `meridian status` shows one node's view, and may still say `normal`.

**Test.** `a site whose machines reach everyone but each other could not take over`, with the values that such a lab reports. It failed without the fix.

**Cost.** None.
