# Waiting for a change of voters before evicting a site

If a site's two voters are slow and its learner is fast, `wait.patch` makes the witness give the learner two seconds to take over a vote. It lost:
[decision 244](../../decisions/244-when-a-site-is-evicted.md#two-slow-voters) has the figures. Only these runs were made, with seeds 0 to 3, with and without `WAIT`.

```sh
WAIT=1 meridian-sim --script two_voters --production-roles --seed 0 | grep Watched
```
