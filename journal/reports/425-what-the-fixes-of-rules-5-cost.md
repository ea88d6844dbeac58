# 425 What the fixes of rules 5 cost, and a trace of memory

**Status:** Current.

At 40,000 transfers a second, the fixes cost about 4% more CPU and no latency that these runs can show. No drill had a violation. `rejoin` and `overload` missed limits of time.

## The benchmark
`testing/measure.sh meridian bench --seconds 30`, with 30 million accounts on a 32-core EPYC that ran nothing else. The runs alternated. The disk was noisy in five of the six.

| | `45a28ac3` | `5cc1a784` |
|---|---|---|
| p50, ms | 5.86, 6.06, 6.07 | 5.75, 5.74, 5.55 |
| p99, ms | 11.8, 18.8, 17.9 | 15.3, 20.9, 7.1 |
| CPU for a transfer, µs | 177, 163, 161 | 170, 173, 168 |
| Opening the accounts, s | 26.1 (cold), 15.1, 15.3 | 17.7, 17.6, 17.1 |

[Decision 410](../decisions/410-two-machines-vouch-for-a-message.md) has the cost for twelve machines.

## Drills at full size
Each ran once on each commit, with `--seconds 30` except for `rejoin`.

| Drill | `0252ac8d` | `d3aff105` |
|---|---|---|
| `site-loss` | 40 ms without service | 44 ms |
| `link-cut` | 159 ms | 159 ms |
| `retry-storm` | p99 of 7.2 ms | 7.8 ms |
| `recover` | Service 18 s after the command | 17 s |
| `overload` | 282,000 of 500,000 a second, with no election. **Missed:** the refusals' p99 was 511 ms | Not run |
| `rejoin` | **Missed:** 66 s to catch up, 66 GB of disk, and a p99 of 156 ms in the worst second. The bare disk's p99.9 was 122 ms | Not run |

`rejoin` was not run on `45a28ac3` on the same machine, so we do not know whether its misses are a cost of the fixes.

## Memory
One lab of `72b319b8` took 1,500 transfers a second for 114 minutes, on a very busy machine. The load opened 40,000 accounts every ten minutes.
Site B ran with `MIMALLOC_PURGE_DELAY=0 MIMALLOC_ALLOW_THP=0`, so that its figures are close to what is live. These are anonymous resident MB.

| Minute | 10 | 30 | 50 | 70 | 90 | 110 |
|---|---|---|---|---|---|---|
| a2, as shipped | 402 | 572 | 635 | 655 | 712 | 713 |
| b2 | 280 | 330 | 356 | 360 | 412 | 400 |

Most of the early growth is memory that the allocator keeps. After the first hour a2 grew by about 1.3 MB a minute, and b2 by about 1. ID filters and new accounts explain part of that.
No heap profile was taken, so a slow leak is not ruled out. No load had a violation, but the six with `--confirmed` could not read or follow the feeds in time. Two loads shared those feeds.

## Tests that fail on a starved machine
Beside other work, at a load of 400 on 32 cores, these failed once each. None had a violation, and none was changed.

| Test | What happened |
|---|---|
| `a_time_ordered_id_that_has_left_the_disks_is_not_decided_again` | No node answered within 10 s |
| `a_wiped_object_store_is_refilled_and_transfers_need_none` | The status never showed uploads going on |
| `holds_that_expire_at_one_instant_are_all_released` | The holds were never open together |
| `a_restored_ledger_finishes_the_admin_operations_that_were_under_way_at_its_cut` | No cut met its situation in time |
| `nothing_is_used_up_before_the_switch_and_an_earlier_releases_transfer_is_returned_after_it` | A first block was reported as a replay |
| `acts_while_the_ledger_cannot_commit_are_recorded_later_although_their_node_is_lost` | The ledger still committed, probably because a learner took a vote between the kills |
| `an_old_cluster_file_gets_the_verdict_on_the_present_disaster` | Site A was evicted, so site B got the grant |

The first two drills offer 40,000 transfers a second until they end. On one shared core, `long-history` answered 4,000 to 18,000 a second, and had not ended after 170 s. So the likely cause is an overload that never ends, in which their own calls wait.
