# 127 What the plants, the random seeds and the first reproductions showed after the fixes

**Status:** Current. The plants have not been run with their 2,000 seeds, and the long simulation of 100,000 seeds has not been run since the fixes began.

## The plants
On `639edaa8` we ran all 75 plants with their named tests, and with only ten random seeds each. Two escaped, because a later defence had hidden each from its script.
`census_leaves_one_voter_out` was stopped by the commits that the third voter had recorded, and `claims_of_data_nodes_are_not_passed_on` by the witness naming the claim.
Two new scripts take those defences away, and each catches its plant in 20 of 20 seeds. Ten seeds say nothing about what chance catches, so that part of the verdict failed, as expected.

## Two random seeds that failed
- **Seed 4653** found [replication-23](../bugs/replication-23-an-innocent-node-stops-as-reverted.md).
- **Seed 1549** never returned to normal, and the test was wrong. A recovery had given up a2. Later a1 was down as its replica began to move, so it handed its vote to a2,
  which is allowed for that one purpose. Two other voters then lost their disks, which the generator counted as two of five. Emptying a2 made it three, and the ledger rightly waited.
  In that case the simulated operator now mounts the other voters' volumes, but only if that partition has no leader and the status asks for those disks for a whole second. The faults and the seeds are unchanged, and so is every check.
  A second reader agreed that the test was wrong, and found our first condition too wide, so we narrowed it. The handover has a cost: until that machine is back, the partition survives one lost disk fewer.

## The first reproductions
On `639edaa8`, 72 of the review's 76 cases were gone. Three no longer reached their situation, because of a new refusal or packet format, and adapted copies of them no longer show their bugs.
The case of [liveness-4](../bugs/liveness-4-a-site-with-very-slow-disks.md) failed, with 5 s in which no read was answered. The machine was overloaded, and in seven further traces the witness gave the grant within about
four seconds. The one that we read had later gaps too, while its leaders stalled for up to 390 ms. In an eighth the leader waited for a core for two thirds of the time.

On `28ff6c0a`, 72 were gone again, and that case was among them. The same three did not reach their situation. Nor did the case of a failed fsync, whose script raced with the deletion of a file; a copy without that race passed.

## Seeds in CI
Each script is now tested with six seeds on every machine. It was 18 on 32 cores, and CI took 40 minutes. A fault that shows in a tenth of a script's runs is now caught in 72% of CI's runs, instead of 98%.
`meridian-sim --script all --seeds 18` is the long run.
