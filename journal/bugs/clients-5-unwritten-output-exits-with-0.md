# clients-5: Commands exited with 0 although their output was not written

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With room for 4 KiB, `meridian statement` wrote 44 of 100 postings, and exited with 0. `feed --follow` silently stopped.

## Cause
The commands ignored every write error, so that a closed pipe would not change the exit status.

## Fix
Only a closed pipe is ignored. Any other error gives the status 2, and says that the command did run. A short result, such as a transfer's outcome and
ID, is repeated on stderr.

## Tests
`a_command_fails_if_its_output_cannot_be_written` sends five commands' output to `/dev/full`. Without the fix, the first exited with 0. The
reproduction passes.

## Cost
A transfer that has settled can exit with 2. Its help says to repeat it only with the same `--id`.

## Review
A second model sent seven commands' output to `/dev/full`, and each exited with 2. `--help` and `--version` still exit with 0, and so does a command whose stdout was opened only for
reading, because Rust's library hides that error. `statement --csv` panics, with the status 101, if stderr is full.

Those three are now fixed. `a_command_fails_if_its_stdout_is_read_only_and_so_does_the_help` and `a_full_stderr_causes_no_panic` failed without that. `statement --csv` exits with 2 if it cannot say
whether the statement is whole.

`recover`, and `backup` when it warns, also panicked if stderr was full. They now go on, except that `recover` exits with 2 if it must ask the operator and cannot show what is at stake.
`a_full_stderr_stops_a_recovery_only_if_the_operator_must_be_asked` covers both, and each exited with 101 without the fix. The shipped program has no other `println!` or `eprintln!`,
and Clippy now refuses them in the command's crate.
A third model, by reading only, found no write to stderr left in the program that can panic.
