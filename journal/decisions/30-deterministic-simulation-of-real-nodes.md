# 30 Test the real node code in a deterministic simulation

**Status:** Current. [91](91-realistic-disks-in-the-simulator.md) makes its fakes more realistic, [92](92-planted-bugs-test-the-tests.md) adds invariants, and [93](93-simulate-recovery-with-a-history-per-ledger.md) adds disaster recovery.

- The simulator runs the shipped code of every node on a fake network, clock and disk, so a seed replays a run exactly.
- It compares every commit and answer with one reference log, checks durability against the disks, and runs the same history checker as real clusters do.
- It does not cover threads, sockets, TLS, real files or overload.

**Problem.** The promises are about what happens when things fail in the worst order. Real processes give a few
orders a minute, and never the same one twice. The experiments had two small simulators, one for replication with no
ledger and one for the ledger with no replication. Neither ran the code that we ship.

## Options
| | For | Against |
|---|---|---|
| Real processes and injected faults | everything is real | a run takes its wall-clock time, and does not replay |
| A deterministic async runtime under the whole server | covers threads and sockets too | the deciding code has no async in it; TLS and the storage libraries would need fakes |
| A model checker | exhaustive, for a tiny model | checks a model, and not the code |
| **The real `Node` under an event loop** | replays exactly; faster than real time | `store`, `server` and `api` are outside it |

We did not measure the second or the third. We have the first as well, in the drills. The fourth costs little,
because the deciding code does no I/O: a seed is 4.2 simulated seconds and 63 ms of CPU, on average over 100,000.

## What we chose inside it
- **One true log.** The audit applies each entry to a ledger of its own the first time any replica calls it committed.
  Every later commit, archive batch, image and answer is compared with that. An outcome that is answered before it has
  committed has no entry to point to, and fails at once. A fake disk then stores only the length of its archive.
- **P1 against the disks**, not against anybody's beliefs: three disks in both sites, or two in the site named on the
  witness's disk. A disk that we wiped on purpose still counts until its node has caught up.
- **The same checker as for real clusters** judges P2 to P6, so a mistake in it is not hidden by a second one.
- **Each seed draws its own cluster**: 1 to 4 partitions, 3 to 5 machines a site, and tiny bounds, such as a home that
  remembers two decisions, or a checkpoint after 500 bytes. With production's bounds no short run would fetch a
  checkpoint or read its archive. A tally counts the rare paths, and a test fails if any was never taken.
- **Each seed leaves most kinds of fault out**, so that the rest come often enough to combine.
- **Scripts as well.** Without any of five safety rules, 1,000 random runs still pass ([31](../reports/31-simulator-against-removed-rules.md)).

## What it does not see
Threads, sockets, TLS, real files, and CPU time, which is zero here. Load is a few hundred requests a second on a dozen
accounts, so it says nothing about overload or about bounds that are constants in the code. Nobody sends a
malformed message. When an override gives up commits, the books are audited, but the clients' history is not.
