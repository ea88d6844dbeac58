# 101 A disaster recovery requires a witness, which may be empty

**Status:** Current. It supersedes "A lost witness does not block service" in [87](87-offline-recovery-with-a-new-ledger-id.md), and the 180 ms rule of [91](91-realistic-disks-in-the-simulator.md). [116](116-recovery-skips-versions-and-records-last.md) changes how a new witness's `since` is chosen.

- After a recovery without the witness, a site whose disks all went back to that time could serve a fork. It was the last known way to lose a transfer that a protocol can prevent.
- `meridian recover` now refuses to run without a witness, and a restarted node always waits for one. The flag and the timeout that made the exception are deleted.
- The witness may be a new, empty machine at any address. It counts as lost when the command says what may be lost.

## The problem

A site that serves alone has three voters of its own. After a restart it must still reach the witness, because only the witness can tell it
that its disks have gone back in time. [87](87-offline-recovery-with-a-new-ledger-id.md) made one exception, so that an operator who had lost a site
and the witness together did not have to find a machine. The recovery wrote a grant that was marked as not witnessed, and a node with such a grant did not wait.

That mark was on the site's own disks, so it came back with any copy of them. Suppose that a witness and the other site have rejoined, and both sites have
committed more. The first site then starts on its old copies, and reaches nobody. It sees exactly what it would see after a power loss just after the
recovery, so it elects leaders and serves, while the other site serves under a real grant.

We had patched this twice ([91](91-realistic-disks-in-the-simulator.md)): a node gave the witness 180 ms to make contact, and then it kept waiting for a witness
that it had once met. We listed what remained as a limit, and forbade the simulator to cause it. A review pointed out that it was a defect, and the one place
where safety depended on a timeout. The script `site_gets_back_those_disks_and_reaches_nobody` causes it, and failed in 48 of 48 runs. The failures that we read were two leaders in one term.

## The options

| Option | Verdict |
|---|---|
| Keep the limit, and tell operators to delete snapshots from that period | Rejected. Nothing checks that they do |
| Wait longer than 180 ms | Rejected. A cut can outlast any timeout |
| Without a witness, need an operator's consent for each start | Not built. It is safe only if the operator knows that the disks are not old copies. It also adds a state to running nodes, which [87](87-offline-recovery-with-a-new-ledger-id.md) had just removed |
| Take a new ledger ID when a witness first joins, so that the old copies no longer start | Not built. Every member would see a second change of ledger, and the cluster file can be rolled back with the disk |
| **Require a witness** | Chosen. It deletes a mechanism. The operator must find one small machine, and have the certificate authority's key at hand, before service returns |

We argued about these and measured none, because they differ in what they promise.

## How an operator gets a witness

If only the witness's disk is lost, the same machine with an empty directory will do. Otherwise the new machine needs a certificate, a cluster file and
an address that the survivors dial. The usual `machines replace` provides those through partition 0's log, which cannot commit during a disaster.

| Option | Verdict |
|---|---|
| Install a machine with the old one's identity and address | It needs no new code, but the address may have been lost with the third location |
| The same identity at another address, with `--via` on each survivor | Rejected as the procedure. If the old witness were later emptied and given the new ledger ID, as other lost machines are, there would be two witnesses with one identity. Nodes without the `--via` would dial the old one, and each site could get a grant |
| **Replace the witness in the operator's cluster file alone** | Chosen, as `machines replace witness --at HOST --for-recovery` |

The plan already repeated any change of machines that only the cluster file showed, because the lost nodes may have been the only ones to know of it.
So the new command only edits the file and issues a certificate. The survivors learn the address from the plan's topology. The new machine has a later
`since`, which is the topology version that tells a replacement from its predecessor, so the new ledger rejects the old witness whatever its disk or its ledger ID.

The witness may run in the surviving site for the time being. That costs availability, because the loss of that site then stops the ledger. Its disk must
not be rolled back together with the site's, since that would be the loss of a whole quorum.

## The cases that we checked

| Case | What happens |
|---|---|
| The verdict, with an empty witness | It is the same as with none. The plan already counted a survivor as lost until it had caught up since it was last empty. The refusal prints that verdict, so the operator knows it before looking for a machine. A test compares the two for every set of survivors |
| The old witness and the lost site return | They belong to the old ledger, and the new one rejects them. Together they can serve the old ledger, as they could before this change, and the verdict warns whenever they could |
| `--shell` reaches the old witness under the new one's name | The machine refuses, because each step now names the `since` that it is meant for |
| The witness is replaced after a recovery was interrupted | The stored plan names the old machine. The command finishes that plan, and follows it with a second recovery |
| The new witness's disk is emptied later | It is an ordinary witness with an empty disk. It learns the grant from the nodes and their logs |

## What we got wrong

- In [87](87-offline-recovery-with-a-new-ledger-id.md) we weighed a required witness against one flag. The flag then cost two patches, a timeout, and an exception in the simulator that was wider than the documented limit.
- We expected the plan's handling of changed machines to need no change, and reading showed two gaps. It accepts a change only from a file whose version is
  above the survivors', but replica moves and earlier recoveries raise the version without rewriting the file. It now accepts a later witness whatever the version.
  And a resumed recovery matched survivors by name alone. With the fix for that removed, the command starts a witness that exits as replaced, and waits in vain.

## Two more faults in the same code

**A resumed recovery took some directories for empty that were not.** A node stores the grant and its commit dependencies before it has any entry. A fresh plan has
allowed for that since [91](91-realistic-disks-in-the-simulator.md), but a resumed one looked only for entries. It would seal such a directory even if it belonged to a later ledger, and convert it with
dependencies that the plan had never checked. Both now use one test.

**The simulator tested its own copies of two rules:** the timer by which a node notes that it is up to date, and the check that stops two recoveries at once.
Both are now in the `recovery` crate, and the server and the simulator call the same code.

## The evidence

- The script above passes. The simulator may now take all three disks of a site after any recovery.
- 8,000 random seeds passed. They started 465 new witnesses, and the lost witness returned 133 times. The simulator has one place for a witness, so the
  old one runs until the new one is started, and later only instead of it. Its new witness keeps the old `since`.
- Two tests on real processes cover `--for-recovery`. One follows the guide with a witness at another address, starts the old machines beside the new ones, and empties
  the new witness's disk. The other replaces the witness in the middle of an interrupted recovery.
- With an empty witness trusted as evidence, four unit tests, a process test and 12 of 12 runs of a script fail.
- One run of the black-box `disasters` audit made nine recoveries, four of them with an empty witness. It broke one rule, in the way that
  [the audit](../../testing/audit.md#open) lists as a false alarm: a disaster struck 4 s after one ledger's background bench had started, before the bench had an answer. That ledger had kept its witness.
