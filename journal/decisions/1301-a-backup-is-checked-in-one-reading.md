# 1301 A backup's proof reads it once, and sorts clues on the disk

**Status:** Current.

- The proof of a backup read a partition again for each 17 GB, to find repeated steps, and for each four million returns. A restore's time was therefore quadratic: days for a year of 100 million transfers a day (calculated).
- It now reads once, and writes 16 bytes for each decision to a temporary file, where a radix sort brings equal hashes together.
- The same things are checked, with the same verdicts.

| Option | Why not |
|---|---|
| Leave repeated steps to `meridian verify` | The restored ledger would serve before anybody had looked, and the returns would still be quadratic |
| Find repeats in the merges of the new nodes' ID indexes | `backup check` makes no index, and the index knows nothing of returns |
| Sort the keys themselves | 25 bytes in place of 16, and a second copy of the logic that judges them |
| **Sort hashes of 62 bits, and give the few that disagree to the old search** | Chosen |

A *lead* is a hash with two keys, two returns, or a return and nothing to return. A sound partition has a false one from about three billion decisions on. A second proof then reads it once more, whatever its length.
The sort has 256 piles and 64 MiB, so it passes over the clues once up to a billion decisions in a partition, twice up to 270 billion, and then three times.

If the temporary file fails, the old search runs, and the progress line says why. A restore must not fail in a disaster because `/tmp` is small.

| A partition's archive | Readings by the proof, before | Now |
|---|---|---|
| 10 GB, with returns | 2 | 1 |
| 1.1 TB, which is a year of 100 million transfers a day | 66 | 1, or 2 with a false lead |
| 38 TB, which is a year of full load | 2,200 | 2 |

**These are calculated.** No backup of over 17 GB was timed. Every proof in the ledger's scenarios is now also made by way of clues, and must give the same evidence after one reading.

`meridian verify` [has since done the same](1571-verify-reads-once.md), where both are timed.
