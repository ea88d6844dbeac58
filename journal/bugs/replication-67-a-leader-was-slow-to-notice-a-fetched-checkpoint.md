# replication-67: A leader was slow to notice that a follower had fetched a checkpoint

**Status:** Fixed. It cost time, and no answer was wrong.

**Found by:** The script `later_recoveries_keep_the_first_cut`, with seed 0 and production roles.

## How it showed
After a recovery, one of the two machines left was empty, so nothing could commit until it had copied three checkpoints. Service resumed after 1,514 ms, and the script allows 1,500.
Restart recovery took 1,144 ms, the election 70, and the copies 250. Nothing happened for most of the last 50.

## Cause
A follower that needs a checkpoint rejects the leader's probe, which is then repeated only every 40 to 50 ms. The end of the copy did not hasten the next one.

## Fix
The leader probes as soon as that follower's heartbeat reports a newer checkpoint. We left the witness's wait of one second alone, because it gives the other site time to show that the disks are old.

## Tests
The script is unchanged. It has little slack: three simulated copies can take 80 ms each, and these took 79 on average.
