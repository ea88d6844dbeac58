# 1001. Old rules only replay, behind one gate in the leaders

**Status:** In use.

A ledger with rules before 9 executes what its logs hold, and then logs the switch by itself. No leader logs a command before that.
So the gateway, the API and the commands know one version of the rules, and `not_enabled` is gone.

## The problem
A ledger kept its old rules until an operator ran `meridian upgrade`, and a restore took the switch back. Four known wrong answers needed such a ledger:
[ledger-90](../bugs/ledger-90-a-funding-was-a-conflict-and-took-effect.md), the early holds of [ledger-703](../bugs/ledger-703-a-slow-report-confirms-wrong-clocks.md), and two in replication.
A model's review counted 79 lines outside `ledger` that tested or carried the version.

## Options
| Option | Verdict |
|---|---|
| `migrate` refuses rules below 8 | An old ledger would need an old program first, and so would an old backup |
| `migrate` and `restore` write the switch | A stopped node cannot know which of its entries committed, and a recovery can lose the switch again |
| The gateway holds calls until it knows of rules 9 | It needs the rules from some replica, and misses what no gateway logs: expiries, which were one of the bugs, and backup cuts |
| **The leaders hold commands until their replica has executed the switch** | Chosen. It is one condition where commands are admitted, and needs no message |

A fresh read waits too, since its barrier is a command. A stored decision may be repeated before the switch, which is right under any rules.

## Details that mattered
- **The leader logs the switch only once it has executed its whole log.** We first meant to repeat it in every entry. But a leader that replays from an empty disk also sees rules 1, and a repeated `BeginWithTwoPerson` would turn that rule on again.
  For the same reason waiting commands start no epoch meanwhile, or the leader might never catch up.
- **Entries that an old log had not executed.** Partition 0's all precede the switch, so each funding without a reservation is in the audit log before any barrier is logged. The gateway's second way to fund could therefore go.
  Another log's may follow the switch. Nobody was answered from those, and a switch under load has always had such entries.
- **The audit entry** names the operator `meridian`. A name that no certificate can have would have needed a new stored type.
- **The switch is to the oldest served rules, and not the newest.** A later release must wait for `meridian upgrade`, since its peers may not know its rules.
- A new ledger still logs nothing until its first call, which now waits for one more epoch.

## Tests
Under the feature `simulation`, a node can serve under earlier rules, and so make an earlier release's logs. One random run in seven opens its accounts so, and is then killed and upgraded.
The scripts in `upgrades.rs` interrupt the switch and lose it in a recovery. The scripts of payments had run under rules 3, and now run under 9. Two make their holds before an upgrade, since only those reserve no room.

Without the gate, an operator's transfer was missing from the audit log, and a funding that took effect got `conflict` in some of six seeds. Without the switch too, a hold ended 625 ms early.
The API's fake node had claimed rules 1, so its tests never saw a chain with several accounts. It now ends each chain at the second account, as a node may.
