# clients-2215: The Java client pays with another reference than it was given

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A program cuts a text to 35 characters in the middle of an emoji. The payment settles with `?` in that place, where it should be refused.

**Cause.** `Payment.java` checks only the length, and protobuf writes half of a surrogate pair as `?`.

**Fix.** `Payment` refuses a reference that cannot be encoded. The node refuses any other that is not printable ASCII, as before.

**Test.** `halfOfASurrogatePairIsNoReference`.
