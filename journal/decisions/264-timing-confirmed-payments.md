# 264 A post is sent when its hold is answered

**Status:** Superseded by [1200](1200-payees-that-take-their-time.md).

## The problem

The load is open loop, but a post can only follow its hold, and comes from another bank's client.

| Option | Verdict |
|---|---|
| Schedule the post a fixed time after the hold | Not built. In an outage it would come too early, and a declined hold would get one too |
| Post when the feed shows the hold | Not built. Feeds are polled every 20 ms, so posts would come in bursts, and a slow feed would lighten the load |
| **Hand the post to the payee's worker when the hold is answered** | Chosen. It is also the hardest case, since the payee's node may lack the hold |

The feed is timed from the sending of the hold, and not from its answer. The first run hung: the readers searched the endless workload for a plain transfer to look up.

## Runs

One run each, on a quiet 32-core AMD EPYC, with 30 million accounts and 40,000 a second. All 140 feeds were followed. No run broke a promise.

| Run | Result |
|---|---|
| `bench --confirmed --seconds 30` | **Missed.** Hold: p50 15.7, p99 163 ms. Post and void: 18 and 258 ms. Feed: 132 ms and 24 s. 329 µs for a payment, and 333 Mbit/s on the link |
| `drill site-loss --confirmed --seconds 15` | **Missed.** The rate was carried, but the worst second alone had a p99 of 137 ms. The longest gap, 254 ms, came as the site returned |
| `drill mass-expiry --seconds 10` | **Met.** A million holds were released in 22.5 s, with p99 under 20 ms in every second. While they were being granted, at 40,000 a second on top of the transfers, the worst second had 186 ms |

The contract benchmark without and with payments, in three pairs of 10 s on 2 million accounts:

| | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| `52faf3d6` | 7.71 to 7.75 | 10.8 to 10.9 | 275.8, 279.4, 280.8 |
| `83b345a8`, which switched them on | 7.67 to 7.74 | 10.7 to 11.0 | 281.2, 281.3, 282.5 |

The medians differ by 0.7% in CPU. `52faf3d6` already had the ledger's code for payments, switched off. [154](154-two-lanes-for-requests.md) counts what that costs.

## Leads for the miss

[287](287-cheaper-steps-of-payments.md) tried the first.

- A profile at 25,000 a second, on a busy machine, was flat. Copying (6% of all samples) and the codecs of `Payment` led it. Legs are decoded through a `Vec`, an ID byte by byte, and a
  reference is checked as UTF-8 whenever it is encoded.
- A payment puts four items into feeds, and the largest bank has about 30,000 a second. A page holds 1,000, and the next is asked for only afterwards. So that feed falls behind for good once a page takes 33 ms.
- A partition with more than a page left gives only a sixth of one in the first round, and its scan no longer counts as live. A feed that is behind is therefore read more slowly.
- The execution thread encodes every notice of every page again, to advance the cursor's checksum. The scan has read that checksum already.
