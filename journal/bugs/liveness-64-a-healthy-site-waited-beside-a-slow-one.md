# liveness-64: A healthy site stayed evicted beside a slow one

**Status:** Fixed.

**Found by:** A model that reviewed the judgement of health.

## How it showed

A site that has relapsed stays evicted for up to ten minutes after its repair. If the serving site turned slow meanwhile, it went on serving alone, because a holder cannot be evicted.

## Fix

The wait ends once the holder is too slow and the evicted site is not. That site then votes again, and the slow one can be evicted in turn.

## Tests

The script `evicted_site_need_not_wait_once_the_other_is_slow`.
