# 63 Tracing the remaining latency stalls

**Status:** A report. [65](../decisions/65-avoid-the-disk-interrupt-core.md) then found one more cause.

- The stalls that we caught together with the bare probe were the host's. On one machine, all cores stopped for 20 to 30 ms every 120 s.
- The stalls of 240 to 400 ms did not recur in 19 traced runs, and we found no sign of a lost message.
- A node now logs when its event loop has stalled for 100 ms.

## The problem
[62](62-drills-after-the-operator-tools.md) left two kinds unexplained: 50 to 90 ms with the bare probe stalled too, and 240 to 400 ms with a calm one.
We guessed that the first was the disk, perhaps our own discards, and that the second was a lost message. That would have been a bug.

## How we looked
A scratch build printed every engine turn, wait, replay, sync, append and lookup that took over 12 ms, with the CPU time that it got, and every
resend. Beside it we traced each request to the disk, and read the time that the host withheld. We then listed what lay around each slow second.

## Those of the first kind that we caught were the host's
Three runs of 60 s had one slow second in two of them. **The two began 120.000 s apart,** in different runs. We predicted the next to the
millisecond, started a run so as to meet it, and sampled every core a thousand times a second.

For 20 to 30 ms, twice, all 32 cores missed samples: idle ones too, and those of other programs. The samples that came were at instructions
that leave the virtual machine, such as setting a timer, waking another core, or ringing the disk. A sync does several of those, and took 30 ms.
With no cluster running, 31 and 25 cores missed samples at two later beats of the same clock, and at most two did in any 40 ms outside them.

So on this machine **every run of 120 s meets one such stall.** A thousandth of 120 s is 120 ms, so whether p99.9 is under 20 ms depends
on how long that one lasts. It is not the only cause: of the slow seconds in 62, just one seems to fall on this beat.

On a second machine, with no such beat that we saw, the two slowest seconds of each of 12 runs of 20 s had these beside them:

| | Runs |
|---|---|
| The host withheld 290 to 730 ms of core time within a tenth of a second | 4 |
| The disk took 37 ms over single requests of 4 and 12 KB | 1 |
| Nothing to speak of, with 140 accounts near their limits. p99 was 20 to 48 ms | 4 |
| No second over 23 ms, or none at all | 3 |

We put the third row down to debits that [must wait](../decisions/05-claim-and-reserve-in-parallel.md) for others to be released. It also fits what we found next,
in [65](../decisions/65-avoid-the-disk-interrupt-core.md), and we have not told the two apart.

**Wrong guesses.** The slowest of 2,900 discards took 5 ms. And a first bare probe, of ten threads that touched memory and synced, saw nothing at
two beats. It seldom left the virtual machine, which we take to be why. Had we trusted it, we would have blamed our own code.

## The second kind did not come again
In those 12 runs and 7 more, traced, no transfer took over 83 ms, so none waited for a resend. Most followed an overload, as the two bad ones had.
Nor is TCP a likely cause: of its 19,054 timeouts in nine hours, 19,047 were of connection attempts. So there is no sign of a lost message.
[65](../decisions/65-avoid-the-disk-interrupt-core.md) then found a cause of shorter stalls with a calm probe. It may be theirs too, but that is not shown.

A node now logs when its engine has had no turn for 100 ms. The next such stall will show whether one node stood still, or all, or none.

## What could be done
All six nodes share this host, so no design of ours hides its stalls. On separate machines a follower's stall costs nothing while three of four
voters answer. A leader's costs its length, up to the 180 ms after which it is replaced.
