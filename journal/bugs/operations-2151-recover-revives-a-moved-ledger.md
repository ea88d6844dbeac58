# operations-2151: A recovery revives a ledger that has moved

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

## How it showed
After a planned move, `meridian recover --yes` with the old cluster file said that nothing could be lost, and started a ledger with a greater ID. The same 100 was spent in both. After an unplanned promotion the verdict was the same.

## Cause
The recovery read only the standby's ID from the survivors' policy, and not the final closure. It asked about the standby only if its plan had a risk.

## Fix
A folder reports a final closure, and the plan is then refused without `--announce-loss`. No survivor can know of an unplanned promotion, so every recovery of a ledger with a standby needs `--standby` or `--without-standby`.

## Test
`moved_ledger::a_ledger_that_has_moved_is_recovered_only_with_a_loss_announced` and `a_recovery_that_seems_to_lose_nothing_needs_a_word_on_the_standby`.

## Cost
A script that recovers a ledger with a standby must give one of those two options.
