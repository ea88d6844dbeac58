# 300 A live feed reads what is stable, and waits for nothing

**Status:** Current for a follower that is behind. [1260](1260-live-feeds-are-pushed.md) replaces the polling. [301](301-a-post-as-fast-as-its-hold.md) has the runs.

## The problem

A hold took 73 ms to 7.9 s to reach its payee's feed ([ledger-73](../bugs/ledger-73-confirmed-payments-miss-their-aims.md)).

A feed shows only stable epochs. So the least lag is one commit for the hold, a confirmation, and one commit for the receipts: about 20 ms at this load, by our estimate.
To that came up to 20 ms for the next poll. And a scan was planned at the replica's newest epoch, so each page waited until that one was stable too, even for a reader that was
seconds behind. One page of 1,000 in every 20 ms or more is about what the largest member needs, so any delay became permanent.

## Options

| Option | Its own effect | Verdict |
|---|---|---|
| **Plan a live feed's scan at the last stable epoch** | A page waits for no commit | Chosen |
| The same for every page | | Not built. `meridian feed` just after a transfer would miss it. The documents allow that, but it would surprise |
| Show epochs that are not stable | Would save about 12 ms | Not built. One corrupt replica could tell a payee of a hold that does not exist |
| Larger pages, or several in flight | | Not built. They raise the rate and leave the wait, and each page needs the last one's cursor |
| Push from the replica | Would save 5 ms on average | Not built. The core would keep state for each subscriber |
| **Poll every 10 ms, for 10 s after a notice** | Takes up to 10 ms off a lag | Chosen. Other feeds cost what they did |
| **Poll at once after a poll that outlasted its interval** | A poll of 11 ms no longer takes 20. Every poll of a lone site is that slow, as its answer waits for the witness | Chosen |
| **Open a segment once for a round of scans** | Naming and opening files took over a sixth of the scanning thread's samples | Chosen |
| **Scans read the batches that wait for the appender** | They passed through its thread, which we calculate makes 110 fsyncs a second at this load | Chosen |

These effects are counted or calculated. Our own machine was too busy to time them apart. With the first, the sixth and the eighth row, the scanning threads took about 7 µs for a payment, where they had
taken 65. Both runs were short of CPU and the earlier one far more, so that overstates the gain.

## How the stable part is found

The replica remembers where each unstable epoch's records end. A member's newest index records may lie beyond the stable end, and so only in memory. Only the oldest such tree can hold a stable
posting, so the plan reads at most one record for each level. A copy of every member's roots at each epoch would have cost as much as there are members.

Such a page claims only the cut-off that had closed by the stable epoch. If the reader has been further, through another replica, the scan waits as a paged one does.

## What is left

A feed that is a few thousand items behind still reads up to six pages to keep one. Confirmations travel on ticks of 10 ms, which delays stability.
