# liveness-82: A site that falls behind can keep one fallback too many

**Status:** Open. It costs disk, and no record.

**How it shows.** `site_that_stays_behind_in_one_partition_keeps_few_fallbacks` finds five fallbacks on about one seed in twenty, where it allows four. CI's six seeds pass.

**Cause.** No fact covers the epochs between the last that the site has stored and the first in which a leader finds it behind, so every checkpoint of that time keeps a fallback.
In both runs that we read, three fell into it. The simulator's come every 200 ms. The number does not grow afterwards.

**Why no finding can cover them.** The leader found that the site kept up in those epochs, so they become recoverable as soon as the late entries arrive. A machine that hears of that deletes its older copies.
If another had meanwhile dropped these as "behind", no set would add up. So each is needed, and their number is the leader's allowance for lag divided by the time between checkpoints, which nothing bounds by four.

A cap would have to stop checkpoints instead, or join a fallback's log to the one before. Either keeps the same entries, and so does not bound the disk. Neither was built.

**Test.** `known_issues_a_site_that_falls_behind_keeps_at_most_four_fallbacks`.
