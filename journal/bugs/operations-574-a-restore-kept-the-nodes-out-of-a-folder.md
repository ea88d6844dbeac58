# operations-574: A restore made directories in a folder store that the nodes could not write to

**Status:** Fixed.

**Found by:** A model acting as a tester, by reading.

**Cause.** A restore uploads old records as the operator. The new ledger's directories had that owner and umask, and the nodes run as another user.

**Fix.** A new directory gets its parent's group and mode, and its owner too if root makes it.

**Test.** `a_new_directory_is_open_to_whoever_can_write_to_the_folder`. It was not run with nodes of another user.

**Cost.** Five system calls for each new directory.
