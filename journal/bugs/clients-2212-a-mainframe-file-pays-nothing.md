# clients-2212: `batch` pays nothing of a file with a mainframe's line ends, and exits with 0

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A file that was converted from EBCDIC ends its lines with U+0085. If it is under 64 KiB and its last column is an ignored one, the command takes the whole file for the header, and reports 0 rows.

**Cause.** `open` in `csv_file/mod.rs` accepts any header.

**Fix.** A header that contains another kind of line end is refused, and the message names it. A second tester got past that with the same file in ISO 8859-1, so a header that has other columns and no line end is refused too.

**Test.** `a_file_with_a_mainframes_line_ends_is_not_taken_for_a_header_without_rows`.
