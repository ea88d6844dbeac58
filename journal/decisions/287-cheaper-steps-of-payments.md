# 287 Steps of payments are encoded faster, to the same bytes

**Status:** Current. It does not close [ledger-73](../bugs/ledger-73-confirmed-payments-miss-their-aims.md).

## The problem

Confirmed payments miss their aims ([264](264-timing-confirmed-payments.md)). In a profile at 40,000 a second, the busiest execution thread had 2,892 samples, and the busiest
`store-feed` 867. So the feed's thread, which was suspected, is not the first to saturate. Codecs take a fifth of the execution threads.

## Options

There were five pairs of runs of `bench --confirmed --seconds 6 --accounts 300000`. The machine had 32 cores and a load of over 120, so four pairs had elections, and latency meant nothing.
The candidate had the first three changes together, and its base was some commits newer. Each change is therefore judged by the samples in its own symbols.

| Change | Measure | Before, after at 10,000 a second | At 25,000 | Verdict |
|---|---|---|---|---|
| **Codecs** | % of execution | 22.7, 18.7; 20.0, 16.4; 19.7, 19.0 | 21.1, 17.9; 22.2, 16.7 | Chosen. It saves about 4% of execution |
| Prefetch the accounts and keys of steps | Lookups, % of execution | 17.4, 14.6; 16.9, 17.7; 18.0, 18.0 | 16.6, 17.3; 16.7, 18.2 | No gain shown. It may have one with 30 million accounts |
| Keep the scans' blocks for 200 ms | Samples of both scanning threads | 505, 428; 2,403, 917; 1,293, 1,303 | 7,627, 6,545; 4,074, 10,832 | It failed `a_feed_stops_at_a_damaged_posting_until_a_peer_repairs_it`: the cache hid fresh damage |
| Keep them until a member scans a partition again | | | | It passes that test, and was not measured |

CPU for a payment followed the starvation: 269, 297; 493, 370; 397, 301; 406, 358; and 332, 458 µs. No run broke a promise. The second and the last change are kept as
[patches](../experiments/confirmed-payments/README.md).

The codecs now check a reference as ASCII and not as UTF-8, read legs without a `Vec`, and read fixed-width numbers eight bytes at a time. A step's check value uses the ledger's own encoder.
These four were not measured apart.

## What is left

- Every replica runs a step through `Checksum` several times, and the ID alone takes 16 dependent multiplications. The dedup window's check value is not stored, so it could use words.
- Steps travel and are logged as postcard, and a receipt clones them first. Plain transfers have packed rows.
- A feed has one page of 1,000 in flight, and each page waits in execution's queue several times. The largest feed needs larger pages, or several at once.
- Each partition sends all that it has left if that fits in a page. So a feed that is a few thousand items behind reads up to six pages to keep one.
