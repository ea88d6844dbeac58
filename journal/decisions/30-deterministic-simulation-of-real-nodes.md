# 30 Test the real node code in a deterministic simulation

**Status:** Current. [91](91-realistic-disks-in-the-simulator.md) makes its fakes more realistic, [92](92-planted-bugs-test-the-tests.md) adds invariants, and [93](93-simulate-recovery-with-a-history-per-ledger.md) adds disaster recovery.

- The simulator runs the shipped code of every node on a fake network, clock and disk, so a seed replays a run exactly.
- It compares every commit and answer with one reference log, checks durability against the disks, and runs the same history checker as real clusters do.
- It does not cover threads, sockets, TLS, real files or overload.

## The problem

The promises are about what happens when things fail in the worst order. Tests on real processes try only a few orders
of events a minute, and never the same one twice. Our prototypes had two small simulators: one for replication with no
ledger, and one for the ledger with no replication. Neither ran the code that we ship.

## The options

| Option | For | Against |
|---|---|---|
| Real processes with injected faults | Everything is real | A run takes its wall-clock time, and cannot be replayed |
| A deterministic async runtime under the whole server | It covers threads and sockets too | Our deterministic core has no async code, and TLS and the storage libraries would need fakes |
| A model checker | It is exhaustive, for a tiny model | It checks a model, and not the code |
| **The real `Node` under a simulated event loop** | A seed replays exactly, and runs faster than real time | The crates `store`, `server` and `api` are outside it |

We did not measure the second or the third option. We use the first as well, in the failure drills. The fourth costs
little, because the core does no I/O. On average over 100,000 seeds, a run simulates 4.2 seconds and takes 63 ms of CPU.

## The choices within it

- **There is one reference log.** The first time that any replica calls an entry committed, the simulator applies that
  entry to a ledger of its own. It compares every later commit, archive batch, checkpoint and answer with that ledger.
  An outcome that is answered before it has committed has no entry behind it, so the run fails at once. A fake disk then
  needs to store only the length of its archive ([91](91-realistic-disks-in-the-simulator.md) later gave it the bytes).
- **Durability (P1) is checked against the disks,** and not against what any node believes. A commit must be on three
  disks that span both sites, or on two in the site that the witness's disk names. A disk that the simulator wiped on
  purpose still counts until its node has caught up.
- **The checker for real clusters** ([25](25-checker-bounds-each-balance.md)) also checks promises P2 to P6 here. There
  is no second checker that could hide a mistake in it.
- **Each seed draws its own cluster,** with 1 to 4 partitions, 3 to 5 machines in each site, and tiny bounds. For
  example, the deduplication window may hold two decisions, or a checkpoint may be due after 500 bytes. With
  production's bounds, no short run would fetch a checkpoint or read its archive. The simulator counts the rare paths
  that it takes, and a test fails if any was never taken.
- **Each seed leaves out most kinds of fault** (swarm testing), so that the remaining kinds occur often enough to
  combine.
- **Scripted races run as well as random faults.** With any one of five safety rules removed, 1,000 random runs still
  pass ([31](../reports/31-simulator-against-removed-rules.md)).

## What it does not see

It does not cover threads, sockets, TLS or real files, and all computation takes zero time. The load is a few hundred
requests a second on a dozen accounts, so it says nothing about overload, or about bounds that are constants in the
code. No node or client sends a malformed message.

When this was written, a run in which `declare-lost` gave up commits had its books checked, but not the clients'
history. [93](93-simulate-recovery-with-a-history-per-ledger.md) closes that gap for the recovery that replaced it.
