# 135 The log alone sets the ledger's rules

**Status:** Current.

- Each partition has a version of the rules. Partition 0 logs a switch, and all partitions make it at the end of that epoch.
- An empty partition always has rules 1. A new ledger gets the newest from its first entry.
- The switch needs every machine, and afterwards the handshake refuses a release that does not know the rules.

## The problem
A node replays entries whose receipts an earlier release logged, and halts if its result differs. Nothing in a log said which rules applied, so
no release could change how a transfer is decided.

## How a new ledger gets the newest rules
| Option | Why not |
|---|---|
| An empty partition has the newest rules of its release | A node with an empty disk may replay an old ledger from its first entry. It would do so by the new rules |
| A field in the cluster file | Every copy must agree for ever, also through a recovery and a restore. An older program that saves the file drops the field |
| **Partition 0's leader adds the switch to the first entry of its log** | Chosen. It takes three bytes and no setting. The epochs up to that entry run by rules 1 |

## How the switch is asked for
We first meant to make it an admin operation, with an ID. That would have needed a new kind in the history checker, the wire format and the gateway.
Taking the greater of two versions is idempotent without an ID, so the request travels like that for a backup cut, and the API answers once its node has the rules.

## The gates
A design that stores the version in each machine's `identity` before the switch would close one gap: a machine that is given an older program between the check and the switch.
We left that gap. Such a node cannot parse the entry, so it stops without changing anything ([decision 137](137-intact-but-unknown-is-not-damage.md)), which costs time and no answer.

## Tests
The simulator compares the partitions' rules after every epoch of every run, and one random seed in seven begins with rules 1. Its scripts kill every node amid the switch, and
let a recovery keep it, lose it, and cut off an entry that has survived. The simulator cannot start a cluster from a backup, so its script for a restore executes the rebuilt partitions directly.
`a_restore_has_the_rules_of_its_backup` does the same on real processes. No real release knows rules 1 alone and speaks protocol 15, so the test of that refusal alters the byte in a handshake.

## How long the switch takes
`meridian drill upgrade` first timed the whole request from the command, with its TLS handshake. That took 92 and 90 ms in two runs, which missed the target of 50. Until [promises-702](../bugs/promises-702-the-remaining-weakened-tests.md), it judged the time at the node instead,
from the request's arrival until the rules are in force there, and also reported the command's whole time. One run gave 18 ms and 227 ms. All three used a dev build at 1,000 transfers a second, on 32 cores with a load average of up to 90.
