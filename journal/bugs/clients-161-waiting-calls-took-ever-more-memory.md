# clients-161: A waiting call took more memory with every retry

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
With every node dead, 256 Python calls with a long timeout took 3.7 MB more each second. Java grew by 0.4 MB a second.

## Cause
Each attempt added a callback, which was kept until the call ended.

## Fix
A call keeps only the attempts that a link still awaits.

## Tests
`test_a_waiting_call_takes_no_more_memory_with_each_retry` and `aWaitingCallKeepsNothingOfTheAttemptsThatWereRefused`.

## Cost
None.
