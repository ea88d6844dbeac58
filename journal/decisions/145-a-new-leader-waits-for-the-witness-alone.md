# 145: A lone site's new leader waits for the witness, and for nobody in its place

## Problem
Such a leader went on once the witness or any replica of the other site had stored its term. If that replica was then lost with the serving site, a recovery
[paid a declined transfer](../bugs/promises-4-recovery-pays-a-declined-transfer.md) in 8 of 8 runs, although the witness's disk was intact. We had called that unfixable, by assuming that the site must serve. It may wait.

## Options
| Option | Result |
|---|---|
| Any replica of the other site | The bug |
| The witness, or all replicas of the other site | Not built. It would serve through an eviction with a dead witness, but needs a second argument for disks that go back, and for fallbacks |
| **The witness alone** | A deletion. Every recovery reads a witness |

## Choice
The witness alone. A replica's `term_known_outside` is then always the witness's word, so the leader takes it from either site, and not just from its own.
A site that reaches the witness only through the other one therefore still serves: `new_leader_hears_of_the_witness_only_through_the_other_site`.

## Cost
A site that serves alone, and loses both the witness and a leader, waits until any witness runs. That includes a planned eviction.
