# operations-863: A restore dropped `filter_memory_mib`

**Status:** Fixed.

**Found by:** A model acting as a tester of `4702c5b8`, by reading. It was then reproduced on installed nodes.

**How it showed.** The new cluster file lacked the setting, so its nodes had the default of 512.

**Cause.** The file is made afresh, and this field was not copied.

**Fix.** It is taken from `--succeeds`, at no cost.

**Test.** `a_restore_keeps_the_memory_for_filters`, which fails without the fix.
