# 202 One self-checking index of accounts

**Status:** Current.

## The problem
Opening 30 million accounts took 61 to 67 s, and the first version took 12 to 15. Two library hash tables found an account, because a flipped bit in one
could hide it unnoticed. A new account missed in both and was inserted in both, in serial cache misses. The tables held only row numbers, so regrowing read
every row again. That was 46% of the profile.

**Roofline.** A node must write about 95 bytes of new memory for an account: 48 of row, 18 of index and the rest in the archive's cache. On our virtual
machines the first touch of that alone takes about 270 ns, and 15 s allow 500 ns for everything.

## Options
| Option | Result |
|---|---|
| Keep both tables, and overlap their misses | In an earlier trial, 5 million took 7.0 s instead of 11.4, and 30 million 39 s with huge pages and other changes. Not taken |
| Size the tables in advance | Not built. No call says how many accounts will come, and the slots below make growth a sequential copy |
| **One index, whose slots keep 32 bits of the hash, in buckets of one cache line** | 30 million took 38.8 s, in one run on a quiet 32-core machine. A transfer's lookup also has one miss less |
| An import's epochs on several threads, which restarts use too | Six million took 4.3 s with them and 4.2 s without, so execution is no longer the limit |
| Touching memory on another thread ([203](203-stalls-of-our-own-making.md)) | 4.3 s with it and without. Not kept |

With all of that and the node's two stages, 30 million took **26.7 s**, in one run on a host that took 10 of the 32 cores. The aim of 15 s is missed.
Every variant opened about 1.4 million a second. We guess that the import's 8 batches in flight are now the limit, and have not tried more.

## The same checks with one index
| What the second table caught | What does now |
|---|---|
| A flipped bit, or a lost line, in the index | Each bucket has a sum, salted with its place |
| A corrupt seed or length | The salt is a hash of the length with that seed, and is recomputed at each search |
| A bit that flips while a lookup is computed | A miss is searched for twice |
| A bit that flips while a slot is written or moved | Each such slot is searched for afterwards |

The index takes 13 to 26 bytes an account, against 11 to 23 for the two tables.

## What went wrong
The first version searched for ever in a shard that a test had cut down to one full bucket. A search now ends at a wrong salt.

We had guessed that the index was all of it. After it, the kernel's clearing of new pages was a quarter of the profile, and nothing else over a tenth.
