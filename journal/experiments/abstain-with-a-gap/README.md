# A replica that abstains until its gap has closed

`abstain.patch` keeps the backfill, which copies the ID index instead of building it. A replica with a gap takes no entries, acknowledges nothing and votes for nobody.

It passed the simulator's scripts and 300 random runs. On real processes a wiped node never joined: a gap can end exactly at the checkpoint, and the backfill compares histories by the records that the log adds after it.
By reading, a returning site could also wait for ever, because its fallbacks keep a gap over the object stores open until the site has caught up.
[replication-2423](../../bugs/replication-2423-an-emptied-node-voted-without-the-old-history.md) has the fix that we chose.
