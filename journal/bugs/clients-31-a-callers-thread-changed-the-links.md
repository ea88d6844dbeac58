# clients-31: In Java, a caller's thread could change the maps that only the router's thread may touch

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading. A counter in `Link.forget` then showed that it ran on another thread in 10 of 300,000 batches, and in 29 of 300,000 reads. We saw no harm come of it.
By reading, the race can lose an entry of an unsynchronized map, or throw in the timer that detects silent nodes, which then never runs again. It also opens the window of
[clients-30](clients-30-a-late-settlement-cleared-the-doubt.md).

## Cause
`Router.call` returned the future on which the router and the links had their own callbacks. A thread that wakes up in `get`, or that has run an asynchronous callback,
helps to run the future's remaining callbacks.

## Fix
The caller gets a future of its own, which is completed after the router's callbacks have run.

## Tests
`theFutureThatACallerGetsHasNoCallbackOfTheRoutersThread` failed without the fix. It checks the cause, because no test can force the race. With the fix, the counter stayed at zero in both runs.

## Cost
One more future for each call. Speed was not measured.

## Review
A second model read the fix and found nothing. Only the router's thread completes the inner future, and nobody else can wait for it.
