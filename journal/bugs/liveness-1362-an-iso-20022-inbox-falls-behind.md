# liveness-1362: An ISO 20022 inbox can fall behind under repeated faults

**Status:** Open.

**Found by:** The gateway's own fault run, at 2,000 payments a second on an overloaded machine.

**How it showed.** While gateways, a relay and a site were killed or frozen in turn, the inboxes were up to 11 s behind a time-out of 5 s. About 18,000 of 60,000 payments expired needlessly. No money moved twice, or without its message.

**Cause.** It is not known. Without faults the same load arrives within 0.3 s. Decision 1340 lists the suspects.

**Test.** None shows it.
