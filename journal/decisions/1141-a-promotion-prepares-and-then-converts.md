# 1141. A promotion prepares every machine, and then converts them

**Status:** accepted.

`meridian standby promote` brings the standby's machines to one cut, and writes the checkpoints that a restore would. Only then does it change a directory's identity.
Before that a repeat begins afresh, and after it a repeat finishes the same plan. So a killed command, or two at once, cannot make two ledgers. Only `--without` can hide a converted machine from a later run, and a repeat then names that machine and refuses.

## The details
- **The new ledger's ID is chosen at the promotion.** Clients take the greatest ID for the true ledger, and the old one may have been recovered since `standby init`.
  The machines' certificates were issued for the standby's ID, so `recoveries` leads from that to the new one, and the promotion needs no key of the authority.
- **Machines stop at different cuts.** Going back to the oldest would lose more, and break the word that a report gave. So the newest machine's last records are passed to the others through the command.
  One that lacks over 64 MB starts empty, and copies from its peers as any empty node does.
- **The greatest epoch is not always the right cut.** Our first version took it, and let every other machine's node replace its archives. An independent test then made the ledger's disks go back while one machine was down.
  That machine followed the new history past the others, was chosen, and the only copies of a lost payment were truncated. Now the machines that have stopped for another history come first, two histories are refused, and no archive is replaced.
- **`--stopped` must name every data node,** even one whose port refuses connections. A restore takes a refusal for proof, but a standby exists for the day on which the network between the regions cannot be trusted.
  The command also refuses while the standby gets new cuts, which catches an admin host that is itself cut off.
- **The loss is announced from the cut's time,** through the same `begin_after_loss` as a restore. If the followed ledger had lost transfers of its own, the loss is of unknown age.

## Switches

| Switch | Gain | Why it is off | When to use it |
|---|---|---|---|
| `--dry-run` | None to measure | It promotes nothing, and the real run also asks first | While deciding whether to wait for the region |
| `--yes` | None to measure | A promotion cannot be undone | In a drill |

## What was left out
`meridian recover` does not take records from the standby. It would have to stream any amount of archive into the survivors, replace logs that may hold another history, and begin a topology without the lost machines.
A promotion loses as little, and [a planned move](1142-a-planned-move-closes-the-ledger-first.md) brings the ledger back, at the price of copying its history. [1780](1780-a-recovery-goes-on-from-the-standbys-cut.md) has since built it.

A promotion without one of its machines serves only after `meridian vouch`. We could mark its directories as new, as `init` does, but the empty ones might then elect a leader that lacks the ledger.
