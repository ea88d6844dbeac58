# 194: A long freeze still counts as a crash

**Status:** Examined, and left as it is. [1062](1062-a-freeze-is-no-crash-where-no-revert-is-possible.md) limits it to machines that can be reverted unnoticed.

## Problem
Two waits follow from [147](147-a-process-that-has-lost-time-begins-again.md), although no process has ended:

- With the witness dead, a freeze of 2 s of one site stops the ledger until a witness runs (`site_is_frozen_while_the_witness_is_dead`).
- With a site dead, freezes in turn of the rest and the witness stop it until that site answers ([replication-66](../bugs/replication-66-freezes-in-turn-make-a-lone-site-wait.md)).

We hoped that the judgement of health could tell a freeze from a revert. It cannot, because it too sees only clocks and heartbeats.

## Why the first wait is needed
Site A wakes, and finds that site B has run for 2 s longer. The witness is silent. This history leaves every running node in the same state:

1. Site A's machines are snapshotted with their memory, and site B is cut off from site A and the witness.
2. The witness runs, gives site A the grant, and site A acknowledges transfers alone.
3. The witness dies, site A goes back to its snapshots, and the link is repaired.

Only the witness's disk then knows of those transfers. No quorum has lost anything, so the case is within the fault model, and resuming would lose acknowledged transfers without a word.
It does not help that the witness was already silent before the freeze, because it may have run in between. The second wait has the same shape, with the dead site as the only keeper.

## Options
| Option | Why not |
|---|---|
| Poll only a majority after lost time | It loses the transfers above |
| Let a node of the frozen site that did not freeze vouch that there was no grant | It is sound only if that node was in contact with the frozen ones, and then their site has not frozen as a whole. One frozen machine already rejoins without the witness |
| Let the sentinel process prove that the machine kept running | It is sound, because a revert takes the sentinel back too. But it covers only a freeze of the one process, such as SIGSTOP. Real freezes of a whole site are of its virtual machines, so it would mend the lab and not the product |
| The hypervisor's generation counter | The real answer, because it changes on a revert and not on a pause. We have no hypervisor to try it on |

None was built. We thought that any witness could end the first wait, even an empty one. That [lost the very transfers above](../bugs/replication-110-an-empty-witness-ends-a-wait-that-guards-transfers.md), so it takes the witness's own disk, or a recovery.
