# 721 The policy carries recent acts

## Problem
Each node derives its notes for the audit log from the policy. That shows neither a setting that has been replaced ([security-575](../bugs/security-575-two-changes-of-a-setting-in-the-wrong-order.md))
nor a change of machines ([security-469](../bugs/security-469-the-audit-log-can-miss-a-change-of-machines.md)).

## Options
Only the last was built.

| Option | Result |
|---|---|
| The operator's name in the topology's entry | A new format, and so a full stop. It does nothing for the order |
| Wait until a peer has confirmed the note | A new connection needs a third node, which a lone site may lack when it must replace its witness |
| Send the waiting notes beside the policy | There may be 100,000. Surveys and the witness's signed statements would each need them too |
| **The last 32 such acts in the policy itself** | Chosen. Every path carries the policy, and the release before ignores the field |

The list merges as the rest does: the union, cut to the greatest 32. Acts are numbered, and not sorted by time, because an operator can choose a setting's time and so could fill the list for good.

The number is a guess. Every connection between nodes begins with the policy, so a longer list would cost thin links.
