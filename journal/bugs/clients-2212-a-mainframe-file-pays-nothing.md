# clients-2212: `batch` pays nothing of a file with a mainframe's line ends, and exits with 0

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A file that was converted from EBCDIC ends its lines with U+0085. If it is under 64 KiB and its last column is an ignored one, the command takes the whole file for the header, and reports 0 rows.

**Cause.** `open` in `csv_file/mod.rs` accepts any header.

**The fix to try.** Refuse a header that contains a control character or has no line end.

**Test.** [`a_mainframe_file_pays_nothing_and_exits_with_0.py`](../../testing/known_issues/a_mainframe_file_pays_nothing_and_exits_with_0.py) is expected to fail.
