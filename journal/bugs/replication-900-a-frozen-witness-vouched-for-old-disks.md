# replication-900: A witness that froze while a site was down vouched for the other site's old disks

**Status:** Fixed. What [remained](#what-remained) needed bare majorities, and wide quorums now hold under any rules. A witness that is only cut off, or whose own clock shows no jump of over a second, was the last case of [replication-61](replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md#the-first-case-ends). A lone site now commits nothing while the witness is frozen, so the scripts below remove that rule to reach their situation.

**Found by:** A model, in a draft of a simulator script. It took the loss for fault A. Another model traced it, and repeated it on real processes.

## How it showed
This is seed 0 of the draft, for partition 0. `lone_site_goes_back_beside_a_witness_that_was_frozen_meanwhile` has the same steps with other delays.

| At | Event |
|---|---|
| 1,110 ms | Site B is dead. Site A holds the grant, and a1, a2 and a3 are the only voters |
| 1,530 ms | The witness freezes for 4 s, and what is sent to it is dropped. Site A's disks are copied, with logs that end at 134. Site B starts |
| 1,582 ms | A transfer settles, by contact with site B. That site has no votes, but stores the entries |
| 3,082 ms | Both sites are killed, and site A gets the copies. Entry 147 has committed |
| 5,530 ms | The witness wakes. It logs no `lost_time` |
| 7,082 ms | Site A starts, and its poll ends 152 ms later with the floor 134 |
| 7,299 ms | a1 leads without entry 147 |

On a lab, the same ID then settled a second time, with another time.

So not every disk that had the transfer went back, and a running node had evidence: the witness's clock had jumped. The manual says that such a freeze counts as a restart, after which site A waits for site B.

## Cause
A jump of its own clock makes a process begin again only if every node was in contact, and site B was not. A peer's clock shows lost time only against a round trip with the same process, and those had all ended.
The witness therefore kept the statuses that site B had sent before its first death, and `heard_commit` counted them as that site's answer.

`site_goes_back_to_before_the_witness_froze` passed because site B was only cut off from site A there, so the witness began again.

## Fix
After any jump of over a second, the witness reports no `heard_commit` until a replica that has rejoined (see below for earlier rules), or else every replica, has echoed a later heartbeat. The first start after a recovery is exempt. Site A's poll then waits for site B, as it does after a restart of the witness.

We did not make the witness begin again. It would then poll the voters, and a pause of all the running machines would wait for a dead one.

## Before rules 6, one replica's word is not enough
A model that read the fix saw that the witness took any rejoined replica's word, also one that had missed everything. A testing model lost a transfer that way on real processes, in 3 of 3 runs:
a1 and a2 settled it beside site B while a3 and the witness were away, went back, and resumed once those two returned. With wide quorums the same steps settle nothing (12 of 12 runs).

Before rules 6, the witness now needs rejoined replicas that meet every majority. `two_voters_go_back_beside_a_frozen_witness_before_the_rules_are_switched` lost the transfer in every run without that.
With it, the ledger waits for site B, on real processes too.
The cost, only before rules 6, is that a lone site which is paused with the witness, and wakes one machine at a time, can wait for the dead site. On real processes it did in 7 of 7 runs.

We first demanded a quorum under any rules. `only_site_and_the_witness_wake_one_after_another` then waited in 8 of 10 runs, although with wide quorums it is safe to serve.

## What remained
The witness assumes wide quorums unless every live replica has just told it of earlier rules. So before rules 6, one that is cut off for 300 ms and then freezes still takes one replica's word.
A model that read the fix suspected that, and another lost a transfer so on real processes, in 3 of 3 runs. `witness_is_cut_off_and_then_freezes_before_the_rules_are_switched` is expected to fail, and does with 2 of 12 seeds.
We had no time for a fix. One to try is to remember the last rules that a replica really reported. Switching the rules ends the risk.

The bare majorities were then deleted, and with them the special case above. Both scripts, now named `two_voters_go_back_beside_a_…`, demand that nothing settles while a3 and the witness are away.

The rest has not been shown. The same may follow if the witness freezes just as a node starts, or if only a peer's clock shows its freeze.

A replica of site B that has run on may also mislead the witness under any rules, if it answered site A's pings but stored nothing. A script with a hung disk did not show that, because such a node falls silent.

## Tests
- `lone_site_goes_back_beside_a_witness_that_was_frozen_meanwhile` demands the wait and its reason.
- `lone_site_goes_back_after_the_frozen_witness_has_heard_from_it` shows that ending the doubt loses nothing.
- `lone_site_loses_power_after_the_frozen_witness_has_heard_from_it` shows that an earlier freeze causes no wait.

## Cost
If one site is dead, and the witness freezes for over a second while the other is down or starting, the ledger waits for the dead site or for `meridian recover`. No format or message changes.
