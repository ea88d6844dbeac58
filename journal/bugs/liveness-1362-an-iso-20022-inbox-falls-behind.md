# liveness-1362: An ISO 20022 inbox can fall behind under repeated faults

**Status:** Narrowed. An inbox now waits for no missing message, and reads a page ahead, so it catches up about six times as fast as 2,000 payments a second fill it ([decision 2090](../decisions/2090-a-fetch-has-three-outcomes.md)). It still falls behind without CPU. The second test below went with the code that it tested.

**Found by:** The gateway's own fault run, at 2,000 payments a second on an overloaded machine.

**How it showed.** While gateways, a relay and a site were killed or frozen in turn, the inboxes were up to 11 s behind a time-out of 5 s. About 18,000 of 60,000 payments expired needlessly. No money moved twice, or without its message.

**Cause.** A page has about 500 events, and the next begins only when it is done. So whatever each page waits for limits the inbox's rate.

1. Each page waited for up to 100 recalls from each relay, each with a fetch and a lookup. That often took longer than its payments. A relay with a new disk lists all old recalls again.
2. While a relay was down and the other was still refilling, each page waited a second for its missing messages, however far behind the inbox was.

**Fix.** Recalls are collected in a task. A page with other messages gives that 25 ms, and then leaves it for a later request. An inbox stops waiting for a relay once it is behind by half the time-out, unless no relay serves.

**Cost.** A recall may come some pages later. A payment whose only copy is at the relay that is down gets `FF10` sooner, if the inbox is that far behind.

**Tests.** `slow_work_holds_up_no_request_and_is_done_once_for_its_key` and `an_inbox_waits_for_a_relay_only_while_later_payments_can_afford_it` count tasks and requests. They test the two parts, and not the inbox's use of them.
[Report 1940](../reports/1940-the-iso-20022-gateway-from-outside.md) has the runs.
