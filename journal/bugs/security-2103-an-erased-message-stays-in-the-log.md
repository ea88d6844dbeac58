# security-2103: An erased message stays in a relay's files

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** On a quiet relay the text was still in `messages.sqlite-wal` a minute after its erasure.

**Cause.** Nothing emptied the write-ahead log.

**Fix.** Each erasure ends with a checkpoint that cuts the log to nothing.

**Tests.** `no_other_user_can_read_the_files_and_an_erased_text_is_in_none`.

**Cost.** Writes wait for that checkpoint, once a minute.
