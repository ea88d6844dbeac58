# clients-2218: A common library skips a page when a live feed breaks

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A member read 60,000 postings with npm's `eventsource` 2.0.2, while its node was killed three times. It reached the end of the feed with one to three pages of 1,000 missing, and no error.

**Cause.** `http/pages.rs` writes an event's `id:`, which is the cursor after the page, before the page. That library notes the ID as soon as it reads the line, although the standard says to wait for the event's end.

**Fix.** An event has `data:` first and `id:` last. The script with that library was not run again.

**Test.** `a_live_feed_misses_nothing_when_its_site_is_lost` checks the order of the lines.
