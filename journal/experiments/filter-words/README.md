# The reads that a new ID needs as a ledger ages

[Decision 2391](../../decisions/2391-a-few-words-of-every-filter.md) has the results. `python3 model.py` prints them: for a day, a week, 30 days and a year
of full load, the mean and the most reads for each new ID, the runs, and how often each ID has been written.

[The experiment with a billion IDs](../billion-ids/README.md) measures the same on real indexes.
