# security-2237: A standby's revoked key can stop the ledger

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A node was down while the key was revoked. It started out of touch with its peers, and accepted two reports from that key which claimed another history. Once its links were back, the whole ledger stopped and reported a loss, although nothing was lost.

**Cause.** `http/standby.rs` acts on a report without knowing the latest revocations, and forgets whose report it was.

**The fix to try.** Keep each report's serial number, and act on the report only once the node is in touch and the key is still valid.

**Test.** [`a_revoked_standby_key_stops_the_ledger.py`](../../testing/known_issues/a_revoked_standby_key_stops_the_ledger.py) is expected to fail.
