# clients-36: An ordered batch went on past a row whose outcome was unknown, and that row then settled after the later ones

**Status:** Fixed. The node stops an ordered batch at a debit account that is not open ([decision 151](../decisions/151-an-ordered-batch-stops-at-an-unopened-account.md)).
That replaced the first fix, which is described below, and `a_resent_batch_keeps_its_order_although_a_debit_account_was_opened_in_between` passes.

**Found by:** A testing model of the clients, on real processes.

## How it showed
A bank sent an ordered batch of two rows. The first debited an account that was not open yet, and the first attempt was delayed in the network. The call returned
`[Unknown, Settled]`. An operator took a cut-off and opened the account. The delayed attempt arrived, and row 1 settled after row 2, in the next cut-off.

## Cause
A node goes on past a `forbidden` row, and stores nothing about it. That answer is not final while another attempt can still settle the row
([clients-3](clients-3-a-rejected-transfer-settles.md)). The clients knew that, but only once the node had run the later rows. They also went on to the next 1,000.

## Fix
- Each call of an ordered batch now holds only successive debits of one account, in all three clients and in `meridian batch`.
- The batch stops at a row whose outcome is unknown. The rows that have no answer yet are reported as unknown too, so that the bank resends them in order.
- A node forbids the successive debits of one account together. A repeated ID or admission control can split them into several steps, and an opening could fall between those.

So no row is sent behind a forbidden one until the client knows that no attempt of its own can settle that one.

It is not enough to split only the resends. The first attempt alone can get row 1 forbidden and row 2 settled. If its answer is lost and the account is opened, any resend settles row 1 last.

## What remains
That sequence is still possible for a caller that sends several debit accounts in one request over HTTP or gRPC, or with the Rust client's `call`. It is also possible for a program that
crashes before it has stored a row's `forbidden`, and then sends the whole batch again. No money is lost or moved twice. We found no fix in the node that keeps its other promises:

- It cannot refuse row 1 in the resend. A batch has no identity, so the node sees an unused ID before a decided one. It sees the same if the bank has sent row 2 alone, and row 1 must then settle.
- It cannot store the `forbidden`. That would use up the ID, which a bank is told to keep when it corrects the account.
- It cannot stop at an account that does not exist, and answer `retry` for the rest. A forbidden row must not stop the others, and a batch that is resent whole would never get past it.

## Tests
`an_ordered_batch_stops_at_a_transfer_that_can_still_settle` in each client, and `successive_debits_of_an_account_are_forbidden_together` in the API. Each fails without the fix.
On processes, the testing model's batch now returns `[Unknown, Unknown]`, and row 2 is not sent.
`a_resent_batch_keeps_its_order_although_a_debit_account_was_opened_in_between` shows what remains, and is expected to fail.

## Cost
Each change of the debit account in an ordered batch now takes a call of its own. With the Python client on a busy host, 300 rows that changed it every time took 16 to 24 ms a row, and had taken 10.
A payroll from one account and an independent batch are sent as before.

A row in doubt holds up the rest of its batch until its account is opened, or the bank corrects the row or leaves it out.

## Review
A testing model who did not write the fix read the node's schedule and the three clients, and found no row that is forbidden wrongly. `pass_over` takes out only used IDs, and an owner never changes.
On processes, the testing model compared ordered batches with a model, through HTTP, `meridian batch`, Python and Java. They mixed repeated IDs with foreign and unopened accounts, and were sent new, again, two thirds done,
under a rate limit and while nodes froze. Every final answer matched, and a payroll of 1,000 took 30 ms over HTTP. The one change to an existing test only makes a method of the fake node public.

Two limits are older than the fix:

- A second run of `meridian batch` knows nothing of the first run's attempts, so it goes on past the forbidden row. That is the case under "What remains".
- A batch that exceeds a second of the member's rate limit gets no further if it is resent whole over HTTP, because replays count against the limit. The clients resend only the `retry` rows, and finish.

The second limit is fixed too ([decision 591](../decisions/591-a-rate-limit-lets-every-batch-end.md)). The node finds such a batch's stored answers first, and gives the limit to its new transfers.
`a_batch_that_is_resent_whole_ends_under_a_rate_limit` fails without that. Its first form demanded that 100 new transfers pass a limit of one a second at once, which no right fix allows.
It now demands that each resend gets a second's worth further, and no more.
