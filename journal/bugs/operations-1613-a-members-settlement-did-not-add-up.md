# operations-1613: `settlement` told a member that the books do not add up

**Status:** Fixed.

**Found by:** `settlement book 1 --member 7`, an easy slip for `--only 7`. It said that the nets do not add up to zero, and advised `meridian verify`. So did `report`. Nothing was sent.

**Cause.** A member is shown only its own part of a cut-off, and the command added that up.

**Fix.** It refuses `--member`, and names `--only`. The process test of `settlement` tries that.
