# liveness-14: `recover` could give up a site that was only slow, and out of the operator's reach

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
It was found by reading. Suppose that site A serves alone, its epochs outlast their calls, and the operator reaches only site B and the witness. Members still get decisions by retrying.
`recover --lost a` would go ahead, with its usual warning of a loss. It converts the witness, so site A would stop, and two ledgers would not serve.

## Cause
The command refuses if a survivor says that the ledger serves, or if a lost machine answers the command itself. Since [liveness-10](liveness-10-starved-machines-queue-epochs.md), a slow ledger says `unavailable`.

## Fix
Before it seals anything, the command also refuses if a survivor is in contact with a machine that is named as lost.

## Tests
`a_machine_that_a_survivor_hears_is_not_given_up_although_the_ledger_is_unavailable` tests the new check by itself, and still passes if the command does not make it.
`a_machine_that_only_the_survivors_reach_is_not_given_up` runs the command on real processes, and failed without the check. Its ledger waits for a voter, and is not slow.

## Cost
A machine that still talks to a survivor must be stopped or cut off before it can be given up.

## Review
By reading only, a second model found no case in the runbook that is now refused for ever. The check sees only survivors that run, so stopping them first gets past it:
that is the way out if the lost machine cannot be stopped, but it also leaves a slow site unprotected. We ran that, and docs/recovery.md now says so.
