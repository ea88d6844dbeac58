# storage-2109: A return that was damaged under release 9 spreads to new relays

**Status:** Narrowed. The good copy is no longer overwritten, but a gateway can still deliver the damaged text.

**Found by:** A model that tested the upgrade on real processes.

**How it showed.** One byte of a pacs.004 was flipped on one old relay's disk. The two new relays copied from that one, and the other old relay then took the majority's text.

**Cause.** Release 9 stored no digest, and a return's key has none. So nothing tells which text is right, and copies counted as votes.

**Fix.** A return without a stored digest is never replaced, and the relay logs `texts_differ` at each walk. A full fix would copy such a text only once all old relays agree on it, and give a stand-in otherwise. There was no time for it.

**Tests.** `a_return_that_has_no_stored_digest_is_never_replaced`. [A script](../../testing/known_issues/a_return_that_release_9_damaged_spreads_to_new_relays.py) shows what is open.

**Cost.** None.
