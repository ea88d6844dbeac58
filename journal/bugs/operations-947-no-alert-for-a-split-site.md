# operations-947: No alert fired for a site whose only way to the witness was a node cut off from it

**Status:** Fixed.

**Found by:** A model that tested `f78ea0c1` with real processes and a real Prometheus.

**How it showed.** b1 could not reach b2 and b3, and only b1 reached the witness. No alert fired. Site a was then killed, and site b did not take over.

**Cause.** `MeridianWitnessUnreachable` was content if any node of the site reached the witness, and `MeridianSiteTooWeak` if any saw two ready replicas. No rule asked that one node do both.

**Fix.** The first rule leaves out a node that sees under two ready replicas in its own site, unless that leaves none. `meridian status` still says `normal`, because both sites save every transfer.

**Test.** "it is not enough if that node is cut off from its site", in `monitoring/alerts.test.yml`, fails with the old rule. The tester's script now sees the alert, and its control sees none.
