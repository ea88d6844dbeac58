# 184 One partition decides an ordered batch, from quotes of the other partitions' funds

**Status:** Current, from rules 3. It extends [111](111-batches-are-independent-and-chains-keep-order.md).

- An ordered batch took one commit for each change of its debit account. The shape `sweeps` took ten, and had a p99 of 189 ms.
- The whole batch is now logged in one partition, and decided within the usual three passes.
- A transfer that races another log for an account's last funds stays undecided, and is then sent alone. Nothing is set aside.

## The problem

A debit is decided by its account's partition in pass 2, and credits arrive in pass 3. So a transfer could not spend a credit of its own epoch, and two
logs' transfers had no order within an epoch. No tuning helps: with every other lever, ten commits still took 74 ms.

## What it gained

On one busy machine, at 3,000 a second, the median of `sweeps` fell from 149 to 17 ms. On a quiet 32-core machine, at 40,000 a second with a million accounts, two runs of 5 s
had a median of 6.1 and 6.2 ms and a p99 of 9.2 and 9.0, with a floor of 3.2. Both comparisons include the other work on speed, which cannot explain a factor of nine.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Log each row in its own partition, and add passes until nothing changes | Up to 1,000 passes, each a hop where partitions are apart. The rows could also land in different epochs |
| Log the rows in successive epochs without waiting for answers | Ten epochs are 5 to 20 ms, and 1,000 rows still take seconds. A lost row needs a way to stop the later ones |
| A fourth pass, after the plain debits, with exact balances | It never postpones. But every epoch's messages are numbered in threes, in every logged receipt, and everybody would wait for a further hop |
| Set the batch's funds aside in pass 1 | A plain transfer could be declined for a row that then fails, against P6 |
| **Quote two figures, and postpone what lies between** | Chosen |

Logging every batch in partition 0 would spare batches from being each other's rivals. It would also put all of them into one log, whose entries are bounded.

## Why it is safe

Let an account have funds *F* when the epoch begins, after its holds. Its partition knows in pass 1 every debit that could touch it: its own entry, and the
requests of all other logs. Log *s* is quoted *F*, and *F* less all the debits that are not its own, but not less than the smaller of *F* and zero.

- **P3.** The rivals together take no more than they asked for, and no more than *F* plus what their own credits bring. So the lower figure, plus the credits that
  *s* has settled before, is there in pass 3, which posts one log's legs in that log's order. Pass 3 tests the funds again, and halts if they are missing.
- **P6.** A decline needs *F*, plus the log's earlier credits and less its earlier settled debits, to fall short. *F* holds every credit that was acknowledged before
  the batch was sent, and those debits were sent before its answer.
- **P2, and the order.** IDs get their usual vote. A row that is not new, or undecided, stops all after it. So a copy of a half-decided batch does nothing, and its
  gateway looks the IDs up and logs the rest in a later epoch.
- **Overflow.** Credits get their usual vote, which ignores the epoch's debits. A vote of `overflow` is therefore final only if the log has not drained that account.
- **Partitions that are apart, and replays.** Quotes and verdicts are parts of the same three messages, so receipts hold them.
- **Progress.** After an undecided row the gateway logs that row alone, as a plain transfer, which its own partition always decides.

## Owners

The gateway asks for the owner of every debit account before it logs anything. It ends the chain before the first further account that is not known to be
the caller's. The API offers the rest again, and so `forbidden` and `batch_stopped` keep their one path.

## What it costs

- The rows after such a cut count against the rate limit twice. The API then joins only as many as were last answered, and doubles that.
- A row that really races costs two more rounds. A batch with a hundred of them outlasts the call's deadline, and gets `retry` for its end.
- Payments with references, holds or legs still join only debits of one account.
