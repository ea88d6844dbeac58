# security-2104: Every local user can read a relay's messages

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** With an existing `--dir`, such as a mount point, the files had mode 0644.

**Cause.** The relay set a mode only on a directory that it created.

**Fix.** It creates the database with mode 0600, and gives existing files that mode at each start.

**Tests.** `no_other_user_can_read_the_files_and_an_erased_text_is_in_none`.

**Cost.** None.
