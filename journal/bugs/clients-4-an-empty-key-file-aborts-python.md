# clients-4: The Python client aborted the bank's process during a certificate rotation

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
While `cp` had left the key file empty, the client reconnected, and the process ended with `Check failed: private_key != nullptr`.

## Cause
The client passed the empty bytes to gRPC, whose C core calls `abort()`.

## Fix
An empty file raises `OSError` before gRPC sees it. A link takes that for a failed connection, and reads the files again 200 ms later.

## Tests
`test_a_file_that_is_empty_during_a_rotation_costs_only_time`, for each of the three files. Without the fix all three failed, because the client went
on to open a channel. The test replaces TLS, so the abort itself is shown only by the reproduction, which now passes.

## Cost
None.

## Review
A second model replaced each of the three files with its first half, one byte, zeros, a newline and a file that does not match, against a lab. The client never aborted, and was
served again once the file was whole.
