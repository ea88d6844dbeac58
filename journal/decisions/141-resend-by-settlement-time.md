# 141 A recovery states its loss by settlement time

**Status:** Current. It replaces the time in the `up-to-date` note, from [87](87-offline-recovery-with-a-new-ledger-id.md).

## The problem

The verdict named the wall-clock time at which the survivors had last been caught up. Each wrong clock that made it too late got a rule of its own: the earliest of
the clocks heard, clocks passed on at second hand, a watch that rewrote stored notes when a clock was set back, marker files for notes that could not be rewritten,
and a comparison with the admin host. One case remained, and [operations-4](../bugs/operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md) proved that it had no fix.

The proof was right, and the question was wrong. Members need to know which answers may be lost, and not the true time. Every answer has a settlement time, which never decreases.

## The options

| Option | Verdict |
|---|---|
| More rules about clocks | Cannot close the last case |
| Name an epoch | Exact, but answers carry no epoch, so every member's program would change |
| The latest time in the kept entries | Wrong. An entry that was never committed may be later than the ledger's time ever was |
| Put the settlement time in the note | Needs a new format, and keeps the rules on which notes may be trusted |
| **The time of the stable epoch, from the kept receipts** | Chosen. A receipt is logged only after its epoch was executed, and already has the time |

We built only the last. The stable epoch, and not the cut, is the bound because later epochs are executed again, and may differ after a wrong result.

## The result

The commit deleted 802 lines and added 278. Stored bytes are unchanged, so a note still begins with a number that nothing reads.

The simulator now voids only the answers given after its reference ledger reached the stated time. The old time had a margin of one to two seconds, so that is stricter.
The 72 scripts on recoveries, cuts and interruptions passed with one seed each, and so did 60 random seeds.

## The costs

- An idle ledger's time stands still, so the verdict may name a time long ago. Only the answers of that last second are resent needlessly.
- Logs with no receipt, as just after a restore, give no time, and the verdict is then "of any age".
- A member that goes on comparing its own clock is right only while the cluster's clocks are.
