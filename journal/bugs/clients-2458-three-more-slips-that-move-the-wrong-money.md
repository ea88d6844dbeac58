# clients-2458: An empty reference, a mainframe's file and a trailing comma

**Status:** Fixed.

**Found by:** A model acting as a tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `transfer --reference $EMPTY --hold-seconds=30` paid at once | The option took any next word | Text that begins with `--` must be joined with `=` |
| A file with a mainframe's line ends, and one ordinary one at its end, paid nothing and exited with 0 | We listed the characters that can end a line, for the second time | A header with a number and any unprintable character is refused. Our first fix counted the file's lines, and a tester got past it with a title |
| `2,500` became a hold of 2 under a header that ends in a comma | Rows could be shorter than such a header | With a column of seconds, every row has the header's length |

**Tests.** `a_file_with_a_mainframes_line_ends_is_not_taken_for_a_header_without_rows`, `seconds_could_be_an_amounts_end_only_in_a_file_that_has_rows_without_them`, and a step in `processes/holds.rs`.
