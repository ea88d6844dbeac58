# operations-97: `recover --yes` accepted a loss of any age

**Status:** Fixed.

**Found by:** A model's review of the defaults.

## How it showed
By reading. A script that was written for a recovery without loss would also give up hours of transfers, for example because a volume was not mounted.

## Cause
One option both skipped the question and accepted any verdict.

## Fix
A loss needs `--accept-loss`, which may name the earliest time. It is checked again if the sealed directories show more loss.

## Tests
`yes_accepts_neither_a_loss_nor_lost_machines_that_may_be_running`.

## Cost
Scripts that expect a loss need the new option.
