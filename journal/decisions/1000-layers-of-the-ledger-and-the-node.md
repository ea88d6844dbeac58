# 1000. The ledger and the node are layers, above a crate for the model

**Status:** In use.

The ledger's types moved to a crate `model`, a partition became its `Books` and its `Admin`, and one test forbids cycles in three crates.
Only code moved. Reference digests, the simulator's traces and the frozen data show that no behaviour did.

## The problem
A model's review found 29 files of `ledger` that imported each other, and 16 of `node`. `Partition` had 174 methods in 34 files, so any pass could touch the audit log.
17 of the other 23 crates depended on `ledger`, the Rust client too, so an edit to a pass rebuilt them all.

## Options
| Question | Options | Choice |
|---|---|---|
| What goes into `model` | Also the requests that a log holds, or only what clients and archives share | The latter. A new form of request should not rebuild the client. `Evidence`, `Epoch` and `ExecutionDigest` had to go too, because `service` names them |
| How `Admin` reaches the books | A view that borrows both, or an argument | An argument. A view needs a second type for reads |
| The stored state, whose fields interleave the two | Keep one struct and copy into it, or write both in the old order | The latter, in `stored/mod.rs`. It lists the fields twice, and not three times |
| What may import upwards | Nothing, or unit tests through the crate's exports | The latter. A test of a corrupt hold needs both its private fields and a whole partition |

Nine crates now depend on `model` alone. `Tuning` held the function that runs chores, which tied it to the replicas, so `Node::start` takes that.

## The proof
- `reference.txt` has digests of every answer and of each epoch's archive, for 48 random runs under rules 8 and across three series of switches. They were recorded before the move.
  The existing random runs never went beyond rules 3, so these add ordered batches, mandates, notes and proposals.
- Eight seeds of the simulator traced every message and disk job alike, apart from the lines that print a struct whose fields moved.
- Every folder of `testing/frozen` gave its answers.

## What went wrong
- We first compared hashes of the traces, which differed for that reason and said nothing. Compare the lines.
- `StoredState` dereferences to the books' state, and a function that returned the wrong one of the two still compiled. A verification would have hashed half of the state. Another type error showed it.
- The test cannot see a call of a method that a higher layer adds to `Books`. It sees only imports.
