# 1140. A standby follows the stable archive, and checks it

**Status:** accepted.

A standby in a far region takes a small cut five times a second, fetches the archive's new records, and recomputes the accounts from them. It is a backup that never ends and is always ready to restore.
It never votes, so the commit path does not know of it. [The manual](../../docs/standby.md) says how to use it.

## Options

| Option | For | Against |
|---|---|---|
| A third voting site | It loses nothing | Every commit would wait for 40 ms, and the target is 20 |
| Learners that follow the logs | The least lag | They would execute epochs that are not stable, so a promotion would need a recovery's cut. The leaders would keep log for them, and a bug in execution would repeat there |
| **Backup cuts, and the archive between them** | It reuses the rebuild and the restore. It holds only what was answered, and checks it by a second computation | About 300 ms more lag |

A prototype of the third had a median lag of 0.53 s at 9,000 transfers a second. With 200,000 open holds its cuts were 20 MB, and its lag 1.5 s. Without holds they were 0.4 to 0.8 MB, most of it skip links.

## The details
- **A cut of its own.** A partition keeps one backup cut, so a standby's would have displaced a backup's five times a second. `Command::StandbyCut` changes no state. Each node keeps the last 64 parts in memory.
- **Cuts leave out the open holds and the skip links.** `Mirror` derives the holds from the decisions that begin and end them, and compares their number and sum with the cut's. A promoted ledger begins new runs of skip links.
- **Each machine follows alone.** Fetching once and passing it on would save two thirds of the traffic or more. It would also need a protocol, a leader and open ports in the far region. Alone, any one sound machine is enough.
- **The standby calls, and listens on no port.** Nodes learn its position from its reports, and give it the policy in the answers. Whoever takes over the ledger's region cannot send it an order.
- **A failed check is made three times, with replicas of both sites,** so one replica's bad disk stops nothing. After that the machine stores its reason, since the evidence may not outlast a restart.
- **A restart reads the archive from the last images,** which are written whenever that would take longer than writing them. They are only a shortcut, and a damaged one is ignored.
- **It keeps the whole history on its disk.** The ledger's object stores may be in the lost region.

## Cost
Without a standby, each epoch tests one empty vector. With one, a node's executor copies a partition's state, without accounts, holds and window, up to 20 times a second for each node that is asked.
`lab up --standby` is off by default, because its three processes take processor time from the nodes. Use it to try or test a standby.
