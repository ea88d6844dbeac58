# One table of calls and routes

**Not in the product.** It changes how permissions are checked, and has had no review. To apply it:

    git am journal/experiments/table-of-calls/*.patch

Operators' rights are checked separately in the handlers, in admission control, in the gateway and in the node. A new
route is open to members unless its handler remembers to check, and roles would have to be added in each place.

- **Patch 1 has only tests.** It sends 128 requests as an operator and as a member, to a node that is in touch and to
  one that is not, and compares the answers with a record made on the old code. They cover every route (well formed,
  malformed, and with a wrong method) and every gRPC call (alone and on a stream). The API and TLS are real, and the
  ledger is a fake. Other tests measure each call's weight, and try the gateway's own check.
- **Patch 2 is the table.** `service/src/operations.rs` gives each operation a permission and a weight, and
  `Caller::may` alone decides. `api/src/http/routes.rs` names each route's operation, and has the one guard. It replaces
  the test `every_route_is_in_the_document` with two that also compare methods, and forbid routes outside the table.

## What passes

On top of `06f3d129`. The patches apply to later commits, but no test run has finished on those.

- Patch 1's tests, before and after patch 2, with the record unchanged.
- After patch 2: the API's 77 tests, the node's 43 unit tests, Clippy on `api`, `node` and `service`, and eight process
  tests on real clusters (OpenAPI, backups, revocations, upgrade and verification).
- A table with three wrong rows failed both the test of answers and the test of weights. The rows were not tried singly.

## Why there is not one check before every handler

It would change answers. A member's malformed request for an operator's call gets 400, not 403, so a route that makes
a call is checked when the call is admitted. `refusal` in `routes.rs` keeps two more oddities: the console's own
message, and a 400 for a member's malformed range of backup records.

## What remains

- A review, starting with `Operation::spec`, `guard` and `policy::confirm`. Then the whole of CI: the simulator, the
  plants and the other process tests were not run. No new test reaches the node's own check of `ChangeMachines`.
- **Roles.** `Inspect`, `BackUp`, `RunCluster` and `RunTreasury` are meant for the roles viewer, backup, cluster and
  treasury. Every operator holds all four, so no test can tell whether a row has the right one. `Caller::Operator` must
  carry its roles, and `may` must then deny `Pay` to a viewer and to a backup job. A backup also needs `Inspect`.
- **Payments** have rows, with the behaviour that they had, but no routes. Two things need mending before they get
  routes. A payment's steps count against the caller's reads, so they escape its limit on transfers. `Call::transfers`
  is empty for them, so the node would not log who sent an operator's payment.
- The console's local proxy keeps its own list of the reads that it forwards.
- **Generating `proto/openapi.json` was not begun.** Deriving schemas is not enough: requests are parsed from raw
  fields, and many answers are built with `json!`, so those need types first.
