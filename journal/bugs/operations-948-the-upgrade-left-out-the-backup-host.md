# operations-948: The steps of an upgrade left out the hosts that take backups

**Status:** Fixed in the manual.

**Found by:** A model that upgraded real processes from `4702c5b8` to `f78ea0c1`, in 2 of 2 runs.

**How it showed.** After the switch to rules 8, the old program's `backup take` and `audit` exited with 2, and its `backup check` said that a sound backup cannot be restored. Nothing was lost.

**Cause.** The old program cannot decode a version of the rules that it does not know. Only the steps for a full stop named the admin hosts.

**Fix.** The steps for a rolling upgrade and for the switch name them too. A program that is already released cannot be changed.

**Test.** None, since only the manual changed.
