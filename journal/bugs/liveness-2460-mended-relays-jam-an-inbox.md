# liveness-2460: A lone site's relay that has mended a message calls none absent

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it shows.** One site is down, and a relay of the other mends a damaged message. An inbox then waits at the first return that has no message, and payments to that bank expire.

**Cause.** Any loss makes a relay forget that it was once complete, and only copying from every peer restores that. Since [clients-2451](clients-2451-a-relay-answers-for-its-emptied-neighbour.md) one such relay is enough.

**Fix.** The store lists each message that it has discarded, and is complete again once those are back. A relay on a new disk still waits for every peer, because nobody knows what it has lost.

**Test.** `a_flipped_bit_is_never_served_and_makes_the_relay_copy_again`. The tester's script passes.
