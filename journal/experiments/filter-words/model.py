"""Counts the reads that a new random ID needs as a ledger ages, for two ways of keeping filters in memory.

It follows the merge policy of index/plan.rs in one of six partitions, and its pace for old runs.
"""

import math
from collections.abc import Callable

FLUSH_IDS, IDS_A_DAY = 80_000, 40_000 * 86_400 / 6
GIB = 2**30 / 6
# The share of new IDs that pass the first words of a block, whose number of IDs has a Poisson distribution.
PASSING = [
    sum(math.exp(-32) * 32**ids / math.factorial(ids) * (1 - (63 / 64) ** ids) ** words for ids in range(120))
    for words in range(9)
]


def whole_filters(runs: list[float], memory: float) -> float:
    reads = 0.0
    for ids in reversed(runs):
        memory -= 2 * ids
        reads += (memory < 0) + PASSING[8]
    return reads


def words(runs: list[float], memory: float) -> float:
    kept = [0.0] * len(runs)
    for _, run in sorted((ids / 0.4**word, run) for run, ids in enumerate(runs) for word in range(8)):
        share = max(0.0, min(1.0, memory / (runs[run] / 4)))
        memory -= runs[run] / 4
        kept[run] += share
    passing = (PASSING[int(it)] * (1 - it % 1) + PASSING[math.ceil(it)] * (it % 1) for it in kept)
    return sum(passing) + PASSING[8] * sum(it < 8 for it in kept)


def age(memory: float, old_from: float, ratio: int, reads: Callable[[list[float], float], float]) -> str:
    """For each age, the mean and most reads in its last quarter, the runs, and the writes of an ID."""
    size, written = float(FLUSH_IDS), 1
    while size < old_from:
        size, written = size * 4, written + 1
    young = [FLUSH_IDS * 4.0**level for level in range(written - 1)]
    # The young levels have one and a half runs each on average.
    young = [ids for ids in reversed(young) for _ in range(2)][1:][: round(1.5 * len(young))]
    old: list[float] = []
    # For each merge under way: the place of its first input, and the number of IDs at which it will end.
    merges: dict[int, float] = {}
    text, merged, ids = "", 0.0, 0.0
    for days in (1, 7, 30, 365):
        samples = []
        while ids < days * IDS_A_DAY:
            ids += size
            old.append(size)
            for place in sorted((it for it, end in merges.items() if end <= ids), reverse=True):
                old[place : place + 2] = [old[place] + old[place + 1]]
                merged += old[place]
                merges = {it - (it > place): end for it, end in merges.items() if it != place}
            for place in reversed(range(len(old) - 1)):
                is_free = not merges.keys() & {place - 1, place, place + 1}
                if is_free and old[place] <= ratio * old[place + 1]:
                    merges[place] = ids + (old[place] + old[place + 1]) / (4 * ratio)
            if ids > 0.75 * days * IDS_A_DAY:
                samples.append(reads(old + young, memory))
        samples = samples or [reads(old + young, memory)]
        times = written + merged / ids
        text += f" | {sum(samples) / len(samples):.2f} {max(samples):.2f} r{len(old + young)} w{times:.0f}"
    return text


for gib in (0.5, 2, 5.6, 30):
    memory = gib * GIB
    print(f"{gib:4} GiB, whole filters          ", age(memory, memory / 16, 8, whole_filters))
    print(f"{gib:4} GiB, words                  ", age(memory, memory / 16, 8, words))
    print(f"{gib:4} GiB, words, old as with 0.5 ", age(memory, 0.5 * GIB / 16, 8, words))
    print(f"{gib:4} GiB, words, ratio 16        ", age(memory, memory / 16, 16, words))
    print(f"{gib:4} GiB, words, ratio 4         ", age(memory, memory / 16, 4, words))
