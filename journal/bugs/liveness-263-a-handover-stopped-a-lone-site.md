# liveness-263: A handover by choice stopped a lone site

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

**How it showed.** Site A served alone, and the witness was dead. Starting or draining a1 moved the leaders, and nothing settled.

**Cause.** A lone site's new leader logs nothing until the witness has stored its term. The choice of a transferee ignored that.

**Fix.** While no replica reaches a witness whose disk works, a leader hands over only if it cannot go on, or is stopping. `drain` says that it needs the witness.

**Test.** `lone_site_keeps_its_leader_while_the_witness_is_down` failed 6 of 6 runs without the fix.

**Cost.** A drained or slow leader keeps leading until the witness is back.
