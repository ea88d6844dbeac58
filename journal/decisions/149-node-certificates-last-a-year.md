# 149 Nodes' certificates last a year, and nodes report the certificates that they see

**Status:** Current.

## The problem
Clients check no revocations, so a stolen node's key could deceive a member for five years. And no command knew which certificates were in use, so a restore left some unlisted, and a rotation cut a bank off.

## The lifetime
We chose by reasoning.

| | For | Against |
|---|---|---|
| Clients fetch the revocations | Ends the exposure early | Whoever can pose as a node can withhold them. curl and generated clients would not ask |
| 90 days | A twentieth of the exposure | The offline key leaves its vault at least four times a year, and a missed date stops the ledger |
| **365 days** | A fifth of the exposure, and one rotation a year | Still up to a year |

The ticket comes 60 days ahead. A page at 14 days and a line in `meridian status` are added, since the date comes five times as often. Callers' certificates keep five years, because the nodes enforce their revocation.

## What the nodes report
`GET /v1/certificates` lists the callers' certificates since the node started, with their open connections. It is kept in memory. A backup saves the list, with the admin host's own and the previous backup's. Revoking needs no list, so a gap in it costs only a line of `certs list`.

Refusing the end of a rotation only for an open connection would miss a bank that connects for each call. Allowing it once the new certificate has been seen would miss a bank with two servers. So both are required. A node that does not answer is not waited for, or no rotation could end while a machine is down.
