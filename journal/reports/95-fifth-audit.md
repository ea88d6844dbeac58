# 95 The fifth audit: disaster recovery under load

**Status:** A report. Both findings are now closed: [97](../decisions/97-recovery-keeps-undecided-requests.md) withdraws the promise of a free ID, and the file that holds a recovery's time is now synced. [A second reviewing model](#the-second-reviewing-model) agreed, and replaced the rule that had failed.

- A reviewing model who wrote none of the product extended the independent checker to recoveries. No acknowledged request was lost without a warning, none took effect twice, and no old machine gave a final answer.
- One promise was not kept: the ID of a lost request is not always free, because the recovery may finish an earlier attempt at it.
- A true power loss erased the time that a recovery names, which no test that only kills processes could show.

[103](103-audit-run-by-run.md#the-latest-audit) has the runs and the counts.

## The problem
The audit still called `declare-lost`, and knew nothing of ledger IDs. Its rules all assume one history, and a recovery that loses
acknowledged orders breaks most of them at once. It had therefore never judged such a loss under load.

## How to judge a record with a loss
| Option | For | Against |
|---|---|---|
| Stop the traffic, and examine the new ledger as a restored one | The code exists | It has about ten rules, and nobody pays in the new ledger |
| Judge each ledger alone, with new accounts in each | It is simple | Nothing is compared across the recovery, which is where the risk is |
| **Take the lost orders out, and judge the rest as one history** | All the old rules apply unchanged, across any number of recoveries | The checker must know exactly what was lost |

We chose the third. The members name their ledger in every request, so the new ledger refuses them until they accept it. That gives the
driver a quiet moment in which to look up its recent orders. An order may be missing only if it was answered after the time that the command
printed. The lost answers are also judged with the rest of their own ledger, by the rules that do not need a whole feed.

The two checks of the override were replaced. Destroying a site and the witness must still lose nothing, although the command now warns that
it may; the audit ignores the warning. The attack on a lost cursor keeps all its demands, and also requires a warning that covers the payment.

## What was found
**A lost ID is not always free.** In the first run, a transfer of 247 had settled at the site that served alone. After the recovery its ID
held a rival transfer of 25, which had reached the other site just as the link was cut, and had been answered with `retry`.

Our first guess was that the checker was wrong, and we excused an ID that an unanswered attempt had taken. The next runs showed how wide the
case is. Transfers that had been `declined` were `settled` before anybody had sent them again. A closing that was `done` became a refusal, and
a cut-off kept its number with other positions. The documents promise a free ID, and they tell a member who no longer wants a declined
transfer paid not to send it. So we withdrew the excuse, and made it a rule of its own, which fails. Either the recovery must abandon such
attempts, or the documents must say that it finishes them.

**The time of a loss does not survive a power loss.** On separate machines the command said "of any age", and the members sent 22,005 orders
again. The file `up-to-date` was empty on all three survivors, because it is never synced and was 30 seconds old. When the survivors kept their
power, the command named a time about two seconds before the cut. A survivor that was emptied and has no such time also counts as lost, so by
our reading the same cause could make the command warn or refuse needlessly. We did not run that case.

## What else failed
- One planted error was missed at first. The rule let an old machine name any ledger that had ever been replaced, and it now demands the right one.
- One attack failed once, beside four other labs and at a load average near 190: a batch of 1,000 debits of one account did not all settle.
  The API allows `retry` after 15 seconds, which would explain it, but the evidence was cut short. The probe is unchanged and now prints its
  outcomes in brief. It passed when the attacks ran apart from the other labs, as `audit run` runs them.
- Two probes expected the route `/v1/losses`, which has gone. They now require 404, from an operator too.

## The second reviewing model
The authors answered the failing rule by changing the promise, so a reviewing model who wrote neither was asked whether that only hid a bug.

It does not. The old promise could have been kept, by cutting each log back to its last known commit and naming an earlier time. But the
survivors cannot tell an acknowledged entry from a superseded one, so that would discard settled transfers that are on their disks, and P1 comes
first. Cutting back only when the witness shows that the lost site held the grant would not save the promise, because the witness may be lost too.
The price remains real: a member can find a declined transfer settled, and a cancellation then reveals that and cannot undo it.

[The new rules](103-audit-run-by-run.md#a-rule-that-was-replaced) held on the three records that had broken the old one. Their first run under
load broke six rules, for four reasons:

| What broke | Why | What we did |
|---|---|---|
| P6: a cancellation was declined for funds, though a credit of 677 had been acknowledged | The lost site had settled that credit alone. The new ledger finished an earlier attempt with the same outcome, but only just after the cancellation | The checker had trusted an old answer whenever the new one agreed. It now takes every such answer as never given, as the promise says |
| Three cancellations were `forbidden` | The recovery had given up the opening of their debit accounts | The guide now describes this answer. The checker allows it only if that opening is missing |
| The background load failed its check | The next disaster came before that run had had one answer, so its checker had nothing to judge | A run without any answer is excused, but only in a ledger that has been replaced |
| The command warned of a loss where the table says that there is none | A node had just rejoined with an empty disk, and had not yet noted that it had caught up | This is the system's fault, and [is open](#afterwards). The rule is unchanged |

## Afterwards

The needless warning after a rejoin is fixed in `5bdac22`: a node now notes at once that it has caught up. The audit on that commit broke no
rule. A second reader approved two of the three changes to the checker. The third, which excused a background bench without answers, was
looser than the rule that it replaced, so we removed it. The run on `5bdac22` had not used it.
