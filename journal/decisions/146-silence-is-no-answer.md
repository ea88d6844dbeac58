# 146: A restarted witness does not take a site's silence for an answer

## Problem
A site on disks from when it served alone [served again without later transfers](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), if the witness had restarted and heard nothing of the other site for a second.
To those nodes that is the same as a power loss with the other site dead. We had assumed that they must resume then. They may wait.

## Options
| Option | Result |
|---|---|
| A longer wait | Safety would still rest on a timeout |
| No answer after a change of voters until the witness has stored it | Not built. A witness that died then would stop two healthy sites, and an emptied witness would still let the old disks serve |
| Always wait for both sites | Not built. One restart of the witness would leave a lone site unable to survive any later power loss |
| **Wait for both sites, unless the witness or a replica in contact has rejoined** | Kept. A node that has rejoined has run since before the restart, or has been through this rule |

The first start after a disaster recovery is exempt, because the operator has just given the silent site up. A poll also goes ahead if the node itself hears the other site, so a cut between that site and the witness holds nothing up.

## Cost
If one site is dead, and the other site and the witness all restart, the ledger waits for one machine of the dead site, or for `meridian recover`. That holds after a recovery too, until the lost site has been installed again.
At first one empty machine ended the wait, [which lost transfers](../bugs/replication-65-an-empty-machine-answered-for-its-site.md).

## The tests that relied on resuming
21 scripts and one scenario failed. In three scripts the resuming was the subject, and they demand the wait, its reason, and then service. One showed a given-up site serving with a second witness, and demands a refusal.
The others test damaged disks. Simply starting site B would have weakened them, since it could supply checkpoints. So `start_after_news_of_site_b` lets only the witness hear site B, which dies again before site A starts.
The scripts that expect a refusal after such a restart still passed, but for the new reason, which would have hidden the rules that they test. They use the same helper.
