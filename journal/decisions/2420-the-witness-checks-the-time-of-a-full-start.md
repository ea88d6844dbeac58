# 2420 The witness checks the time with which both sites start

**Status:** Current. It amends [700](700-the-witnesss-monotonic-clock.md).

## The problem
Every process restarted, and both sites' clocks were an hour ahead. The witness's was right and said so, but a payment with ten minutes left was declined ([ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md)).
The nodes see the same if only the witness is wrong, and one wrong clock must stop no payment. We had taken that for a proof. But a wrong witness *and* a restart of every node are two faults, and those may cost a wait.

## The options
| Option | Verdict |
|---|---|
| The witness always counts | [Built earlier](../experiments/stricter-clocks/README.md). One slow witness stops every hold |
| The witness objects if its askers have run only briefly | Not built. Restarting the nodes in turn would then stop holds beside a wrong witness |
| **It objects to a time for which no confirmed clock speaks** | Chosen. No message changes |

## The rules
- Two sites that have just started do not confirm each other before the witness has answered. So *confirmed* now means that some witness has seen this time, and restarted nodes inherit that from their peers.
- A witness that does not allow an unconfirmed time puts the span between them in doubt. Plain transfers go on with the earlier time.
- It does so only if its clock is synchronized. A witness without a battery that boots with an old time delays nothing.
- The confirmed clock must agree with the time in question. Otherwise correcting one node in each site would have let the other four through.
- The 500 ms for which a node awaits the witness now begin with its first leader. They used to run out while the ledger waited for a witness that started last.

## What failed
A model acting as a tester cut one node off from its peers for 2 s. The witness's answer then found it without an estimate, and counted as no objection. After the cut, the node let the other site confirm its clock, and that ended the doubt everywhere.
Such an answer now changes nothing. And the sites confirm each other only once the witness has allowed the node's own clock, and not as soon as it has spoken. The test is `an_answer_that_reaches_a_node_without_peers_does_not_end_the_witnesss_objection`.

## The cost
After a restart of every node beside a witness with a wrong, synchronized clock, holds and deadlines wait until that clock is corrected. Restarting the witness no longer ends that.
Seed 2421210 of the simulator met that wait. Its operator, who corrects clocks only if the status asks, did so only when two had been wrong, and now also in this case.
If the witness is silent after a full stop, the first entry waits 500 ms. Nothing changes for a running ledger.
