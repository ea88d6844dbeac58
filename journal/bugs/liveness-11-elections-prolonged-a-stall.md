# liveness-11: After every disk had stalled for over a second, split votes prolonged the outage

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
We stalled all disks at once in the simulator, for 300 ms to 2 s. After a stall of under a second, no transfer took much over 50 ms. After a longer one, the first took
up to 550 ms more, and up to 910 ms after four stalls in a row. No run came near the outages of 3.8 and 5.7 s that two drills have shown on a shared disk, which remain unexplained.

## Cause
Every disk counted as hung. When they resumed, each replica saw only itself as able to lead, so they all campaigned and split the vote. The backoff that followed
grows with the average fsync time, which the stall had raised by a sixteenth of its length.

## Fix
A replica that could not commit while a disk was hung waits three heartbeats before it campaigns. One stall that is over counts as at most 250 ms in the average.

The needless grant that such a stall could cause is [liveness-13](liveness-13-a-shared-stall-caused-a-grant.md).

## Tests
`stall_of_every_disk_is_no_longer_for_the_members` requires an answer within 400 ms of each of four stalls. It failed in 4 of 18 runs without the fix. A simulated fsync now reports the time for which it hung.

## Cost
An election that follows a hung disk may begin 30 ms later. The reported fsync time understates a single stall once it is over.

## Review
A second model stalled the disks a few milliseconds apart, and found the needless grant in most runs. The script passed 12 of 12 runs after that fix too. The change to the simulated fsync was read, and is right.
