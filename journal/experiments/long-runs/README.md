# Long runs: memory, a cut, and open holds

`watch.py` says how to run them. [Decision 2390](../../decisions/2390-the-allocator-and-a-bound-on-its-surplus.md) has the results.
