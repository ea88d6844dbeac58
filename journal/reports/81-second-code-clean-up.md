# 81 The second clean-up of the code

**Status:** A report. Its first two items concern `declare-lost`, which [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted.

- We fixed two faults that followed an override: a statement's cursor got the wrong error, and the command could wait for a removed machine.
- `--via` now rejects a name that it does not know, and `--via-if-present` allows one.
- Addresses are still checked in two places, because one check would need every cluster file to spell them alike.

**A statement's cursor was called invalid after an override.** The audit found it. The cursor's era, the number of overrides so far, was
hashed into its seal, so an old cursor looked forged. A bank got `invalid_cursor` where `cursor_lost` tells it to stop and reconcile.
The era is now inside the sealed text. Comparing it on arrival is not enough. A cursor from a *later* era may have met a node that is
behind, which must not refuse it for good, or a restored cluster, which counts eras from 0 and would ask for a retry for ever. A
statement begins with a confirmed read, which tells the two apart, so the comparison comes after that. The era is also compared when
a call starts again, since an override can come in the middle of one.

**`declare-lost` waited for a name that had left the status.** It now asks only that each machine named is declared lost or gone. The
window is milliseconds, so the test does not race for it: the command reaches only the witness until the machine has been removed.
Before the fix it waited out its 60 s and exited with 2.

**`--via` took any name,** so a misspelt one was silently ignored. But that was also how a node was told the way to a machine that is
added later, and the lab depends on it. A warning would have kept one option, and nobody reads warnings at a start that succeeds. So
`--via` is strict, and `--via-if-present` is not. The price: a node whose cluster file no longer lists a peer refuses to start until
its `--via` for that peer is dropped.

**Addresses are still checked in two places.** The topology knows the newcomers', and the cluster file the founders'. One check would
need the founders' addresses in version 0, which every node derives from its own file and which must be equal everywhere. Two files
that spell one address differently would then be two clusters. The server's check runs before the node asks who is calling, but
the front has forbidden a member's call by then, and a test now says so.

**A node kept a copy of the topology,** refreshed before every input. It now reads the replicator's, so there is no copy to go stale.

We left the load generator's lane (318 lines) whole: it is one state machine. The longer test files are flat lists of stories.
We found no dead function, no switch left from an experiment, and nothing hand-written that one of our dependencies has.
