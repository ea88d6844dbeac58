# clients-165: An ordered file was left unfinished, with exit status 1

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
A row debited another member's account, and the read of that account between two parts timed out. The 500 later rows were "not started", and nothing said to run the command again.

## Cause
The command dropped the error that had stopped it.

## Fix
It reports that error, says to run it again, and exits with 2.

## Tests
`an_ordered_file_that_a_timed_out_read_leaves_unfinished_must_be_run_again`.

## Cost
None.
