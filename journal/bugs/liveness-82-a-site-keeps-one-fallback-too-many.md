# liveness-82: A site that falls behind can keep too many fallbacks

**Status:** Fixed for one gap in the facts. Open if leaders keep changing while the site stays behind. It costs disk, and no record.

**Found by:** The simulator. `site_that_stays_behind_in_one_partition_keeps_few_fallbacks` found five fallbacks on about one seed in twenty, where it allows four. Two planted bugs name that script, so their catches proved less.

**Cause.** No fact covers the epochs between the last that the site has stored and the first in which a leader finds it behind, so every checkpoint of that time kept a fallback.
Those epochs become recoverable as soon as the late entries arrive, and a machine that hears of that deletes its older copies. So no other machine may drop them.

**Fix.** A node begins no checkpoint from 50 ms after the last new fact, until the next comes or a second has passed. A gap's length then no longer sets the number of fallbacks. No copy is dropped that was kept before.

**Test.** `a_site_that_falls_behind_keeps_at_most_four_fallbacks` runs 60 seeds, and was an expected failure.

**Cost.** In a site without the grant, a checkpoint can be a second late.

## What stays open
Each change of leader leaves another gap, and so keeps another fallback until the site has caught up. There is at most one for each checkpoint, which in production follows 40 MB of log.

| A cap could | Why it does not |
|---|---|
| Drop the fallback | The deposed leader may have found that the site kept up, and told only other machines. Transfers that both sites had saved could then be lost |
| Stop checkpoints | The whole log would stay, which takes more disk than the gaps do |
| Let the next leader's finding cover the gap | It would have to know its predecessor's last finding, so findings would have to be logged. That is a new kind of entry, and was not built |

**Test.** `site_that_stays_behind_while_leaders_change_keeps_few_fallbacks`, which is expected to fail.

**An attempt** that needs no new entry [joined the findings across each gap](../experiments/lost-histories/README.md). The script passed. But an epoch could then be recoverable for one machine and given up by another,
so the loss of the serving site could take transfers that both had saved. We keep the disk's cost instead.
