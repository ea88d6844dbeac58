# clients-84: A member's costly messages delay the others at that node

**Status:** Fixed. The earlier front had it too, but one connection did not suffice.

**Found by:** [A model's review](../reports/284-a-review-of-the-front-and-the-hot-path.md).

## How it shows
A member sends `SubmitPaymentBatch` again and again, with 262,000 empty payments in 512 KiB. Another reads a balance in a loop at the same node.
These are its p50 and p90 in ms, in two runs of 3 s on an overloaded machine. The earlier front was a release build and the new one a dev build, so compare only within a row.

| Front | Alone | One flooding connection | Eight |
|---|---|---|---|
| Earlier | 6.6, 12; 6.6, 12 | 7.2, 13; 7.7, 14 | 35, 55; 39, 62 |
| New | 6.8, 13; 6.9, 12 | 11, 59; 11, 44 | 146, 232; 116, 163 |

## Cause
A message is decoded whole before its items are counted, in one poll. The thread that runs the connections also watches the sockets and hands out the node's replies, so its helpers get nothing to do meanwhile.
No call is made, so a rate limit does not apply.

## Fix
A caller that has had a long poll, or holds over 64 KiB of one request, runs on one helper thread for a while ([296](../decisions/296-costly-callers-and-growing-pools.md)).
Three members that flood together can still take all helpers, and so delay a fourth one's large batches.

## Test
`a_caller_whose_polls_are_all_long_holds_up_nobody_else`, `a_caller_whose_polls_are_long_takes_one_thread_however_many_jobs_it_has` and `even_a_members_first_large_message_is_decoded_on_a_helper_thread`.
