# 97 A recovery keeps the requests that it cannot judge, even if that decides an ID anew

**Status:** Current where the witness is lost too, for [requests that had no answer](400-no-outcome-contradicts-an-answer.md). [Otherwise it now knows which entries to drop](../bugs/promises-4-recovery-pays-a-declined-transfer.md). It corrects a promise made in [87](87-offline-recovery-with-a-new-ledger-id.md), and answers the open finding of [95](../reports/95-fifth-audit.md).

- We had written that the ID of a lost transfer is free again after a recovery. An independent audit showed that it is not always free.
- It could be made free only by discarding the last entries of the surviving logs, and those may be transfers that were acknowledged.
- We keep those entries, and have withdrawn the sentence. A member must treat every answer in the lost period as it would treat `retry`.

## The problem

A member sends a transfer to site B just as the link is cut. B's leaders log it, and cannot commit it. The member sends it again at site A,
which now serves alone and declines it. Site A is then destroyed. The recovery keeps B's logs, so the new ledger finishes the first
attempt, and may settle it. The audit saw between one and four such orders in each of five recoveries under load.

No money is created, and the ID takes effect only once in the new ledger. The harm is to a member who trusted our guide. The guide said
that a declined transfer which is no longer wanted should just not be sent again.

## The options

We argued these, and built only the last.

| Option | The ID is then free | What it costs |
|---|---|---|
| Cut each log back to its last known commit, and abort what is in flight, as a restore does | For transfers. A restore also finishes operators' changes | It discards acknowledged transfers that the survivors still have |
| Abort only the transfers of which one half is in no surviving log | No, because both halves are often in a deposed leader's tail | A new step in the commit protocol, for a partial gain |
| **Keep every entry, and tell members the truth** | No | A member must cancel an unwanted transfer, and cannot just leave it out |

The last entries of a surviving log are of two kinds. Some were committed on disks in both sites and acknowledged, though this site never
heard of the commit. Others were never committed, and the lost site went on to answer them differently. **The survivors cannot tell the two
kinds apart,** because only the lost site knew its commit index. So a recovery must either keep both kinds or drop both.

Dropping both would lose transfers in cases where today nothing is lost. The plainest is the loss of one site together with the witness. The
command must warn there, because the site may have served alone, but if it did not, every acknowledged transfer survives. We will not
discard a settled transfer that is on our disks in order to free another's ID. Keeping both executes only requests that a member really sent.

## What a member does

[When the ledger changes](../../docs/ledger-change.md) now says that any request from the lost period may take effect
without being sent again. A lookup is not enough to rule that out, because the new ledger may be about to finish the attempt. A member who
no longer wants a transfer paid uses up its ID with a transfer that is sure to be declined. The answer is final either way.

## What we got wrong

We took the sentence from the restore, which does abort what is in flight, and did not ask whether a recovery does the same. The simulator
did not object, because it treats the answers of the lost period as never given, which is the true contract.

A commit protocol with epochs will make it possible to cut all logs at one point. The same choice will come up then: the cut should be the
latest point that the survivors can complete, and not the latest that they know to be committed.
