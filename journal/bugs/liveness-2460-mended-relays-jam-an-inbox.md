# liveness-2460: A lone site's relay that has mended a message calls none absent

**Status:** Open. No fix has been tried.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** One site is down, and a relay of the other mends a damaged message or starts on a new disk. An inbox then waits at the first return that has no message, and payments to that bank expire.

**Cause.** Any loss makes a relay forget that it was once complete, and only copying from every peer restores that. Since [clients-2451](clients-2451-a-relay-answers-for-its-emptied-neighbour.md) one such relay is enough.

**The fix to try.** Remember the damaged key, and doubt only that until its text is back with the stored digest.

**Test.** [`mended_relays_of_a_lone_site_jam_an_inbox.py`](../../testing/known_issues/mended_relays_of_a_lone_site_jam_an_inbox.py) is expected to fail.
