# 1223 Messages keep their copies of the steps, and what the passes still cost

**Status:** Current. All figures are from [step-cost](../experiments/step-cost/README.md), which has the rejected patches. Builds ran side by side on a Xeon whose other cores were busy.

## Messages as places in a shared entry: no gain

A step is copied into the message for its home, and into one for each leg. We had calculated that sharing it would save 3 µs. That was before [1221](1221-quick-checksums-and-one-debit-rule.md), when each copy was also hashed slowly and its list grew as it went.

| Messages hold | A hold and its post, µs, in three runs |
|---|---|
| **Copies, as now** | 8.45, 8.46, 8.47 |
| Counted references to the entry's steps, so that none is ever copied | 8.60, 8.62, 8.62 |
| Places in one array, into which the entry's steps are copied once | 8.53, 8.55, 8.58 |

We did not find out why. A likely reason is that a step must outlive its epoch either way, so it is written to memory that is not in the cache, and that the passes read a copy in order.
Copies also let a decoded message be the same type as a local one. So they stay.

Packed rows for steps were not built. Decoding an entry is 4% of the passes, which bounds the gain in time.

## A checkpoint made every transfer dearer

While a checkpoint shares a page of accounts, changed rows lie in the page's overlay. That was one sorted list of rows, so a search missed the cache at each step, and nothing prefetched it.
The places now lie apart from the rows, and finding accounts has two more rounds of prefetching: the page's header, and then its overlay.

| A plain transfer, 20 million accounts, µs; one run each | Before | After |
|---|---|---|
| With no image | 2.24 | 2.10 |
| While an image holds every page | 2.86 | 2.61 |

## Prefetching the members' sums: no gain

Waiting for a member's sums and feed is 4 to 5% of the profile. Prefetching them gave 8.73 → 8.67 µs for a payment, and 2.25 → 2.21 for a transfer, which is within the noise.

## What stands between 8 µs and the roofline of 1.6

The roofline assumes a core to itself. Here a plain transfer takes 2.0 µs at 100 an epoch and 1.2 at 1,000, against a roofline of 0.5. No function has over 7% of a payment's time.

| Rough share of a payment | Work | What would lower it |
|---|---|---|
| 19% | Writing the postings, notices and decisions, with their checksums | Another format of records |
| 15% | The tables of holds and of reserved room | Pages without a count of references, as the accounts have |
| 12% | Check values of entries, messages and decisions | Only comparing less often |
| 12% | Allocating, copying and freeing | Fewer messages. An epoch has 108, and one of only 20 transfers takes 100 µs |
| 6% | The windows of recent decisions | A smaller step: it has room for four legs, and most have one |
| 36% | Decoding, placing, finding accounts, and the rules | |

A replica whose receipts have committed decodes them, although its own node's replicas could give it the same messages. So one that is 20 ms behind has more work than one that keeps up. We have not measured how much.
