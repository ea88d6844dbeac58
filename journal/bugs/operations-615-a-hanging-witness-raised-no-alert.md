# operations-615: A witness whose writes took ten seconds raised no alert

**Status:** Fixed.

**Found by:** A model acting as a tester, once, with b1 and b2 dead.

**Cause.** By reading: a disk counts as hung once its present write has taken a second. So the witness looks ready at the start of each write, and a scrape at that moment began the alert's two minutes again.

**Fix.** `MeridianWitnessNotReady` goes by the share of the last minute in which the witness was ready.

**Test.** "a witness that looks ready at the start of each long write still pages", in `monitoring/alerts.test.yml`, failed without the fix.

**Cost.** The alert begins about 15 s later, and ends about 45 s later.
