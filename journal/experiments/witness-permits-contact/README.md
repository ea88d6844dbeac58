# The witness permits contact with the other site

`permit.patch` applies to e94a41ad. It is an attempt at the open case of [replication-61](../../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md#why-those-three-stay), in which the witness is only cut off.

A site that holds the grant takes the other site's answer for the witness's only if the witness's last status says that it hears that whole site. Having said so, the witness reports no `heard_commit`
once that site is silent, until the holder has echoed a later heartbeat. So either the transfer does not settle, or the old disks wait for the other site.

Each script ran in the simulator with seeds 0 to 5, in both placements. Nothing ran on real processes, and no random seeds ran.

| Scripts | Result |
|---|---|
| `lone_site_goes_back_beside_a_witness_that_has_missed_everything` | No loss: the transfer does not settle, so the script would have to demand that wait |
| `lone_site_goes_back_beside_a_witness_that_saw_the_other_return`, in the patch | It settles, and the old disks wait for site B. Nothing is lost |
| `power_fails_in_the_only_site`, and in the patch `lone_site_loses_power_after_the_other_has_returned_and_died` | The site still resumes by itself |
| 76 scripts about the witness, power losses, old disks, lost time and outages | 71 pass. Five demand service by contact with site B while the witness is away |

Those five are `holder_reaches_the_other_site_and_not_the_witness`, `lone_site_keeps_its_leader_while_the_witness_is_down`, and the three of replication-900 that settle beside a frozen witness.
In `lone_site_keeps_its_leader_while_the_witness_is_down`, site B has run throughout. It probably waits because a1 restarts after the witness has died, and so has no permission.

The idea holds so far. It was not kept because it is unfinished:

- An older witness never gives its permission, and an older data node never asks. It needs new rules.
- The status still says that every machine of the other site would do.
- One replica's echo withdraws the permission, although its neighbours may not have heard of that.
- Once the other site votes again, one of its machines is a contact without any permission. The witness has then seen two of them return, but perhaps not all three.
- It ends a promise of docs/failures.md: bringing a site back would no longer be enough while the witness is dead.
