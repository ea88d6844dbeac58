# liveness-1190: A recovered site with an empty machine resumes just too late

**Status:** Open.

**Found by:** CI, in `later_recoveries_keep_the_first_cut` with seed 3.

**How it showed.** After a recovery that leaves one whole machine, an empty one and the witness, the script allows 1,500 ms until service. It took 1,505 ms.
With the other five seeds, the empty machine had caught up after 1,343 to 1,445 ms. Nothing was lost.

**Cause.** The witness gives both sites a second to connect, even if the recovery has just given one up, and rejoins after 1,139 ms. The election takes 105 ms, and the empty machine then copies three checkpoints in turn.
The script has missed this limit [before](replication-67-a-leader-was-slow-to-notice-a-fetched-checkpoint.md).

**Fix.** None was tried. We had thought that the witness need not wait for a site that the recovery has given up. But it knows a first start only by the commits that it has heard of, and disks that have gone back to just after the recovery look the same.
If the other site has been rebuilt since, [that second](replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md) is its one chance to show the later transfers. That is read from the code, and was not tested. So the wait stays, and a margin must come from the election or the copies.

**Test.** For a while the script was an expected failure, beside a looser twin. After the gateway became a stage of its own, all six seeds met the limit again, so the strict script is back and the twin is gone.
The cause is still there, so the margin is thin.
