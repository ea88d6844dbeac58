# clients-12: A message of replies could exceed the 4 MiB that gRPC clients accept

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
With 1,000 statements in flight, the Python client got a message of 10 MB. Its stream broke, with any transfers on it.

## Cause
A node packed up to 1,000 replies into a message, whatever their size.

## Fix
A node adds no reply to a message that has reached 1 MiB, which also serves generated clients. The Python and Java clients accept larger messages as
well.

## Tests
`large_replies_that_are_ready_together_fit_the_default_limit_of_a_client` has 150 full statements answered at once, and reads them with a generated
client. It failed without the fix. The reproduction passes.
Each of the two clients has a test in which a message of replies has 5 MiB, and each failed with gRPC's default limit.

## Cost
A node computes each reply's length once more. That was not measured.

## Review
A second model read the packing of replies, and found no gap.
