# 570 An unanswered request in doubt yields to what others may have been told

**Status:** Current. It extends [400](400-no-outcome-contradicts-an-answer.md).

## The problem
Decision 400 compares each request with its own sender's answer. But a request that had none can undo another's: [an opening took a lost account's number](../bugs/promises-522-a-doubtful-opening-takes-anothers-number.md). We went through every command.

| In doubt, and unanswered | What it could undo | Now |
|---|---|---|
| A payment's step, or a change | The outcome of a rival under its key | Left out if that rival is a row. Otherwise its own sender knows, and writes `conflict` |
| An opening | Another member's opening | Left out, unless a row may depend on it |
| A member's unblock | A renewed block | The same |
| An approved act | The cancellation of its proposal | The operators know, and write `conflict` |
| An approval, or a quota | A cancellation, or the pause of openings | [Withdrawn after the cut](346-a-loss-withdraws-permissions.md) |
| A block, a cut-off, a note, an upload, a backup's cut or a switch of the rules | Nothing | Executed |

## The options for an opening
Only the last was built.

| Option | Why not |
|---|---|
| Pause all openings in the epochs in doubt | Those epochs may have been committed, so acknowledged accounts and their payments would go |
| Ask every member about every number | The outage would last until 140 banks have answered, and not a few |
| **Leave it out if its sender had no answer, and no row that may take effect names the account** | |

If such a row exists, dropping the opening could undo a settled transfer, so only then must every member be asked. A row that was declined stays declined, though its reason may become `unknown_account`.
An empty answer under `--keep-unanswered` leaves no opening out, because it may have been acknowledged.
