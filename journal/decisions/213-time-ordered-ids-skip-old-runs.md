# 213 Time-ordered IDs skip old runs

## The problem
After two hours at full load the Bloom filters outgrow their memory, and every new ID costs one read for each old run. A scale model with a cold cache and 3,000 IOPS answered 7 transfers a second, of 40,000.

## Options
| Option | Why not, or why |
|---|---|
| Store each run's newest stamp | One ID from the far future spoils the run for ever, and so does one in 16 of all IDs that are 128 random bits |
| Ignore stamps from the future when choosing that bound | Such an ID could then be called new once its time had come, and settle twice |
| A bitmap of the seconds that a run has stamps in | One ID for each second of next month spoils it, at little cost to the sender |
| A second chain of runs for IDs from the future | Its filters grow without bound too, and then every lookup reads them |
| **A bound from the clock, and a list of the IDs beyond it, sorted by stamp** | All lookups of the present fall on one short stretch of that list, which stays in memory |

The list is only a shortcut. Every ID is in the run's entries and its filter as before, so whatever the list cannot rule out takes the old path. A merge takes the greatest of its inputs' bounds, and drops the listed IDs below it.

## Costs and limits
- An early ID takes 16 more bytes, until a merge overtakes its stamp.
- A member must put 262,144 IDs into one minute of one partition's run to make that minute cost what random IDs do.
- A node whose clock was far ahead writes a bound that is useless until that time. So is that of a run of an earlier release. Merges inherit both. Deleting that node's index rebuilds it.
- Raising the runs' version would have given old runs a bound, but only by rebuilding every index during the upgrade's stop, at 2.8 s for a million IDs.

## Measured
In the store's test, with no filter in memory and half of 140,000 IDs stamped in the future, none of 200,000 new IDs needed a read. The scale model on a whole cluster has not been run with it.
