# 2062. A gateway demands its hubs' certificates, on loopback too

**Status:** accepted.

On loopback a gateway served plain HTTP, so every user of its machine could pay in the bank's name (bug 2076). None of these was measured, since the choice does not turn on speed.

| Option | For | Against |
|---|---|---|
| A token in a file | Little to set up | While the gateway is down, another user can take its port, read the token and answer `ACSC` |
| Ask the kernel which user has connected | No change to any hub | The same false answers. A local proxy passes for its own user, and a closed socket for root |
| A Unix socket | The file's mode decides | Many hubs' HTTP clients cannot use one, and it is a second way in to keep right |
| **Mutual TLS, which every other address needed already** | It proves both ends, and adds no code | A bank must make three certificates |

Without `--hub-ca` a gateway now refuses to start, so no bank finds out from a hub that fails later.
`--trust-local-users` gives the old behaviour, on loopback only. It is for a lab, and for a hub that has a machine or a network namespace to itself.
