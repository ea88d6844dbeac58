# liveness-77: Repeated openings fill a slow leader's queue

**Status:** Fixed.

**How it showed.** Seed 1041 never came to rest. A gateway logged a small opening again after every `resend_after`, which was 25 ms there. The copies came faster
than the leader could log them, so each waited for longer than its call lived, and the clients' retries kept that up for ever.

**Fix.** The waits double. At first only those of openings did, and now those of every call do, from the third on. A call whose messages are lost in silence has four tries, where it had eight.

**Test.** The script `unanswered_opening_is_sent_ever_more_seldom`, that seed, and `an_unanswered_block_is_logged_ever_more_seldom`.
