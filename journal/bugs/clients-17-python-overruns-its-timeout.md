# clients-17: Under overload, the Python client returned long after its timeout

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
With 40,000 transfers at once and a timeout of 10 s, the slowest call took 16.7 s on a busy machine, and 6,026 were answered `settled`.

## Cause
Every call was sent and retried at once. The event loop spent its time on the retries, and was late for replies and timeouts alike.

## Fix
The client works on 4,096 calls at a time. The others wait in order, and each costs only a timer. A first attempt used `asyncio.Semaphore`, with which 200,000 calls took 34 s.

The same 40,000 transfers then had a slowest call of 11.2 s, and 38,672 were answered `settled`. The event loop must still start and end each call, so with 100,000 at once the slowest took 15.4 s.
Each figure is from one run. `transfer_all` and `transfer_batch` are the way to send that many.

## Tests
`test_calls_beyond_the_limit_wait_for_their_turn_without_being_sent` failed without the fix. It tests the bound, and not a time.

## Cost
While 4,096 calls wait for an answer, no other call of that client is sent.

## Review
A second model read the turns for cancellation, closing and a change of ledger, and found no lost turn. No call waits for a turn while it holds one, and an ordered batch has one call at a time, so
its order holds. A call that got no turn is reported as `Unknown`, which is safe. The client's tests passed ten times of ten.
