# clients-2459: Relays deny what the other site took while it served alone

**Status:** Open. No fix has been tried.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** Site A takes messages while B is down. B's nodes return, A goes down, and B's relays have not copied yet. An inbox passes a pacs.008 for good, although no disk is lost.

**Cause.** A relay that was once complete excuses dead peers. The two relays of a site are a quorum only for what was written while both sites served, or while that site served.

**The fix to try.** Store the time as of which a relay last had all of the other site's messages, and doubt only the payments between that and the takeover. But the relays cannot tell a site that is down from one that is destroyed. After a destroyed lone site, every bank with a payment in that time would have its inbox stopped until operators had removed the dead relays.

**Test.** [`relays_deny_what_the_other_site_took_alone.py`](../../testing/known_issues/relays_deny_what_the_other_site_took_alone.py) is expected to fail.
