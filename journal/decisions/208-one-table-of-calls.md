# 208 One table says who may make each call, and what it weighs

**Status:** Current.

## The problem

Operators' rights were checked separately in the handlers, in admission control, in the gateway and in the node. A new route was open to members
unless its handler remembered to check. Payments were about to add a dozen routes, and roles would have had to be added in each place.

| Option | Verdict |
|---|---|
| One check before every handler | It changes answers: a member's malformed request for an operator's call gets 400, not 403 |
| **One table, asked when a call is admitted, and by a guard for the routes that make no call** | Chosen. No answer changes |
| Generate `proto/openapi.json` from the table | Done later, in [315](315-openapi-is-generated.md) |

`service/src/operations.rs` gives each operation a permission and a weight, and `Caller::may` alone decides. `api/src/http/routes.rs` names each
route's operation. `refusal` there keeps two oddities: the console's own message, and a 400 for a member's malformed range of backup records.

## The evidence

`api/tests/api/permissions.rs` sends every route and gRPC call as an operator and as a member, to a node that is in touch and to one that is not. Its
record was made on the old code, and the table left it unchanged. A table with three wrong rows failed both that test and the test of weights.

A model that had not written the table reviewed it. It found no route whose rights had changed. Two faults in the rows of payments were mended: their steps
counted as reads, so they escaped a member's limit on transfers, and an operator's steps were not logged. Whether a call is logged now follows from
its permission.

## What remains

- `Inspect`, `BackUp`, `RunCluster` and `RunTreasury` are meant for roles. While every operator holds all four, no test can tell whether a row has the right one.
- The console's local proxy keeps its own list of the reads that it forwards.
