# clients-2215: The Java client pays with another reference than it was given

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A program cuts a text to 35 characters in the middle of an emoji. The payment settles with `?` in that place, where it should be refused.

**Cause.** `Payment.java` checks only the length, and protobuf writes half of a surrogate pair as `?`.

**The fix to try.** Check there that the reference is printable ASCII.

**Test.** [`java_pays_with_another_reference_than_it_was_given.py`](../../testing/known_issues/java_pays_with_another_reference_than_it_was_given.py) is expected to fail.
