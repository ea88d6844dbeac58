# 552 `verify` compares every ID, with a filter and further readings

**Status:** Current. It replaces [362](362-verify-samples-the-ids-that-do-not-fit.md).

## The problem
A sample finds one repeated ID only by chance, so `sound` could be false ([storage-206](../bugs/storage-206-verify-misses-an-id-that-was-decided-twice.md)).

## The options
The numbers are calculated, for a day of full load, which is 576 million decisions in a partition.

| Option | Readings | Verdict |
|---|---|---|
| Sort one share in each reading | 69 | Too slow |
| Check the ID index against the archive with a sketch, and then its order | 1 | Old time-ordered IDs have left the index |
| **A Bloom filter finds suspects in one share, and the next reading counts them** | 8 | Chosen |

The time still grows with the square of the history, as it does for returns. A ledger with weeks of full load will need a sort in object storage.
