# replication-1061: A voter that was cut from its neighbours kept its site from taking over

**Status:** Fixed.

**Found by:** A model that stressed `aa855f65` on real processes.

**How it showed.** a1 lost its links to a2 and a3, and the status stayed `normal` with nothing to wait for. When site B died, a2, a3 and the witness served nothing until a1's links returned.

**Cause.** The lead moved to b1, with which a1 kept up, so a1 kept its vote. [replication-534](replication-534-needless-waits-of-wide-quorums.md) had dealt only with such a learner.

**Fix.** A replica that reaches none of its running neighbours is the last of its site to get a vote, and is then excused as any such learner is. The status names every missing link within a site.
We added `MeridianLinkCut`, and did not make `MeridianSiteTooWeak` take each site's minimum, because it would then page for a site that can take over.

The same run found three false or misleading statuses:

| The status | Fix |
|---|---|
| Said that a whole site had restarted, although one machine ran on | It names the machines that did |
| Said "look for a full link or an overload" while the ledger waited for dead nodes | Commits count as slow only while every partition could commit |
| Showed a returning site's nodes as `ready` seconds before it voted, so that an operator could stop the other site too soon | They are not ready while the mode is `recovering` |

**Tests.** The last two scripts of `missing_links.rs`, those of `statuses.rs`, and a case in `alerts.test.yml`.

**Cost.** A link that flaps within a site moves a vote each time. A load balancer sends a returning site no calls until it votes.
