# security-5: `certs revoke --node` stopped the ledger without asking

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
The last step of a rotation, with `--superseded` forgotten, shut out two nodes of the only serving site. Service returned only with the offline key.

## Cause
Nothing checked what a revocation would leave.

## Fix
The command, and each node for a direct `POST /v1/policy`, refuse unless every partition would keep a quorum that may commit, or `--force` is given. The command
counts a node that is down as using any certificate that was issued to it, also with `--superseded`.

A first version counted machines instead of each partition's voters, and saw neither a node that was down nor a direct request.

A node knew only the certificates that it had been shown since it started, so a direct request could still revoke that of a node which was down, or one that a peer had
installed since their link was made. A node's serial number now ends in a checksum of its other bits and the node's name, so any node can tell whose it is.
Certificates that were issued earlier have none until they are rotated.

Together with the fix of security-1, the command could at first fail as unable to run, instead of giving its reason, because nodes that are out of touch do not tell
their policies. That made the test below fail now and then. The command now treats them as nodes that do not answer, and the test waits for that state.

## Tests
`a_revocation_that_would_stop_the_ledger_needs_force` failed on the first version, which accepted the direct request. Without the checksum, it got 200 for certificates that nobody had seen. In the reproduction, the command exits with 1 and the ledger serves.

## Cost
Shutting out stolen keys may need `--force`. An amendment has the new field `force`. A node's serial number has 94 random bits, and not 126.

## Review
A second model attacked it on real processes, and found two gaps: [security-25](security-25-revocations-in-a-row-stop-the-ledger.md) and
[security-28](security-28-superseded-shuts-out-a-node-that-is-out-of-touch.md). The check also counts a node that is up but still catching up as able to serve, which was not tried.
