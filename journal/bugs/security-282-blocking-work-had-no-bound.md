# security-282: A caller could fill the pool of threads, and block its own revocation

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

**How it showed.** A `backup` key asked each node for 520 snapshots, and read none. `certs revoke` then got no answer from any node. A member with a limit of 10 reads a second
got 30,000 answers a second from `/metrics`, and the node, at 551 threads, refused nearly all of another member's transfers.

**Cause.** Each such request took one of Tokio's 512 blocking threads, which also save the policy. `/metrics` dropped the refusal of its rate limit, and `/openapi.json` and reflection never asked.

**Fix.** Blocking work needs a turn in a `Lane`, and keeps it although its request is cancelled. Each operator's certificate has its own lanes, and the members share one thread for metrics.
Clippy bans `spawn_blocking` in the rest of the crate. The three routes count against a member's reads.

**Tests.** `a_backup_key_that_reads_none_of_its_snapshots_can_be_revoked`, `a_members_limit_on_reads_covers_the_metrics_and_the_description_of_the_api` and `work_keeps_its_turn_although_its_request_is_cancelled`.

**Cost.** One certificate reads four snapshots at a time from a node.
