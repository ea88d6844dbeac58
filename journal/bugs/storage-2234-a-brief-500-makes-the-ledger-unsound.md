# storage-2234: Two seconds of errors from a store made `verify` say `unsound`

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it showed.** An object store answered the reads of an intact object with `500 InternalError` for two seconds. `verify` reported a damaged copy. It waited out a 503 of the same length.

**Cause.** Any 500 may be rot, and `stores/inspect.rs` made the three reads that decide it without a pause.

**Fix.** Those reads now take 5 s, as long as a 503 is waited for. A store that answers 500 for one object for longer, while it serves its label, still counts as having a damaged copy, since that is how rot shows.

**Test.** `two_seconds_of_internal_errors_are_not_taken_for_rot`. The script that showed the bug gave the verdict `sound`.

**Cost.** A copy that has really rotted takes 5 s longer to be judged.
