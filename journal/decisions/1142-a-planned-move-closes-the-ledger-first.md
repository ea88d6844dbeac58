# 1142. A planned move closes the ledger in its policy, and then takes a last cut

**Status:** accepted.

`standby promote --planned` loses nothing, because no node of the old ledger answers after the cut that the standby takes. The closure is part of the policy, so it is durable, spreads by itself and is audited.
It can be undone until the standby is prepared, and is made final before the standby is converted.

## Options

| Option | What came of it |
|---|---|
| Log a command that closes the ledger | It would need only a quorum. But it is a new rule of execution and new stored state, which the cut would carry into the new ledger, and reopening needs another |
| Stop the old nodes, and recover from their disks | It needs a shell on both regions, and has no way back once they are sealed |
| Tell the nodes that they are superseded | They then drop their links, and can make no cut. A command that was killed just then could not be repeated without a loss |
| **Withhold the answers, and let the logs go on** | Chosen. Execution does not change, and a repeat simply takes a new cut. It needs every data node |

## Why nothing is lost
The closure has a *turn*, which is odd while the ledger is closed and only grows. Every data node confirms the turn, the command asks for a cut, and every node confirms the same turn with the final closure.
A node reads the closure after it has taken a turn's inputs, so any answer that it gives is of an epoch that began before it confirmed. That epoch is before the cut.
If someone reopened the ledger in between, a node shows a later turn, and the command takes a new cut on its next run. What the old logs decide after the cut was told to nobody, and its senders resend it.

## The details
- **Closing takes the role `cluster`,** and not the standby's own certificate. Otherwise any far machine could stop the ledger.
- **A final closure cannot be undone,** since the far nodes may be serving. If the far region is lost at that very moment, `meridian recover` makes a new ledger of the old machines.
- **The way back is the same command.** A standby takes over the archives of the ledger that its own continues without a loss. It fetches their last 16 MB again, which may differ, and checks all of it against a cut.

`--planned` is off by default, because it needs the old ledger. Use it whenever that runs. It gains the lag's worth of answers, and spares the members the steps after a loss.
