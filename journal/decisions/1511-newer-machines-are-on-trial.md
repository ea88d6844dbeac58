# 1511 Machines with a newer release are on trial while two older replicas work

**Status:** Current. A newer machine [no longer answers from its own results](../bugs/ledger-2424-a-machine-on-trial-answered-from-its-own-results.md).

- A leader logged a receipt once any other replica agreed. Two upgraded machines with one mistake would agree, and every older machine would halt at that receipt for good.
- While two working replicas of a partition run an older release, nothing is logged or executed on the word of newer machines alone.
- With one release everywhere, no message, timer or decision differs.

## The first design, and what it missed

The first design changed only the newer leader: it counts only older replicas' confirmations, and halts if two contradict it. Reading the code showed two more ways, and both need the *older* release to act.

| Without the rule | Script |
|---|---|
| Two newer machines confirm each other, and a wrong receipt commits | `two_newer_machines_do_not_confirm_each_others_mistake` |
| Four newer machines outvote an older leader, which halts. Only one older replica is then left, so the rule lapses | `four_newer_machines_do_not_outvote_an_older_leader` |
| An older replica of another partition executes a message that two newer machines have sent, and shares their mistake. With twelve machines that is the usual path | `older_machines_execute_no_message_that_only_newer_ones_have_sent` |

When the nodes were not told of the releases, each script failed in that way. With the rule, each passed 8 seeds in both placements.

## The choices

- **An older leader takes anyone's confirmation.** Its receipt is the older release's result whoever agrees. If it needed the other older replica, one corrupt machine of the last two would stop the ledger.
- **Releases are compared by their whole number.** A 9.0.1 can have a mistake too, though it needs no switch.
- **Confirmations are counted when they are used,** and not as they arrive. Otherwise one that a follower took before it knew the releases would count once it leads.
- **A replica works until it has lagged for a second.** "Caught up" alone would lapse during each election, which is just what follows a newer leader's halt. "Alive" alone would make the ledger wait for older machines that have just come back.
- **After any dispute, messages are taken from the older machines.** The usual count of disputes blames the minority, which may be the older ones.

## What it does not do

A newer machine still answers its own clients from its own results until it halts, so the manual drains the first one. A mistake that first shows when fewer than two older replicas work needs a corrected release, or a recovery.
While machines are on trial, a receipt may wait for a replica across the link. That delays feeds, and was not measured on a quiet machine.
