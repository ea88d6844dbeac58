# promises-9: The simulator took the copy of a machine that started last for the later one

**Status:** Fixed. The fault was in the checker, and the product did not change.

## How it showed
Random seed 1002326, with three machines a site, failed on `28ff6c0a` with "b2 learns of entry 240 without a consistent majority".

## Cause
A clone of a2 started but was cut off. The original then restarted, rejoined, and stopped when it met the clone. The clone rejoined 345 ms after that, and acknowledged the entry.
The checker orders a machine's incarnations by their first packets, so it held that the others had met a later a2. But the clone's restart recovery came after all that the original had done.

## Fix
An incarnation does not count as later than one that rejoined after its last packet. Without a clone that never happens, so the check of ordinary restarts is the same.

## Tests
The seed failed without the change and passed with it, on the same product code. Any change to the core gives the seed another run.

## Cost
None.
