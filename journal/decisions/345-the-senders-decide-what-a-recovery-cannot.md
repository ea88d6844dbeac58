# 345 Without the witness, a recovery waits until the senders say which requests to execute

**Status:** Undone before any release, because [it lost settled transfers](../bugs/promises-145-withholding-undoes-settled-transfers.md). [400](400-no-outcome-contradicts-an-answer.md) replaces it. The code is in [experiments](../experiments/withholding/README.md).

## The problem
A site and the witness are destroyed. The survivors' last entries were either committed and answered `settled`, or replaced by a site that went on alone and may have answered `declined`.
[promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md) shows two histories with the same disks, and concludes that no fix is possible. That assumed that the disks must decide. The senders know what they were told.

## The options
Only the last was built, and none was timed.

| Option | A declined transfer | A settled one | Other costs |
|---|---|---|---|
| Execute them all, and list them, as before | May settle, and be spent | Kept | |
| Drop them all | Unpaid | Lost, also if the site never served alone | |
| Leave them undecided, and answer `retry` until the payer speaks | Unpaid | Its funds may be spent meanwhile | |
| Execute them, and block the accounts | Settles, and needs a refund | Kept | The busiest accounts decline everything for hours |
| Turn each into a hold that the payer's resend posts | Unpaid | Kept, unless it spent another's credit | New rules, so older ledgers get nothing. Chains of transfers need holds on held money |
| Cut the logs before the first declined one | Unpaid | Lost if it follows any ordinary decline | |
| **Ask before anything is converted, and withhold single requests** | Unpaid | Kept, we wrongly thought | The outage lasts until the banks have answered |

## How it works
A request is in doubt if its epoch is kept, and is neither executed in any kept log nor known to be committed in them all. The command writes those to a file, and changes nothing until each has an answer.
The withheld ones go into the topology's cut as 64-bit hashes, so the witness learns no amount, and every replica leaves them out as it reads the entry. It works under any rules.

A cut without a note keeps its bytes, so earlier logs and signed plans need no conversion.

## What it costs
- The wait. `--keep-unanswered` ends it, with the old risk. A script that recovers with an empty witness needs that option or the answers.
- A sender cannot tell whether its decline came from the kept entry itself. Withholding that one changes no balance, but the decline's record is gone, and a later return of the same payment in those epochs stays undecided and must be resent.
  The simulator found the first, with seeds 109 and 174 and `--payments`: it demanded the same archive whenever every commit survived. It now demands the same balances if something was withheld.

## What we got wrong
- A decline has effects. It uses its ID up, and a declined post ends its hold. So leaving one out can change later outcomes, and balances.
- A request whose sender gave up may have settled, and another bank may have spent the money.
- The simulator was right, and relaxing its check hid the first of these. The check is as it was again.
