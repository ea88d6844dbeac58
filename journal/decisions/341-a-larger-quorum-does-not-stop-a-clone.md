# 341: A larger quorum does not stop a cloned voter

**Status:** Tried, and not kept. [The patch](../experiments/three-of-four-voters/README.md) is saved. [Decision 530](530-wide-quorums.md) has since built two copies in each site.

## Problem
A voter or a leader that is reverted with its memory, and loses no time, can be all that two quorums share ([replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md)).
The proposal was to demand three of the four data voters unless a site holds the grant. Two such quorums share two nodes, so one copy could not fork them.

## What we ran
Each script had four seeds, with the roles of production. The first attempt changed only the witness's gate and vote. It closed one script of five, because the witness then gave a grant whenever that made it count again.
The second also gave a grant only to a site that could serve by itself.

| Script | Today | The second attempt |
|---|---|---|
| `reverted_voter_votes_before_the_news_of_its_answers_arrives` | Loses a commit | Passes |
| `reverted_voter_meets_only_peers_that_it_never_answered_since`, `reverted_voters_peers_freeze_before_they_tell_of_its_answers` | Lose a commit | No loss, but the cluster did not return to normal. We did not trace why |
| `reverted_leader_meets_a_quorum_that_it_never_answered_since` | Loses a commit | Cannot settle its first transfer |
| `reverted_voter_takes_over_with_its_site` | Loses a commit | **Loses it in 4 of 4 runs** |
| `one_machine_dies_in_each_site` | Serves | **Waits** |
| `leader_dies`, `site_a_dies`, `link_is_cut` | Serve | Serve |

## Why no such quorum is enough
A commit of three data voters may have only one in site B, say b1. Site B and the witness must be able to take over, so the next quorum shares only b1 with that commit. These two histories leave b1, b2, b3 and the witness in the same state:

1. Site A dies at time T, and b1 is out of contact for a moment. That is one dead site, so they must serve.
2. A snapshot of b1 is taken at T. a1, a2 and b1 commit a transfer, unheard by the others. Site A dies, and b1 is reverted.

While a site serves alone, two of its three voters are a quorum, and two such quorums share one node too.

## What might close it
Every commit would need two copies in each site, and a site that takes over would have to hear from two replicas besides any one copy's, which is all three. A lone site would need three copies, and could lose no machine.
Every commit would wait for the fourth of six disks, two in each site. We did not build that.

## Choice
The attempt gives up service through one death in each site, and the fault still loses a transfer. So the quorum stays as it is.
