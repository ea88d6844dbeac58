# operations-3: `recover` gave up a site that came back while the command waited at its prompt

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A's power returned while the operator was being asked. The command went on, and both ledgers then paid the same 1,000.

## Cause
The command asked the lost machines only before the prompt.

## Fix
It repeats its checks after the answer, and asks the lost machines once more between the seal and the new ID. If one answers then, running the command again
without it in `--lost` loses nothing. A site that returns still later is stopped by the fix of operations-2.

## Tests
- `a_site_that_returns_while_the_operator_is_asked_is_not_given_up`. Without the first check, the survivors were sealed.
- `a_site_that_returns_while_the_survivors_are_sealed_can_still_be_kept`. Without the second, the site was given up.

The reproduction now ends in "is serving, so there is nothing to recover".

## Cost
A recovery at the prompt takes at least 2 s longer. If the second check fires, the survivors stay sealed until the command is run again.

## Review
A second model read both checks, with `--yes` and in a resumed run, and found nothing.
