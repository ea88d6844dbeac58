# 415: A machine's arrival ends one generation, however many hosts make it

## Problem
`machines add` and `replace` issued a certificate, and revoked every other of that name. The cluster answers a repeated request as it does the first, so a second host locked out the machine that the first had set up.
Five bugs had this cause: membership-33, -35 and -37, operations-74 and -80. Each fix had narrowed the gap between a check and the request.

## Options
We chose by reasoning, and built the last.

| Option | Verdict |
|---|---|
| A request ID in the topology. Only its owner issues and revokes | The topology is in logs, checkpoints and handshakes, so each needs a second format. An owner that is lost before it issues leaves nobody to finish |
| Confirm the topology by a linearizable read before revoking | A lone site answers no read without its witness, so it could never issue a new witness's certificate |
| **Make the revocation idempotent** | No format changes, and any host can finish |

## The design
The range ends the name's generation, and the new certificate is of the next. The 40 bits with which a range spares one certificate hold a hash of the ledger's ID and the machine's `since`.
A host that finds a range with that mark uses it again. Two that find none compute the same one.

A command reads the certificates and the ranges first, and only then asks nodes that are in touch who has the name. A later machine's host knows at least those ranges, so its certificate is beyond whatever this command revokes, however late.

## What remains
A machine that arrived under an earlier release or an earlier ledger has no mark. Repeating its `add` while it is down, at a host without its record, still gives it a new certificate in the place of the old, as the output says.
