# 210 One gate at the gateway refuses every call that needs later rules

**Status:** Current. The options that lost were argued, and not built.

## The problem

Before `meridian upgrade`, a new call must get `not_enabled` and use nothing up. The ledger cannot be left to refuse. It leaves a step undecided for ever, and stores
its refusal of a withdrawal under that operation's ID. After the switch has been answered, no node may refuse.

| Option | Verdict |
|---|---|
| Each replica's answer says `not_enabled`, as it did for a step's lookup | Eleven kinds of call would each need that, and a barrier for a replica that is behind |
| The API reads its own node's rules | A node that is behind refuses after the switch, and one that holds no replica knows nothing |
| Ask before every such call | One more hop for every step, for ever |
| **Ask after a barrier, and remember a yes** | Chosen |

`Call::first_rules` says what a call needs. Until the gateway has been shown those rules, it wraps the task, and reads the admin partition's rules after a barrier.
Rules only rise, so a yes is kept. Only the calls that reach a process before its first yes pay a round, and a plain transfer pays one comparison.

A recovery or a restore can lose the switch, but both stop the process. The ledger still has its own refusals, for an entry that outlives a switch that was cut off.

## What it costs

The gate refuses a chain whole. In an ordered batch before the switch, a plain transfer next to a payment of the same account gets `not_enabled` too.
