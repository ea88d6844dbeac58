# 2150. One table says what a ledger that has ended may still do

**Status:** accepted.

## The problem
After a planned move the old nodes keep running, and so do their logs and clocks. Only the gateway asked whether the ledger was closed. Backups, revocations, a new standby and `recover` all went round it, and three of those paths paid the same money twice.

## The rule
A node's `Standing` is `Serving`, `Closing`, `Moved` or `Superseded`. `Standing::allows` has a row for every operation, without a wildcard. The gateway and the guard of the other routes both ask it.

| Option | Why not |
|---|---|
| A check in each handler that was reported | It would have left `verify`, `upgrade` and a new standby, and the next new route |
| Stop the old nodes at the end of the move | The command has no shell there, and an interrupted move needs them for its repeat |
| A route of its own for closures | Release 9's `promote --planned` and `reopen` use `POST /v1/policy`, and must keep working. An amendment names its operations instead |
| Refuse `GET /v1/policy` too | The repeat of a move reads it. The answer names the standing, so a relay can tell that it is no news |
| Name the standby in the closure | Release 9 refuses an unknown field there. A closed ledger's standby cannot change, which says the same |
| A second operator only for the final closure | The ledger would be closed while it waits for that person. And one operator could still stop it with a closure that is not final |

Under the two-person rule, the consent is to one turn. It travels in the policy's existing requests, so it needs no gate.

A superseded node still takes amendments, because a revocation is what undoes false news. If the news stands afterwards, it answers that the ledger has been replaced.

## Limits
If the promoted machines are all emptied and given the standby's old files again, they are the same standby to the old ledger. They could then fill and be promoted a second time, for as long as the old nodes run.
