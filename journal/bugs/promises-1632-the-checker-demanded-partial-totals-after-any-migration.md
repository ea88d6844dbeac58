# promises-1632: The Go checker demanded partial totals after any migration

**Status:** Fixed in the checker.

## How it showed
`payments-upgrade -older meridian-aa855f65 -seed 1630` broke the rule that a cut-off's totals add up, at cut-off 1. Every figure equalled the checker's own.

## Cause
`judgeStepsInCutoffs` requires `totals_partial` on the first cut-off after a migration. That fits `d1827beb`, which counted no debits and credits. `aa855f65` counts them, so nothing is missing.

## The fix
Add `c.Details.IsPartial &&` to `isPartial`. Only that cut-off may then have the flag, and totals without it must be exact.
With it the same record breaks no rule, and all 39 planted errors are caught. It changes a check, so a second reader must accept it first.
