# 50 A transfer lookup is a linearizable read at the leader of the ID's partition

**Status:** Superseded by [113](113-deterministic-commit-in-epochs.md). Any replica now answers a lookup, and it says that an ID is unknown only after a barrier.

- If a lookup wrongly says that a transfer is unknown, a bank may pay twice.
- Every lookup therefore goes to the leader of the ID's partition, which confirms its leadership with a quorum and waits for any open claim.
- Random simulation caught all 12 bugs that we planted in lookups, feeds and statements, but missed a real one that a review found.

**The problem.** A wrong "unknown" makes a bank pay twice. There are three ways to give one: ask a replica that is behind; ask
the home while the claim is still open, which it can be after the payer was answered; or trust an archive that has not yet been
given what memory has already forgotten.

**The choice.** Every lookup goes to the home's leader and is confirmed like a balance read. It waits out an open claim, and takes
the archive's "absent" only if that reaches up to what memory holds. A decision could be had from any replica, a round sooner,
but that is a second path for the easy case alone; we did not build it. A member's lookup then asks who owns the two accounts.

A stranger gets `forbidden`, not "unknown". Hiding that the ID is used would be a lie that a bank might act on, and would hide
nothing, since submitting the ID says `conflict`.

## Can the checks fail?

The history's checker judges lookups and feeds from outside. The simulator also holds each page and statement against the true
archive. We planted 12 bugs in the real code, one at a time, and ran random faults. The bugs were not committed.

| Planted | Runs that failed, of 600 |
|---|---|
| A lookup takes an open claim for "unknown" | 40 |
| A lookup does not wait for the leader to be confirmed | 2 |
| A lookup trusts any "absent" from the archive | 0; then 13 of 3,000 more |
| A lookup is forbidden as soon as one account is not the caller's | 398 |
| A page takes a late answer to an earlier question | 0; then 3 of 3,000 more |
| A page that had no room for all calls itself complete | 38 |
| A cut-off is called complete once it has begun | 10 |
| A cursor's last posting is not checked after an override | 5 |
| A cursor is good for any member | 333 |
| A reading starts before its records are given to the disk | 463 |
| A statement ignores late debits | 2 |
| A statement does not wait for credits that are only foreseen | 33 |

With no bug planted, 6,600 seeds passed. Four of the bugs show in under 1% of runs, so a change here deserves the long soak.

**What we got wrong.** Those seeds missed a real one, which an independent review then found with a script: a statement could lack
an acknowledged debit, if its balance read ended on an ending that the leader only held, and the leader then died. We had relied
on "the read waits until the debit is posted", which the commit in one round had made untrue.

And in the first chaos drill, 78% of lookups found nothing. The generator's clock was 20 ms early, so they were asking before
the transfers had left, and could not have caught anything. Put right, it is about a quarter on a cluster that keeps up.
