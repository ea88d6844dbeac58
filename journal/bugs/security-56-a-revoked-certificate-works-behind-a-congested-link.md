# security-56: A revoked certificate still moved money through a node behind a congested link

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
The way into b3 had a queue of 12 s, and the way out had none. `certs revoke --member 1` succeeded. The member then sent two transfers to b3, and both settled. It also read its feed there. That happened in 2 of 2 runs, and not with a clean cut.

## Cause
The command waits 4 s for a node that does not answer, by when that node should have the revocation or have no leader. b3 still had a leader, because its old heartbeats kept arriving. The revocation was behind them in the same queue.

## Fix
That of [operations-86](operations-86-a-congested-link-falsifies-the-time-to-resend-from.md). A node without a timely leader starts no call, and is out of touch. A revocation goes ahead of every message, so it reaches the
leader within one timely round trip, and any node that serves within another.

## Tests
`a_node_behind_a_long_queue_starts_no_call_and_says_why` fails without the fix.

## Cost
As for operations-86.

## Review
A testing model who did not write the fix reran the case on real processes. In 2 of 2 runs the command succeeded, b3 answered `no_quorum`, and nothing settled. With the queue into all of site B, the ledger waited and the command exited with 1, as it should.
The test fails without the fix, and without either half of it.

The testing model then revoked a member and an operator behind a queue of 11 s, and tried transfers, reads, feeds, the policy, the audit, backups and a verification with their keys. On the earlier build, b3 settled both transfers, showed the feed, and let
the operator read and post the policy. With the fix, every request was refused and nothing settled. The queue led into b3, into b3 with a pause of 1.5 s, into a1, and into an evicted site B with such a pause.
With the queue into two nodes of a site that served alone, the command exited with 1.
